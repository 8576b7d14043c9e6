# Floors for keys, and steering each request

[The manual](../docs/forwarding.md) has the design as it stands. This is why, and what went wrong on the way.

## Problem

Among 40 depots some always limp. Replies leave in order, so a connection ran at its slowest home's pace, and a storm refused up to 47% of requests while the core used a
third of its processors. A cell sent each range to one home, and left it only when that called itself slow. A home with late links never does. One that is short of processors lost
all its traffic, recovered, and got all of it back 10 s later. In `cellmesh-sim limp` the p99 swung between 5 ms and over a second, every 13 s.

Turning was dear because the router remembered all that a home *knew* of a range. At a turn that became a debt, and it then worked out which keys were concerned.

## The checks came first

The simulator checked sessions only with increments, and stopped checking pools at the first fault. Now every seed has [a second play](../docs/simulator.md#session-guarantees).

| planted bug | seeds that fail |
| --- | --- |
| `overtaken-request` | 54 of 150, with the first generator |
| `stale-session-read` | 20 of 100 |
| `unended-witness` | 9 of 100 |
| `forgotten-read` | 6 of 100 |
| `forgotten-forwards`, `unfenced-write` | 1 of 100 each |

The first generator missed the last three in 150 seeds. A cell's own writes hide that it forgets its reads, so some steps now let it only read. The other two need four events in
order, which are now one turn each. Seed 729 of that generator repaired a span that was rejected twice, as in [seeds-8](bugs/seeds-8-repairs-and-a-slow-consumer.md). It was not traced.

## Options

| option | outcome |
| --- | --- |
| Refuse what has queued for 50 ms | With nowhere to send the excess, it refused 8.7% in a trial. |
| Answers name their keys' unconfirmed changes, and homes send back what has queued | Not needed. Answers already say since when their keys have not changed, a request can carry writes to wait for, and a flight can be withdrawn. |
| **Only the asking cell changes** | Built. Nothing new is sent or stored, so it links with 0.7.0. |
| Let a connection await more replies | The limit is backpressure on homes, and must stay. But replies that have come need not count against it. Built so. |

## What broke it

On paper, or in tests:

- **Pinning by session is too little.** Two connections of one depot could increment a key at two homes, and both get 2. No promise forbids that, but programs make ids so.
- **A job and its id could part.** A pop shows all that its *home* had of the tag. With the job steered to one home and the id added at another, that lacked the job. The second play has no pops, so it missed this.
- **A busy key would never leave a slow home,** since something is always under way. Its requests now wait for the pin to end, if that gains over 50 ms.
- **A withdrawal closed the whole flight,** so one write that had started at a late home stopped the session's requests for all others. Hence legs.
- **A new link knows nothing,** so a first sighting would cross with each request of a pipeline: 3 kB each, at 280 actors. Hence the base.
- **A home that gets a range back may have less than it showed.** Its old sightings no longer count as its own.
- **Each steered read is a turn for `MESH CHANGES`,** which then gives a page again. A range is not steered for 10 s after a walk.
- **Trying a slow home again with writes** gave a p99 of 107 ms with late links, since each try took 600 ms. With one read it was 35.
- **A late request's range may have been split.** Weighing it then stopped the cell, in 2 of 1,500 seeds.

### It collapsed on 61 machines

The first version passed every test and both yardsticks, and was then far worse than no steering: in the calm, a p99 of 13 s, while the core's processors fell idle. The router has one lock, and that was full.
A depot that waited for it served no peer, so others steered away and filled theirs. Shares are of a host's samples, where the lock is full at about 22%.

| in the router | before floors | first version, calm | in the merge |
| --- | --- | --- | --- |
| all | 6.1% | 16.1% | 28% |
| weighing homes | | 4.8% | 20% |
| finding floors | | 2.0% | 0.8% |

- Weighing went through all of a tag's 250 holders, and for each through all again. No yardstick had ships.
- It did so for every late request at every look, so its work grew with the trouble.
- It steered for a gain of 10 ms, where answers take 10 to 50 ms anyway. So nearly every range had sightings from several homes, and paid for them for 10 s or more.
- A busy counter of a tag with ten homes was steered to one that lagged by up to a second, and waited there.

Now a request weighs two homes, a late one is judged a few times in all, and a mark for each link passes over the sightings that it has. Steering needs a threefold gain and 25 ms.
That doubles the p99 of `limp`, which is the price of steering seldom.

**The second version collapsed too.** A route remembered its marks for six links, and that tag has ten homes. So each request compared up to 1,024 sightings anew, and single calls took seconds.
With a higher limit alone it did not collapse, but was no better than no steering, on hosts that lost much time. The third version has no such limit, compares four sightings for a request, and judges 32 late ones for a link and tick.
It also lets steering hold up a session only after a rest. On hosts that lost little time it held the full peak: none refused in the calm, with a p50 of 21 ms and a p99 of 132 to 325, and about 0.1% in the moves and the merge.
Each is one run, and the hosts differed, so the rest's own gain is not known. The router took 9% of the samples. **Count the work under a lock before trusting a small cluster.**

The rest had a cost of its own. Sessions that could not wait kept a busy key at a depot with a slow disk for good, and the p99 was 1.6 to 2.2 s. A home that calls itself slow now pins no key, which gives 41 ms.

### False overload

The fault suite got `OVERLOAD` with no load. A request that had spent its time on a silent home was refused so for 100 ms in the next one's queue, and took all behind it along. It now gets `BEHIND`, alone.
And twelve connections that waited for a leader's handover or a fetch made a crowd. Twelve whose pipelines stand behind a few forwarded requests still can, since slow scripts at a busy home look the same.

**Open.** With the suite's excuse taken away, one round on a busy machine had 20 such refusals. They began with seven answers of homes, of two kinds:

- A home had held a request for 1.7 to 2.5 s for its floors, and then queued it for 100 ms. With [a patch](alternatives/forward.patch) it answers `BEHIND` if it held a request for longer than it queued it. That may harm a true flood: see below.
- A request was made 0.2 or 0.3 s before, on a connection whose wait was nearly used up. Counting that wait as spent elsewhere gave `BEHIND` and `UNCERTAIN` in the sessions' test of a flood.

So the excuse is still there. The same patch takes it away.

With only that part of the patch, `cellmesh faults --duration 15m` ran its first eleven rounds on a `quick` build and four processors of a busy machine. 2,060 requests got `OVERLOAD` with no flood.
They were not traced, and on such processors many may be true. So the stricter judge would fail wherever processors are short, and it stays out.
In that run's `removal`, four lone reads of the ballast got `OVERLOAD` too, which today's suite reports under `SavedWritesSurvive`. No other promise was reported, and the longest reply took 3.5 s.

## Figures

`cellmesh-sim limp`, one seed, while nine of 40 depots are short. The calm p99 is 7 ms. It has no ships, and shows a tail but no collapse.

| each keeps | code | refused | p99 | short depots' use |
| --- | --- | --- | --- | --- |
| half a processor | no steering | none | 757 ms | 26% |
| | for twofold and 10 ms | none | 29 ms | 70% |
| | for threefold and 25 ms | none | 56 ms | 80% |
| a fifth | no steering | 0.125% | 1,800 ms | 42% |
| | for twofold and 10 ms | none | 48 ms | 79% |
| | for threefold and 25 ms | none | 69 ms | 61% |

Nine real depots on four processors of a busy machine, at 4,000 requests a second, of which one limps at a time. Each entry is one run, at the sound depots. The aim is under 0.01% failed and a p99 of 100 ms. No answer was wrong.

| its links | no steering | for twofold and 10 ms | as it is, but for the pins at slow homes | as it is |
| --- | --- | --- | --- | --- |
| 300 ms late each way | none failed, 605 ms | none, 27 ms | **none, 117 ms** | none, 32 ms |
| 15 kB a second | 0.82%, 3,138 ms | from none and 82 ms to **0.19%** and **1,866 ms**, in four runs | **0.013%**, 53 ms | none, 32 ms |

The first guess at the misses on narrow links was that floors passed through the narrow home. The trace showed something else. The machine's one disk held up all homes for 200 to 700 ms at a time.
The narrow one then looked best, got a burst, and needed seconds even to send it back. With the data in memory the p99 was 8 ms. Nothing prevents that yet: it would take a limit on what a home that was late may have outstanding.

[A patch](alternatives/forward.patch) gives such a home a window of one request, which grows while its answers stay quick. Of a burst of 100 writes in its test, at most 4 go there, and all do without it.
On real cells no gain was shown. On a busy machine, with a calm p99 of 21 to 69 ms, the late links gave 466, 117 and 53 ms with it, and 53 without. The narrow links gave 1,017 and 139 ms with it, and refused 0.005% and none. Without it they gave 107 ms, and refused 0.028%.
And with this and the patch's `BEHIND` for held requests, a threefold overload of four depots gave 12,533 and 16,320 `UNCERTAIN`s, against 670 with neither. Which of the two does that is not known. That is the next step, and then runs on an idle machine.

**It does not help against sudden pauses.** With three of nine depots stopped for 60% of the time, in spells of up to 0.5 s, the p99 at the others was 719 ms in two runs, against 555 and 605 without steering.
Some write is always caught, and replies leave in order. [Letting a session's requests pass one that waits](alternatives/parked-requests.patch) gave 784 ms, and was left out.

**It costs the forwarding cell** about a fifth more user time, and a third or more with deep pipelines. Four depots, and `redis-benchmark` through the one that is no home, on 100,000 keys of one tag, two runs each in turn:

| load | no steering: µs a request | with floors | thousands a second | with floors |
| --- | --- | --- | --- | --- |
| `INCR`, 32 pipelines of 16 | 3.9, 4.4 | 5.4, 5.1 | 70, 63 | 65, 63 |
| `GET`, the same | 2.3, 2.4 | 3.9, 2.9 | 207, 209 | 163, 188 |
| `INCR`, 4 pipelines of 1,000 | 2.8, 3.1 | 6.0, 4.7 | 165, 144 | 123, 116 |
| `GET`, no pipeline | 8.1, 9.2 | 8.6, 8.4 | 44, 40 | 40, 52 |

Those are of the first version that sorted floors only on demand, discounted its own floods and boxed its requests. The three were not timed apart, and later runs were too noisy to show a change.
What is left is three tables that each request enters and leaves, and a sighting that is built from all that its link knows, where the last report would do.

## What stays, and why

- **The switch "slow or not".** Field cells have one link and nothing to compare. Leaders must be chosen alike by all cells. And a slow disk answers reads at once, so only its own word keeps writes from trying it.
- **Scripts, tokens and stock are not steered.** A script that may write goes to its leader anyway. A token's repeat and a take belong at the cell that has the receipt or the share.
- **The first of three homes relays for the others,** until its links have been slow for 0.75 to 2 s. A home passes on whatever it merges, so three links would carry each write four times in place of two.
  They would need frames that leave out what the third home sends itself.

- **A plain write to a held key still waits for a lost decision on that key.** A write that got `UNCERTAIN` must take effect before the cell's later ones, or never. It can start until its lease ends, and a later removal takes only what it has seen.
  So one of the two promises has to give. A later time would do only between two assignments, and would beat other cells' writes for that long.

## A range with many writers has no floors

A sighting of over 32 actors goes straight into the base. So every answer about the tag that 240 ships write raised what all of its keys need, and with two homes in use each always lacked what the other had just shown.
On 61 limping machines, 45% of all held requests were on that tag, for a median of 119 ms against 59 for the rest. Such a range is no longer steered.

When that tag then moved, its new homes lacked the base for a minute. Each answer from a fetched key changed the base's edition, and each next request sent the whole base again, with 280 actors for each fetched key.
That took 7.6% of all depots' samples at the askers and 2.4% at the homes, which received 30 to 50 MB a second. A home now gets no new edition for what its own answers added. Neither shows in the next profile, but that run still collapsed.

Steering's durations, changed in turn for 20 s each in one calm on those machines. The hosts' steal moved by as much between two turns with one setting, so only the counts of held requests say much.

| | held at homes, a second | answers over 256 ms, a second | refused in 10 s |
| --- | --- | --- | --- |
| as it is, first and last | 7,350 and 6,345 | 17,700 and 19,800 | 290,000 to 640,000 |
| no steering | 177 | 30,000 | 120,000 to 150,000; in a later run 310,000 to 420,000, against about 55,000 |
| never to a home that must wait for a copy | 893 | 19,700 | 420,000 |
| a margin of 60 ms, and late after 120 | 3,529 | 20,200 | 400,000 |
| a held request has its replicas asked at once | 5,097 | 13,700 | 180,000 to 250,000 |
