# Checking answers from outside

The drill and the fault suite must judge every answer, and may share no merge code with the server. A client does not
know which remote writes a cell had seen when it took a write, so for many histories there is no single right value.

## The drill's oracle

| option | why not, or what it gave |
| --- | --- |
| Run a second CRDT beside the cells | It needs each write's true causal past, which only the server knows. The simulator can do this; a client cannot. |
| Give each key one writer | Exact, but it never merges anything. |
| Check only that replicas agree | A write that is lost or doubled everywhere passes. |
| Ask "had this write seen that one?" with the answers yes, no and maybe | Chosen. |

Three facts settle most pairs: a cell's own order, the order in time, and darkness. With 2 GB written by 24 dark cells,
2,171,586 of 2,173,642 items (99.9%) had exactly one legal value. Two choices keep that share high. One counter in eight
is ever reset, since one reset among linked writers puts all their recent increments in doubt. And each key keeps to one
connection at a cell, so pipelining does not blur the cell's own order.

A first plan had a second barrier after the calm phase: once all replicas show the right values, treat all earlier writes
as seen. That is unsound. A repeated `SADD` changes no value, so it can still be on its way, and it rightly beats a later
`SREM`. The only barrier is now after the first load, where each item is written once.

## Timing the merge

The cells' own `caught_up` is not evidence. Reading every changed key at every replica is, but it takes too long to be a
clock: in the 2 GB run that pass alone took 18 s, for a merge of 31 s. So a sample of about 500 keys at each replica is
polled during the merge, and the full pass follows. A key that the full pass finds missing moves the end; if it finds
none, the error is the time of the last fraction of a percent. Both times are reported.

At first any key found counted as progress. With a doubled increment planted, the drill then ran for minutes: foreground
writes widen the range of legal values, so wrong counters turned legal one by one. Now only keys that nobody has written
since count towards patience. The last check, with writes stopped, was never affected.

## The fault suite's marks

With crashes, many writes are uncertain, and a counter's legal totals become a range in which one lost and one doubled
increment cancel. So the suite gives each increment of a key its own power of 4. A total, written in base 4, lists the
increments that it has and shows a doubled one as a 2. Counters, sets and assignments then share one checker of about 200
lines. The price is 24 writes to a key; hot counters are left to the drill.

What went wrong on the way:

- With 5 sessions to a cell, each using every tag, all were soon waiting on some dead link, and faults hit an idle
  cluster: 37,000 reads and 30,000 writes in 57 s. With 16 sessions of one or two tags each, 249 s had 293,000 and 273,000.
- A planted reply before the sync took over a minute of killing every cell to show at 2,000 requests a second, since a kill
  must land in the moment before the log is written. At 50,000 it shows within seconds.
- The first power-loss run passed ten cuts, and so did its control with that bug planted, in one cut. A sync took under
  a millisecond there. With the disks capped at 300 operations a second, one cut showed the bug in 58 keys. A power-loss run
  counts only with slow disks and a control that fails.

The first real run found a fault that no test of one part could: a core cell that had fallen back to forwarding to a
field cell stayed with it after the homes returned, so depot writes lived only on a ship's disk. The checker saw them
vanish when that disk was replaced. The contract allowed this, and the checker's rule could have been loosened; the
router was changed instead.

Each new kind of request was worth more than more running time. Over 25 minutes of faults on adds and removals found
nothing further. Within a minute of getting expiring keys, the suite showed a write coming back after its deadline, when
another cell had started the key anew.

Marks fit only a few commands. For the rest, give each session its own keys and send every command that was not refused to a
calm single cell too: the replies must be equal. That found a reordered pipeline in its first minute, which hours of the
suite had not, because the suite sent nothing behind a transaction. It merges nothing, so it cannot replace the marks.

## The relay

`tc netem` needs root, and the drill must not. The relay is TCP to TCP, so it cannot lose packets, and the sender's kernel
sees a loopback round trip. Left alone, the kernel would also buffer megabytes in front of a capped link and hide the
cell's own pacing, so the relay sets 1,448-byte segments and a receive buffer of 50 ms. Figures under loss come from real
links.

Cells must die with the test, even a paused one. The parent-death signal needs `unsafe` and follows the thread, not the
process; a cell that watches its input cannot do so while stopped. A one-line shell leads the cells' process group and
kills it when its own input closes.
