# One fair queue for syncing, and fewer ways round

## Problem

A tester, a model, made storm-2 show on one machine. Twelve depots share six processors, 96 ships write one tag with six homes, and 24 of them are dark. Eight depots are stopped for 70% of the time from 10 to 85 s, and at 11 s the tag is split and moved, a third of its homes at a time.
The load is 143,000 requests a second. 0.8.0 served 26 and 40% of it 75 s after the limping, with a worst lag of over two minutes. The tester's counters showed four causes:

- All syncing shared seven threads, and those of calm links never gave theirs up. A link with a backlog waited up to 40 s for one.
- Merges of the tag waited for each other's span on those threads, at nice 4, while the work that lag makes ran at nice 0.
- A starved peer passed for a slow link, and each way round had the tag merged again.
- After 4 s with no confirmation ships attached to several homes, and homes that lagged sent theirs to others that lagged.

## What changed

| part | now | deleted |
| --- | --- | --- |
| queue | Every half that needs a thread is in one queue. Core and field links take turns, and so do sending and receiving. | Five semaphores, the workers, and a task with three notifiers for each link. |
| threads | Half of `--threads` for new writes, at nice 0. They do their heavy jobs themselves. Backlogs have others at nice 4, since a thread cannot take its priority back. | Syncing's use of the blocking pool. |
| spans | A link asks for a turn, and waits for it between polls. The lock itself is unchanged. | |
| slow | A heavy link must confirm nothing for 8 s. Its lag counts at once only for the cell that writes much of it, and otherwise after 15 s. | The separate rule for a peer that says it is busy. |
| stuck | After 30 s. A silent peer loses its link after 4 s anyway, and a bad disk is told. | |
| ships | They stay with their home. | The measure of lag that sent them away. |
| moves | A wide slot's new home stays joining while it lacks writes of 10 s ago, for at most a minute. | |

A thread can still wait for one hold of a span that is no link's turn: a fill, a carbon, a fetched key, or a step of a key that is compared in parts.

## Every run

Other work kept the machine's other 20 processors full, at load averages of 80 to 400, and its speed changed by half from run to run. *Calm* is a depot's processor time before the trigger, in ms a second, of 500. **So one run says little about one change.**
*Served* and *lag* are of the last 20 s; the lag is the median and the worst, in seconds.

These builds had overflow checks and no LTO. All but the first had 95,000 requests a second, and still left little to spare.

| build | calm | seconds after the limping | served | lag |
| --- | --- | --- | --- | --- |
| before, at 143,000, which it did not serve in the calm | 486 | 75 | 19% | 98, 152 |
| the queue and span turns alone | 443 | 75 | 44% | 55, 87 |
| and no ways round at all, nor ships sent away | 391 | 75 | 100% | 2, 3 |
| the queue, nothing stuck, no ships sent away | 389 | 45 | 90% | 8, 27 |
| that, with [ships' windows held while two are unconfirmed](alternatives/patience-for-resting-ranges.patch), and fetches at nice 4 | 344 | 45 | 80% | 9, 27 |
| that, with 8 s for heavy links, and commands at nice 4 | 462 | 45 | 73% | 13, 31 |
| the fourth, with [8 s only where a range rests](alternatives/patience-for-resting-ranges.patch) | 467 | 45 | 72% | 17, 35 |

So the queue alone is no cure, and the ways round were what was left. Counting why links became slow decided the rule. With 8 s for heavy links, nine in ten after the limping came from the throttle's lag of 3 s, six times a second in all.
Tying the patience to ranges that rest missed most links, since a range is known to repeat itself only while it is late and uncut.

These are release builds. *Recovered* is the time from the end of the limping until all was served and the worst lag was at most 5 s, in steps of 5 s. The first has the queue and the rules for links. The second adds the wait of moves, and the third a slice of 5 ms for sending.

| build | trouble, beside the limping and the move | calm | recovered, s | served | lag | agreed after the load, s |
| --- | --- | --- | --- | --- | --- | --- |
| first | none | 275 | 10 | 100% | 1, 3 | 3 |
| first | the 24 ships return | 337 | **not in 45** | 83% | 14, 32 | 3 |
| first | the same | 302 | 10 | 100% | 1, 4 | 3 |
| first | two homes are frozen for 15 s | 311 | 5 | 100% | 2, 3 | 3 |
| first | links take 25 ms each way | 295 | 10 | 100% | 2, 3 | 4 |
| third | none | 376 | 25, with 1% unserved again at 30 | 100% | 2, 3 | 3 |
| third | none | 271 | 5 | 100% | 2, 3 | 3 |
| third | none | 258 | 15 | 100% | 1, 3 | 3 |
| third | none | 313 | 15 | 100% | 2, 3 | 4 |
| third | none | 284 | 30 | 100% | 2, 3 | 4 |

The kernel had no `netem`, so the delay came from a TCP relay in front of each depot. Those three troubles had 60 s of limping.

At 191,000 requests a second, with the return and 55 s of limping, no build had recovered 45 s later. In all but the third row the moves were still under way.

| build | calm | served | lag |
| --- | --- | --- | --- |
| first | 398 | 65% | 13, 49 |
| second | 363 | 68% | 8, 37 |
| second, with [commands at nice 4](alternatives/priorities-of-syncing.patch), while the machine was at its busiest | 388 | 55% | 3, 37 |
| third | 349 | 73% | 11, 25 |
| third, 105 s after the limping | 377 | 68% | 14, 63 |

Two runs were stopped at their start, to free the processors for builds: one with four threads for new writes, and a first try of the last row.
**That row is still a collapse:** neither slot had moved, and the lag grew for most of the run. So the fleet is safe from this at 57% of its capacity, as a rule, and not at 76%. The replicas agreed 6 s after the load.
Backlogs at nice 0 were not tried, since they took under 20 ms a second here.

**Overload.** With no trouble, the first build served 250,000 requests a second in full, and not 286,000. Of 371,000 it served 290,000 on average over 40 s, and 256,000 in the worst 5 s. The worst lag was 8 s, and all was served 10 s after the load fell.

**The drill,** one run each unless two are given, in turn on twelve processors and a shared disk:

| `cellmesh drill` | merge in 0.8.0; first build, s | p99 of core writes meanwhile, ms |
| --- | --- | --- |
| as it is | 1.71 and 1.86; 1.60 | 11 and 12; 9 |
| `--data 400MB --link-mbit 0` | 4.3; 3.4 | 59; 53 |
| `--field 24 --data 480MB` | 7.7; 9.2 | 536; 259 |

The last may be a real cost, since new writes now go before a backlog. It needs a quiet machine.

## What is left

- **A late home's ships fall out of their shared window.** In the runs that did not recover, the homes with a full `sync` thread had a different backlog for each ship, of up to 350 kB, and the others the same 20 kB for all. By the counters, a window of a link's own costs some 20 ms, and a shared one under 1.
  By reading, a link that is behind changes to the crowd with the slower pace, whose windows end elsewhere, and windows are kept for only three ticks. The slice was meant to end that, and did not. That has since been [mostly mended](a-late-crowd.md).
- **The kernel shares a full processor by thread.** A late home's syncing got about 120 ms of its 500, and commands 200, though they could have served that load in less. Words, fetches, the mesh and the watcher of long turns took another 120.
- **Ships crowd on the homes that stay** while a wide slot moves. One had 33 of 72.
- **The wait of moves has no measured gain.** It ends a move later, and cannot hold back the first, nor an operator who orders all at once.
