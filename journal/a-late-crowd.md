# Keeping a late home's ships in their shared windows

## Problem

A home of a tag that all ships write [makes one window](shared-windows.md) for all of its ships. A window of a link's own costs about 20 times as much as taking that one.
When a home was late, its links [made their own](a-fair-queue.md#what-is-left), and so made it later still.

## Why links left

| cause | now |
| --- | --- |
| A link counted as a member for three ticks, and a window was kept for as long. A home whose queue took over 3 s for a round lost its crowd. | Members stay for 30 s. A window is kept until all have passed it, within an eighth of the links' memory. |
| A link that changed pace was in the middle of the other pace's window, and listed that part itself. | It takes the whole window, if that weighs little more than its part of the records. A frame may repeat what the peer has. |
| Records from before the first window of its pace were listed by each link. | They become a shared window too. |
| Each link counted the records that it held in full, though all hold the same ones. With 50 busy halves a share is 10 MB, and by arithmetic the storm's tag brings about 5 MB a second. A link that was full listed all that came after the last shared window, and took no rest on a thin line. | Records count less by the factor by which their last window shrank them, and by at most the number of members. A full link lists only if shared windows leave it a quarter full. |
| A link that had stopped reading for want of room took no shared window at all, since the last one ended beyond its records. | It takes those that end among them. |
| A pace needed four links, so up to three at each made their own. | Two do, in a crowd of four. |
| The link that ended a window could lack its first records, and so could all the others. | The window is cut where that link's records begin. |

The first, second and fourth have tests, which fail on the earlier code. The others were found by reading, and by a build that counted why links listed.
The first form of this change dropped a hurried link's few records, so one `MESH STATUS` made every link list the next window. No test saw that, and the counts did.

## Three smaller changes

- **New writes are packed as usual.** A window of two batches passed for a backlog, and left its link at `Strong` for good. That took 1.5% of ten calm depots, and a late home used `Strongest`.
  Calm links that were stuck so now carry up to a tenth more bytes of documents, by [the ratios](compression.md#harder-on-slow-links). That was not measured.
- **The log's recap does not decode a merge** whose keys are at hand. It fell from 2.3% of a home to under 1%.
- **Names are compared by their first word.** `memcmp` had taken 0.8% of a home in merges.

## Figures

These are of all the changes together, beside `16b5d13c`, in turn. **They were not timed one by one.** Other work loaded the machine at 50 to 180, and moved the figures by a fifth.
Twelve depots shared two processors, and six were homes of a tag that 80 ships wrote, with half of a real ship's increments and 2.5 times its resets.

| | before | after |
| --- | --- | --- |
| calm: a home, ms a second | 144, 145, 173 | 119, 121, 121 |
| calm: a ship | 25, 25, 28 | 21, 22, 21 |
| homes stopped for 85% of the time: a home | 102, 110, 110 | 106, 98, 93 |
| the same: the tag's median lag, s | 12.4, 5.0, 3.8 | 5.9, 2.5, 2.0 |

The ships gained as much as the homes, and more than their profile explains. So a part of the calm's gain may be noise.

**The collapse,** scaled down: ten depots on three processors, five homes and 64 ships, of which 16 are dark. Seven depots limp from 20 to 60 s, the tag moves at 21 s, and the ships return at 45 s. Each figure is one run.

| requests a second at each depot | before | after |
| --- | --- | --- |
| 3,000 | recovered 20 s after the limping | 10 s, in the first form |
| 4,500 | 20 s, while the machine was quieter | **not in 40 s,** in the first form |
| 5,500 | not in 40 s | 20 s |

## What is left

- **The collapse is narrowed, and not shown to be gone.** In the run that did not recover, one home had links to 57 of the 64 ships, and all the others had a backlog for it. Its syncing got 50 of its 250 ms a second. Words, fetches, the mesh and the watcher of long turns took 76.
- **A late home merges each ship's windows in bursts.** That ship has then written over an eighth of a shared window, and gets its own. Up to seven links can, and about two did for each window. `sharing::known_bug_…` shows it.
- **A calm home has no large cost.** Of what it does beside commands, merging is 17%, unpacking 7%, sending 22% and sockets 22%. No function has 2%.
  In [the full storm](the-full-storm-of-0.8.0.md), syncing took 40% of these homes and sending 7 to 9 of that. So these changes can leave them no lower than about a third. That is an estimate.

## Tried, and not taken

| idea | result |
| --- | --- |
| Windows of 250 ms between homes, for 75 | A home took 134 and 157 ms a second, for 154 and 139, and merged a fifth less weight. Hurries keep many windows short. Each hop would also hold sessions up for longer. |
| No model while commands wait | Six ships at 2 Mbit/s on six full processors, with a floor of 65.5 s and a limit of 77. With the model they took 64.5 to 79.8 s, and five were within the limit. Without it they took 72.3 to 79.5 s, and three were. Their bytes rose from 0.87 to 1.02 times the floor's. It would spare a home about 5%, so the model stays. Each is one run. |

**Heavy merges** over 14 Mbit/s took 39 to 51 s on those processors, for a floor of 33.4. The homes were short and packed at `Light`, so the bytes alone needed 35.4 s, and the slowest lines stood idle for seconds. Why the full storm's lines idled was not traced.

**A home that has fallen behind** merged 12 million missed keys in 21 s, on 3.3 processors, with no pause. At half of that speed, 350 s are 100 million keys, which is about all that the others wrote to the storm's slow depot. So that was probably no standstill.
The two other homes swept 18 million units for it, since each sends all that the peer lacks until it hears otherwise.
