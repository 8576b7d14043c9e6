# Work that is held up

## The problem

A write was checked against its lease once, when its keys were locked. Its time came later, raised to the latest that any thread had written or merged. So a thread that stood still in between
won over all that others had confirmed meanwhile. And the question that ends a doubt was answered while the write still ran. A tester showed both on real cells, with one pause or one slow read:
[record 1](bugs/open-record-1-a-paused-leaders-transaction-undoes-later-commits.md) and [record 4](bugs/open-record-4-an-uncertain-write-wins-over-the-next.md).

## The rule

`session/src/work/term.rs` has it, for lone commands, streaks, transactions, scripts and flushes.

1. The replica fixes a command's time when it has locked the keys.
2. The write then starts only within its *term*: the lease of its forwarding, of its decision or of its cluster port, and its client's patience.
3. A leader's write is undone if the lease has ended when it has run.
4. A probe waits for those writes of its cell that are running in its range and may have been given up.

## Options

| option | outcome |
| --- | --- |
| Only fix the time | Kept, but not enough. A removal takes only what it has seen, and increments add up whatever their times. With `outlasted-lease` planted, the simulator has a watched transaction undo the next leader's `DEL`. |
| Take the time from the start of the turn, and never raise it | Not built. Two connections' pushes would be ordered by when their threads last read the clock. |
| Undo forwarded writes too when their lease has ended | Not built. That lease lasts about a second and is never renewed, so a command that takes longer would never succeed. A leader's lease is renewed by another thread while the command runs. |
| Have a probe take the range's locks, as a token's recall does | Not built. A range lies in all shards, so each probe would wait for any slow command, and block its thread meanwhile. |
| Have a probe wait for any running write of its cell | Not built. A busy link always has one. Only a write whose lease has ended, or that came before the probe's link, can have been given up. |

A restarted cell asks at once, before the old leases have ended. So a probe also bars the writes that came before its link and have not started. They are sent back, which is harmless if their link still works.

## A wrong guess

The first version checked a cluster port's lease only where the connection runs a write itself. The table of tests then had an `XADD` outlive the next leader's `DEL`: it had waited for its stream's lease
in the cell's own queue, which knew nothing of cluster ports. That queue now does.

## The simulator

It has one thread, so nothing could happen inside a command. The held turn now runs on a second thread, which stops at the write's first look at its key. Only one of the two runs at a time.
If another task needs the locked keys, the write ends there, so nothing deadlocks and seeds still replay. The held write comes at the end of the play of sessions, so that every known seed keeps its course.

## What it costs

Processor time of three depots for each key, in µs, from three alternating runs of test builds on a busy machine. The difference is within the noise.

| | `SET` before | after | `MSET` of 500 before | after |
| --- | --- | --- | --- | --- |
| at a home | 10.5 to 14.9 | 10.2 to 13.0 | 8.2 to 11.8 | 8.2 to 8.8 |
| forwarded | 18.1 to 25.0 | 18.8 to 20.9 | 9.4 to 13.8 | 10.4 to 12.4 |
| at a cluster port | 14.6 to 18.6 | 16.2 to 17.7 | 11.6 to 16.2 | 11.4 to 14.8 |

Transactions under `WATCH` that ran for up to 3.6 s still committed, at both ports and beside other writers, in 8 of 8 tries.

## Under faults

A tester's load and checker ran 13 times, for 80 or 120 s, with pauses and slow disks, and twice with kills too. Ten runs had nothing that the manual does not allow.

| run | found |
| --- | --- |
| one | A key ended wrong after an `UNCERTAIN` write, with two copies and no kill. Its record was not kept, so **it is not traced**. Six more runs with that seed's faults did not show it again. |
| one | Record 6, with a paused leader whose client had timed out. |
| one | Three false `OVERLOAD`s, on three crowded processors. |

## What is left

A leader can still be paused between its last check and the log, or between the log and the second home. Its write then has an earlier time than the next leader's, but a removal there does not take it.
That is [record 6](bugs/open-record-6-a-deleted-key-comes-back-with-its-killed-leader.md).
Times are compared across cells, so a leader whose clock is ahead by more than a takeover lasts can still win with such a write.
