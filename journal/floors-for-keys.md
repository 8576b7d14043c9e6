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
That doubles the p99 of `limp`, which is the price of steering seldom. A test counts the weighings. **Count the work under a lock before trusting a small cluster.**

## Figures

`cellmesh-sim limp`, one seed, while nine of 40 depots are short. The calm p99 is 7 ms. It has no ships, and shows a tail but no collapse.

| each keeps | code | refused | p99 | short depots' use |
| --- | --- | --- | --- | --- |
| half a processor | no steering | none | 757 ms | 26% |
| | for twofold and 10 ms | none | 29 ms | 70% |
| | for threefold and 25 ms | none | 56 ms | 79% |
| a fifth | no steering | 0.125% | 1,800 ms | 42% |
| | for twofold and 10 ms | none | 48 ms | 79% |
| | for threefold and 25 ms | none | 58 ms | 57% |

FIGURES

## What stays, and why

- **The switch "slow or not".** Field cells have one link and nothing to compare. Leaders must be chosen alike by all cells. And a slow disk answers reads at once, so only its own word keeps writes from trying it.
- **Scripts, tokens and stock are not steered.** A script that may write goes to its leader anyway. A token's repeat and a take belong at the cell that has the receipt or the share.
- **The first of three homes relays for the others,** until its links have been slow for 0.75 to 2 s. A home passes on whatever it merges, so three links would carry each write four times in place of two.
  They would need frames that leave out what the third home sends itself.
- **A home that is outrun still slows the others' writers,** once it lags by 3 s. No storm has shown that yet.
- **A plain write to a held key still waits for a lost decision on that key.** A write that got `UNCERTAIN` must take effect before the cell's later ones, or never. It can start until its lease ends, and a later removal takes only what it has seen.
  So one of the two promises has to give. A later time would do only between two assignments, and would beat other cells' writes for that long.
