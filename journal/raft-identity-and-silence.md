# Raft meets a changed disk as a stranger, and is silent while idle

## Problems

1. A voter that comes back with an empty or old disk has forgotten votes and entries. Raft assumes that this cannot
   happen; with three voters, one such disk and one lagging voter can elect a leader that lacks a committed change.
2. An idle link may cost 10 MB a day. Heartbeats at 4 a second, at about 300 bytes a round trip, cost 100 MB.
3. An operator needs a way back after the loss of a majority.

## Disks

| option | verdict |
| --- | --- |
| Keep the cell's name as its Raft id, and hold back votes until it has caught up | needs a rule of our own for "caught up" inside the election, which is writing consensus |
| A new Raft id at every start | safe, but after a restart of all cells no majority of the old ids exists |
| A Raft id for each disk (chosen) | a changed disk is a node that Raft has never met; the leader adds it as a learner and swaps it in by joint consensus |

An old disk has its old id, so it must be found. Each voter counts its writes to the vote and the log, and every
message carries the highest count that its sender has heard of for every disk. A voter that hears a count above its own
takes a new id. At start it stays out until one other voter has answered.

Waiting for a majority of the other voters would close the last gap, where the only witnesses of the forgotten write
are out of reach. With three voters it would also stop map changes whenever one restarts while another is down, which
is far more common. Passing the counts on through third parties narrows the gap to a write that only an unreachable
voter ever heard of.

That wait has since been adopted, with its cost. `an_old_disk_does_not_vote_while_the_only_witness_of_what_it_forgot_is_away` in `voters` tests it.

## Silence

Heartbeats and election timers are off. A proposal asks the last known leader, and then each voter in turn to stand.
Reads, writes and merges never wait for Raft, so nothing is lost by having no leader between changes.

Two things went wrong on the way.

- openraft refuses writes once the leader's lease has run out, which for a silent leader is always. The leader now
  triggers one heartbeat and tries again.
- A former leader that restarts stands for election by default. With a stale log it unseated the present leader and
  could not win, and with no timers nobody followed up: the test that stops each voter in turn hung with one candidate
  and two followers. `enable_leader_restore` is off.

## Distance

With voters 800 ms apart no change went through. openraft gives a vote `election_timeout_min`, then 500 ms, and our own
limits were 600 ms for an election of two round trips and 2 s for a request of three. A loaded machine's syncs hit the
same limits. Larger constants would have made every failover slow, so each wait is now a fixed part and a number of
exchanges, timed by the slowest recent answer. Late answers are timed too, or the estimate could never grow past the limit.

The lease cannot change while Raft runs, and is 3 s. On real processes through a relay with an 800 ms round trip, a
change took 0.8 s at the leader and 1.6 to 2.0 s elsewhere. When the leader was killed just after a change, the next took
7.1 to 9.4 s in six runs, so a proposal now has 15 s instead of 10. Giving up sooner on a refused pre-vote did not
shorten that: 9.3 and 9.4 s after, against 7.1 to 8.9 s before.

## Founding again

The first formation, the loss of most voters' disks, and the operator's `MESH RESTOREVOTERS` are one operation: start a
later group with the cells at hand, and have it adopt the newest map that any of them has. Map versions jump to the next
multiple of 2^32, so they beat whatever the lost majority made. It runs without an operator only when every voter
answers and most answer from new disks, since then the old majority provably cannot meet.

## Storage

The vote, the log and the snapshot are one checksummed file that each write replaces. Map changes are rare, and a
snapshot every 128 entries keeps the log short. A second RocksDB would have cost more idle memory than all the rest.

## Many changes at once

With 16 splits sent side by side among 280 cells on one busy disk, none ended within a minute. Each proposal saved the other disks' counts by itself, with two syncs, behind
all the others. So each outlasted its 2 s at the leader, was sent again, and lengthened the queue. Now all changes that wait for the file share one write.
