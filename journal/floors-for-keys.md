# Floors for keys, and steering each request

## Problem

Among 40 depots some always limp. Replies leave in order, so a connection runs at its slowest home's pace, and a storm refused up to 47% of requests while the core used a
third of its processors. A cell sends each range to one home, and leaves it only when that calls itself slow. A home with late links never does. One that is short of processors loses
all its traffic, recovers, and gets all of it back 10 s later. In `cellmesh-sim limp` the p99 swings between 5 ms and over a second, every 13 s.

Turning is dear because the router remembers all that a home *knew* of a range. At a turn that becomes a debt, and it then works out which keys were concerned.

## The checks came first

The simulator checked sessions only with increments, and only in seeds that drew them. It stopped checking pools at the first fault. Now every seed has
[a second play](../docs/simulator.md#session-guarantees). Main passed its first 1,000 seeds. These seeds failed with each planted bug. Only the last row is from the final generator.

| bug | seeds that fail |
| --- | --- |
| `overtaken-request` | 54 of 150, with the first generator |
| `stale-session-read` | 20 of 100 |
| `unended-witness` | 9 of 100 |
| `forgotten-read` | 6 of 100 |
| `forgotten-forwards`, `unfenced-write` | 1 of 100 each |

The first generator missed the last three in 150 seeds. A cell's own writes hide that it forgets its reads, so some steps now let it only read. The other two need four events in
order, which are now one turn each. A cut seldom parts two depots, since a third carries their link.

Seed 729 of that first generator repaired a span that was rejected twice, as in [seeds-8](bugs/seeds-8-repairs-and-a-slow-consumer.md). It was not traced. The second play holds batches back, so it may be a quicker way to that bug.
It counts repairs and does not fail for them, since its subject is sessions.

## The design

**Only the asking cell changes.** Nothing new is sent or stored, so it links with 0.7.0 and waits for no protocol.

A first design had each answer name its key's unconfirmed changes, and a home send back what had queued for 50 ms. But answers already give the place in the log since which their keys have not changed,
after a report of what the home knew there. A request can already carry writes to wait for, as *causes*, and a flight can be withdrawn.

### Floors

| term | meaning |
| --- | --- |
| sighting | What one link had reported of a range, beyond the base, when an answer came. |
| floor | A key's sightings: for each link, the first that is no older than the key's last change. |
| base | What any key of the range may have shown: listings, commands that ran locally, writes from before a restart, and folded sightings. |

A request carries its floor as a cause that never expires, less what that home is known to have. The base goes once to each stream, as the debt did. In the calm neither is sent.

A sighting is *shared* while later answers of its link may use it, *closed* after a loss or a new map, and then *folded* into the base. The older half is folded past 1,024 sightings or 16,384 keys, or past 64 once it is 10 s old.
One of over 32 entries is folded at once, since a floor crosses with each request.

The debt stays, but no request goes by it. It says when connections may run a range themselves, and what a check must look for.

### Steering

It applies at a depot, to a command or transaction on named keys of one range that the depot does not hold. It leaves out tokens, stock, decisions, scripts and listings.

- A home's *cost* is the longer of its usual answer time and the age of its oldest unanswered request. If another home showed the key in the last 100 ms, the rest of those is added.
- The range's server wins unless another would take half the time, and 10 ms less. So a calm cell keeps its few links.
- A request is *late* after 50 ms and two round trips. If a better home exists, its session's requests are withdrawn from the late one. **That is the bound on a home's queue.**
  What has nowhere better to go stays, so the bound refuses nothing. One that has come back waits as long again as it has waited so far.
- Late reads do not wait for the withdrawal's answer, within a budget of one read in twenty. A write moves only when its home has sent it back.
- An unused home's cost halves every 250 ms until one read tries it. For writes it halves every 4 s.

A request's `Course` is `Usual`, `Detour`, `Steered` or `StaysHere`. A flight is `Open` or `Closed`. The new durations are in `config::steering`, whose order is checked when it compiles.

### Invariants, and why each guarantee holds

| invariant | gives | asserted |
| --- | --- | --- |
| Base and floors cover all that was shown of a key. They are raised before the reply is handed over. | Own writes, no going back, and pools, since floors are the cell's. A removal is covered because a sighting is knowledge, not versions. | by the second play |
| A floor names a sighting that is kept. Folding only raises needs. | No limit or timer decides what a reply shows. | `floors::sighting` |
| Floors fall only at a loss, after its witnesses are ended, or when the own replica has all that was shown. | A session whose past is out of reach is closed. | by the second play |
| A range is local only if the own replica covers its floors. | Connections need no check of their own. | `Routes::publish`, in test builds |
| A session's requests on one key are under way at one home. | Pipelines run in order. | in part: `Sides::remove`, `Session::send` |
| A cell's steerable writes to one key are under way at one home, while that is fit. | Two connections get different replies to `INCR`. | the count, in `LinkForwarder::note_ended` |

Fences, leases, targets and the ledger of witnesses are as they were. They already went by the home, and not by the route.

## What broke it

On paper:

- **Pinning by session is too little.** Two connections of one depot could increment a key at two homes, and both get 2. No promise forbids that, but programs make ids so. Hence the last invariant. Its test fails without it.
- **A busy key would never leave a slow home,** since something is always under way. Its requests now wait for the pin to end, if that gains over 50 ms.
- **A new link knows nothing,** so a first sighting would cross with each request of a pipeline: 3 kB each, at 280 actors. Hence the base, and the 32 entries.
- **A home that gets a range back may have less than it showed.** Its old sightings no longer count as its own.
- **Each steered read is a turn for `MESH CHANGES`,** which then gives a page again. A range is not steered for 10 s after a walk.
- **If steered answers made debts,** every range would run checks throughout the trouble. They make none. A check starts when a source's link ends, or a request has been held for 200 ms.

In tests:

- **The assertion on local ranges failed in nine tests.** The debt was by key, but over 16 keys the floors are summed up by range, and so named more than the own replica had. They are now replaced when that replica has paid.
- **Trying a slow home again with writes** gave a p99 of 107 ms with late links, since each try took 600 ms. With one read it was 35.

## Figures

All were taken with an optimised build without link-time optimisation, on four processors of a machine with a load over 100. The simulator's do not depend on that.

`cellmesh-sim limp`, one seed, while nine of 40 depots are short. The patch's rows are from before two lookups were made cheaper.

| each keeps | code | refused, all with room elsewhere | p99 | short depots' use | refusals outlast the shortage |
| --- | --- | --- | --- | --- | --- |
| half a processor | main | none | 757 ms | 26% | no |
| | patch | none | 29 ms | 70% | no |
| a fifth | main | 0.125% | 1,800 ms | 42% | no |
| | patch | none | 48 ms | 79% | no |

The calm p99 was 7 ms in all four. An earlier trial refused 2.3% with nine short depots, where this refuses none. That fed the gauge only with queues, and charged only requests. Which difference matters was not traced.
So **this yardstick shows main's tail, but no collapse.** It has no ships, and does not charge for items that a link lists.

Nine real depots at 4,000 requests a second, of which one limps at a time. Each entry is one run, at the sound depots. The aim is under 0.01% failed and a p99 of 100 ms. No answer was wrong.

| its links | main | patch, when writes also tried a slow home | patch |
| --- | --- | --- | --- |
| 300 ms late each way | none failed, 605 ms | none, 107 ms | none, 35 ms; none, 21 ms |
| 15 kB a second | 0.82%, 3,138 ms | 0.001%, 196 ms | **0.28%, 165 ms**; none, 32 ms |

The run that missed was not traced. A likely cause is that the narrow home relays for the other two, so that floors reach neither.

**It costs the forwarding cell.** Four depots, and `redis-benchmark` through the one that is no home, on 100,000 keys of one tag. Three alternating runs each:

| load | main: µs of user time a request | patch | main: thousands a second | patch |
| --- | --- | --- | --- | --- |
| `INCR`, 32 pipelines of 16 | 5.2 to 5.8 | 6.7 to 8.8 | 61 to 66 | 54 to 59 |
| `GET`, the same | 4.1 to 4.5 | 4.0 to 6.1 | 120 to 149 | 95 to 119 |
| `INCR`, 4 pipelines of 1,000 | 3.4 to 4.0 | 6.2 to 8.2 | 118 to 134 | 67 to 104 |
| `GET`, no pipeline | 6.0 to 12.7 | 10.3 to 15.2 | 22 to 33 | 21 to 25 |

A flood makes its own home look slow, so it is weighed, steered and withdrawn, which gains nothing where cells share processors. Floors without steering were not timed.

## What the patch does and fails

In `forward` it adds about 1,270 lines and deletes 730, where the plan was 1,000 for 2,400. Gone are `exposure.rs`, the debt's editions and usage, kept keys, freeing of held requests, and a flight's search for strays.
The switch "slow or not", rests, standings and stages of silence all stay, since field cells, unsteered work and leaders still go by them.

| ran | result |
| --- | --- |
| `sessions`, with seven new tests in `steering::` | all 774 pass |
| `seeds sessions::`, with every planted bug of turning; `scenarios limping` | pass |
| 300 fresh seeds, second play | pass |
| before two lookups were made cheaper, and before a rebase: 600 fresh seeds with both plays | pass |
| the same code: `cells` for `forwarding::`, `slow_homes::`, `deadlines::` and `moves::`, and `last_release::` against 0.7.0 | all 25 pass |

The rest of `seeds`, `scenarios` and `cells`, the fault suite and the storm were not run.

It changes one test. `a_quiet_home_is_left_at_once_…` demanded `BEHIND` for two keys that lay at different homes. Each is now answered, and only reading both at once is refused.

Users could notice two things. Reads of two keys may show a part of another connection's `MULTI` that is still under way, which the guarantees allow but one server made rare. And an `INCR` in a script or
under a token may get the same reply as a steered one.

## What is left

1. Win back the cost. Do not count a session's own queue against its home, weigh homes once for each message and not each request, and build a sighting from the report instead of from all the link's knowledge.
2. Trace the run with narrow links that missed. Then let three homes sync each with each, so that no floor passes through the slow one.
3. Run 20,000 seeds, all of `cells`, and the fault suite. The second play is too short to fold much, and has no listing, token or notification: shrink the floors' limits by seed, and add those.
4. Steer scripts, tokens at their first try, and field cells. Let the server follow the same costs. Then delete the switch from routing, with `rest`, `recall_strays` and `take_reads_from_late_homes`.
5. Find witnesses by their keys' sightings. That deletes `Reports` and the sectors, and closes fewer sessions.
6. A withdrawal closes the whole flight, and costs the home a pass over its queue. Close it only for that home. A limping home's own clients, and `hold_writes`, are untouched.
7. Move the crate's other durations into the table. Give the yardstick ships, and count listed items with `planted::count_chore`.
