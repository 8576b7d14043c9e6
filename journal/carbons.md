# Carbons: a second home's copy without hurried sync

**Problem.** A cluster port holds a reply until a second home has the writes that it shows ([sessions-13](bugs/sessions-13-a-dead-leaders-last-writes.md)).
Each such write closed a window early on the links to both other homes, and its connection polled each millisecond. In a profile of the relief mix that made
65 µs of a request that cost 40 at a home's ordinary port. Replication took 16 in place of 5, links 5 in place of 1, and polling 5.

The plan called the cure a *witness*. `forward` and `mesh` already use that word, so it is a *carbon*.

## What was built

- After each sync the log's thread copies the cell's own writes, as they are. The leader sends those of each range to one other home, with the knowledge that they were made on.
  That knowledge is repeated only when it has changed, or every 50 ms.
- That home saves the bytes as a note, and answers after its own sync. The answer wakes the connections. Sync stays on its calm beat, and the home drops the note once it has the writes.
- If the writer falls silent, or 2 s pass, the home runs the writer's publishing code on the bytes, and merges the frames with their receipts. The merge rule is as it was.
- What it has not merged by a takeover it reports as missing, as it does a notice. A home that leaves a range merges its carbons first, and hands over only once the others have the rest.

So the takeover, the map and the leases have nothing new. A write that has been shown is on a second home's disk, as before.

## When a carbon counts

A frame merges only on top of all that its writer knew. A carbon that depends on something which died with the leader cannot be merged, and its keys would be refused until that is back.
So it counts only if another home has confirmed that knowledge, and the range's earlier writes are confirmed, kept, or ahead of it on the same link. Otherwise sync is hurried, as before.

Such writes are sent all the same, as *bridges*. Without them a range under steady writes would never count again, since each commit would find the last one unsynced.
A bridge is never reported as missing, because nobody has been shown it.

## Options

| option | why not |
| --- | --- |
| One witness for each depot, chosen from the map, as planned | It needs one message for each commit, where carbons need one for each home that the commit touches. But it is no home, so the other homes keep their majority when it fails with the leader. They would have to know of it, and refuse all that the leader led. Changing it needs a protocol of its own. |
| Answer from memory | A loss of power at both cells would lose the write without a trace. A restarted home could only refuse all that the leader led. It saved no processor time that could be measured: see below. |
| Send only notices | After any death the keys of the last 75 ms would be refused, and so every hot key. |
| Keep hurried sync, and only end the polling | It gained nothing by itself. It is what the other writes now get. |
| Publish after each commit, and send records | Each would be decoded, and would carry two vectors of up to 280 actors. Not built. |
| A base of only the dots that a write removes | It would merge without the rest of the leader's knowledge. But collection relies on the order within a range, and a deletion does not read what it removes. Not built. |
| Carry field cells' merges in carbons | They need their receipts and floors. A write just after one waits for sync instead. |

## Figures

These are quick builds on a crowded machine, with three depots on three processors and their data in memory. So trust the ratios. The old wait is `6a6b8872`, and carbons are `7a6113c6`.

    PYTHONPATH=examples python3 scripts/bench_cluster.py mix --cluster --cells 3 --cores 3 --rate 30000 --seconds 6

| three runs each, in turn | old wait | carbons |
| --- | --- | --- |
| that mix: µs for a request | 81, 85, 84 | 66, 61, 67 |
| its p99, in ms | 55, 44, 46 | 18, 20, 23 |
| one client's `SET`: median in ms | 1.7, 1.4, 1.4 | 0.7, 0.7, 0.6 |
| `SET` from 32 connections, in thousands a second | 4.0, 5.9, 6.1 | 11.8, 13.1, 10.2 |
| from 16 with pipelines of 16 | 14, 21, 19 | 40, 40, 37 |
| values of 100 KiB, which go by sync, a second | 460, 587, 595 | 869, 629, 542 |
| 12 depots at 15,000 a second: µs | 199, 202, 203 | 137, 186, 183 |
| their median, in ms | 19, 19, 43 | 6.9, 1.0, 2.5 |

On a shared disk a later build took 1.9 ms for one client's `SET` against 4.3, and 6,000 a second from 32 connections against 3,800. Values of 100 KiB gave 124 and 371 a second against 193 and 333.

Each part by itself, under a lighter load generator at 56,000 a second. The last four rows are one later build with switches.

| | µs for a request | p99, in ms |
| --- | --- | --- |
| old wait | 50, 52, 45 | 51, 134, 115 |
| carbons | 42, 44, 36 | 70, 44, 35 |
| hurried sync that wakes its waiters | 51, 49, 49 | 190, 105, 99 |
| carbons, with that for the rest | 40, 41, 39 | 28, 28, 111 |
| carbons that are answered from memory (unsafe) | 45, 39, 40 | 66, 92, 154 |
| no wait at all (unsafe) | 36, 38, 31 | 7, 19, 13 |

**What stands in the way.** The wait now costs about 4 µs, where it cost 14. In a profile, sending carbons took 4% of all time, keeping them 2.5%, and repeating them in the log's recaps up to 1.5%. Packets and the held reply's second turn are the rest.
The 25 µs that were the aim lie below this build's cost with no wait, so they need the profiled build and an idle machine. They were not measured.

**The gain shrinks where a commit has one write for each home.** The 12 depots were such a case, and the old wait had already saturated their processors there, which makes its batches larger.
Each carbon also asks its home for a commit. Forty depots were not run.

## What went wrong first

- The first draft sent every write and reported every unmerged carbon as missing. A key that nobody had been shown could then be refused until its leader was back. Reading it again showed that, and led to the rule above and to bridges.
- A range that changed homes for want of room could count a carbon while the one before it was still under way to the other home.
- A leader whose links were reset answered alone at once, while its lease lasted, and the next leader then went back. That was older than carbons, and cutting leaders off at each step found it.
  It now waits until the homes are dark or the request's wait is over, as the manual said.
- The table of each hash slot's last write was filled after the key was unlocked, and kept sequence numbers across a change of actor. It is now in the replica, under the key's lock.

## What is weaker

- If the home with the carbons fails with the leader, the third home lacks up to a window of writes. Before, it lacked only those of the last few milliseconds. It is dark then, and answers from what it has.
- If the third home fails with the leader, a carbon may lack its base. Its keys are then refused until one of the two is back.
- A write that only a carbon has on a second disk does not count for `WAIT`.

## Tests

`carbons::` in `sessions` kills, pauses, cuts off and restores a leader at each step, alone and with the other home, and beside moves and splits. `CELLMESH_STEPS=36` also passed.
Eleven parts were each switched off in turn, and each failed a test there. The seeds from 700,000,000 in each thousand million check that replicas stay exact beside carbons.
`cluster_clients::` kills, pauses and cuts off real leaders under load, and kills all three depots at once, and `last_release::` uses cluster ports at each stage of an upgrade.
