# The last checks of 0.8.0

A model that wrote none of the cells' code compared [the list of promises](promise-list.md) with the manual, and checked records of requests under faults against it. Every run is here, and none was repeated to get a pass.

## After the last fix

These ran on `b0f4ab87`, the fault run on eight processors beside the others.

| check | result |
| --- | --- |
| `make faults`, seed 1 | **Failed** after 343 s, in its 11th round: `cellmesh drain` got `UNCERTAIN`, since no majority of the voters answered. That was not traced. The ten rounds before it held. |
| 9500 fresh seeds | **Two failed:** [seeds-15](bugs/seeds-15-a-strict-read-and-a-tick.md). |
| `make drill` | Passed. |

## On the code before the last fix

These ran side by side on a release build of `5edbc47a`: each fault run on five processors, and the check of promises on eleven. Other work ran on the rest of the machine.

| check | result |
| --- | --- |
| `make faults`, seed 1 | **Failed** after 904 s, in its 17th round: [a ship crashed](bugs/spent-1-an-early-pop-stops-a-ship.md), which was then fixed. The 16 rounds before it held. Its last round and its check of all keys were not judged. |
| `make faults`, seed 2 | Passed: 18 rounds in 932 s. Replicas agreed within 18.8 s, and replies came within 3.1 s. |
| `make promises`, its 70 trials | Passed. They ran in four parts, each in its order on a new cluster, and the rounds on a fifth. |
| its rounds: 13, with 989,000 requests | **One failed.** With syncs of 600 ms at one of two homes, two requests for decisions got `UNCERTAIN`, after 7 and 15 s of that fault. That is like tdecide-6, and was not traced. |
| `late-trims` and `late-claims`, with a long horizon | Passed. |
| a script for that crash | It repeats on this build, and not on `6a66f77c`. |

None had a lost or doubled write, or a wrong read, without an excuse. The rounds excused 31 writes that were lost with their only disk, and 216 sightings of a resend by redis-py.

## Before the last fixes

These ran on `6a66f77c`, several at once on seven processors that compilers also used. So the refusals say little about a quiet machine.

| check | result |
| --- | --- |
| `make faults`, seed 1 | **Failed** after 404 s. Beside a long backlog, two writes to held keys got `BEHIND`. Beside a dead home, two requests got `OVERLOAD`. |
| `make faults`, seed 2 | **Failed** after 116 s. A ship that woke from a pause of 2.9 s gave `OVERLOAD` to 22 requests for held keys. |
| `make promises`, 67 trials in two halves | **Five failed.** `restarts`: 11 `STRICT` reads got `BEHIND`, and three times the cells took over 30 s to catch up. `queries`: 2 refusals beside changes of the map. `undeclared`: 5 with no fault, on a split tag. `retiring` and `vitals` were [the check's own fault](bugs/tests-2-wide-excuses.md#false-alarms). |
| its rounds: 12, with 739,000 requests | **Two failed.** In a flood, 48 replies came after over 4.3 s. With a slow disk at one of two homes, 9 requests were refused (tdecide-6), and a reply took 3.4 s. |

None of them had a lost or doubled write, or a wrong read, without an excuse.

## Aimed at what only its author had tried

All were on those crowded processors. The builds lay between `326ad9c9` and `087be14e`, and some were `quick` ones. The last six rows were scripts that are not kept, since they found nothing.

| aim | runs | result |
| --- | --- | --- |
| the throttle and limping hubs: `--faults limp` | 2 rounds with three copies, 2 with five, and 2 beside moves and kills; 654,000 requests | **Four failed,** with no lost or doubled write and no read past its minute. Homes with 3 to 10% of the time refused requests, and answered after up to 3.5 s. A `KEYS` there timed out. Beside two limping homes of five, writes took 5 to 10 s between sound ones, which P58 forbids. |
| the same with windows that stay open, on `087be14e` | 3 rounds beside moves, and 2 beside kills and a wipe; 483,000 requests | **Two failed.** The limping home gave 2 `OVERLOAD`s and a reply after 3.3 s, and a depot took 265 MiB of 256 (memory-1). |
| rations, respites and held requests: `long-backlog,move,split` | 2 rounds; 277,000 requests | **Both failed.** The first only by the judge's old rule for listings. The second had 6 refusals with no processor to spare, and a `quick` build reached its 256 MiB. That a tag was rationed was not observed. |
| lost decisions: the new trial `lost-decisions` | 1, and 1 on 0.7.0 | Both passed, so the trial has not been seen to fail. |
| `lost-pops` and `appends` | 2 and 1, and the same on 0.7.0 | Passed. 0.7.0 fails `appends`, and `lost-pops` since that also has mute depots and delays. |
| an upgrade from 0.7.0, cell by cell under the rounds' load and faults, with its finish | 9 rounds; 641,000 requests | No wrong answer. **Two failed,** for 4 refusals of `JSON.SET … NX`, which the judge then took for a plain write. |
| a ship pops what a depot pops in vain | 3 mixes; 24 uncertain pops | No element was lost, came back, or was given twice at the ship. |
| a leader that has lost answers is at once killed, moved, or drained and wiped | 12 times; 86 uncertain pops | No element was lost or given twice. Each move and drain ended within 6 s. |
| a ship's folder is swapped once or twice under load, with kills | 8 histories | No increment was lost, doubled or hidden. |
| a ship or depot whose time is behind sets deadlines in eleven ways, and links | 3 histories | Every deadline was right. |
| ships leave a home that lags: five homes, of which one or two get 2% of the time, and eight ships | 2 histories, on `087be14e` | Every count and default read was right. The three ships of such homes left them, but only at a lag of 13 to 44 s. |

The change to compaction, and the fixes of groups and of `undelete`, had no such try. The existing trials ran over them.

## The check had fallen behind the cells

Its rounds had not run in full since 0.7.0. Two judges still went by that release: for `JSON.SET … NX`, and for listings behind a backlog. Both now allow refusals that they did not, as the interface demands, and [each had a second reader](bugs/tests-2-wide-excuses.md).

`make promises` uses two copies and a horizon of 3 s. So `late-trims` and `late-claims` check nothing in it, and its ten minutes of rounds reach only about a third of the mixes.

These promises have tests of their own, and no judge or trial: a field cell's own room, a late mount, an id that waits for its job, and an upgrade from the last release.
