# feed-1: a consumer that gave up a page kept removed keys

**Fixed but for one case. Found by** the simulator, in about one fresh seed in 2,000.

**Showed as** a copy with a key that the store had not, in ten seeds of [seeds-6](seeds-6-fresh-seeds-that-fail.md) and of 0.6.0.

**Causes.** A cursor that had been told nothing of a range got no rescan there, for forgotten removals or for a lost disk. But its consumer may have kept reads of a page that it gave up, as after a crash.
The manual had come to forbid that. And a call with `BLOCK` looked once a minute, though its patience with a lost write ends after 30 s.

**Fix.** A new cursor gets those rescans too, and the manual's rule is gone. They come once, at the end of the lap: with one on every page, the manual's own consumer would read all its keys for each page.
The reply marks such a rescan as a precaution, so that `export --since` still fails for a real one. A waiting call looks again when its patience ends.
A retired cell that has not heard of that gives a cursor that knows of it an empty page first, so that a page given up there is taken back too (seed 1000000135).

**Tests.** `changes::a_consumer_that_gave_up_its_first_page_…` in `sessions`, and two scripts in `shrunk.txt`. The simulator's consumer is unchanged.

**Slow consumers.** In seeds 1577001350 and 1623000034 every page of a lap had a rescan, after a lost disk or for forgotten removals. The consumer read all its keys for each, and did not reach the end in time.
Now the cursor collects every rescan, and the lap's last page has them all. Test: `changes::a_lost_disk_or_forgotten_removals_cost_one_rescan_…`.

**A page given up at a ship.** In seed 1900000356 a consumer gave up the only page that it had from a field cell, whose disk was then lost. Its cursor said that it had never been in the field, so it got no rescan.
Now every cursor gets those ranges again, with a rescan that is marked as a precaution. `changes::a_ships_new_disk_costs_a_consumer_at_the_core_…` in `cells` had demanded none, and now demands exactly one. The seed's script is in `shrunk.txt`.

## Left open

A consumer keeps a read of a page that it gave up, and that write then goes with a snapshot that nothing gives away. Take a cell that reaches no other, and a consumer with the cursor C:

1. The cell loses power, and starts again.
2. A snapshot is taken at that same moment. A key is made, a call with C lists it, and the consumer stores its value and gives the page up. The cell starts again on the snapshot.

Every disk is then the same in both, and so is the next call, with C. The second needs a rescan, since no cell knows the key's name any more.

**No fix keeps both of the interface's promises for this command.** It says that a call gives "the keys that changed or were removed since that cursor", so the second history's first call must list the key.
It says that a rescan "happens only past a stated budget", so the first history must get none. Each way out breaks one of them:

| way | what it breaks |
| --- | --- |
| A rescan after every restart, also as a precaution, or only where no peer vouches for the disk | The second. A lone cell's restart is always such a one. |
| An empty page first, whose cursor names the write or asks for a rescan after a restart | The first. If the cursor that a call returns could list the next change, it would be C again. |
| Listing all keys again after a restart | Neither, but it cannot name a key that the lost write made. |

A cursor could carry its replica's place in the log, and so give away a snapshot that is older than itself. That would leave the two histories above, and was not built.

A consumer that keeps a page's reads only with its cursor, as the manual's does, is not affected. `changes::a_read_of_a_page_that_was_given_up_…` is expected to fail, and so is seed 1900002071.

**A second model's verdict.** The histories hold, but they rule out only a fix that costs nothing. A precautionary rescan after each restart of a range's replica would mend the copy, and rescans already go beyond the budget for a ship's lost disk. So this is an open bug, whose fix costs every consumer a rescan for each restart.

**A third look.** Seed 1900002071 shrinks to just the second history: one lone cell, a snapshot, a write, and a start on that snapshot. The precaution was not built. It would break the interface's promise about rescans
at every restart of every replica, for consumers that this bug cannot touch, and 0.6.0's `export --since` would fail after each. A peer's word for the disk does not spare it: the lost run may have ended before any peer heard of it.

**A second model's verdict on the third look.** The histories hold: nothing that is left names the lost key, so only a rescan mends the copy, and the first history would get one too. Leaving the precaution out is a choice between two promises, and it keeps a wrong copy for a few consumers to spare all of them a rescan. So the bug is open, with a known fix.

## The page says `restarted`

The choice between the two promises is now the consumer's. A cursor keeps a hash of the run in which each replica last answered, and the last page of a lap has `restarted` if one differs or is new. `rescan` is as it was,
so `export --since` does not fail. It costs up to 10 bytes of cursor for each replica. The marked test is replaced by `changes::a_consumer_that_gave_up_a_page_is_told_of_a_restart_…`.

A consumer that ignores the field is as before. So is one whose given-up page came from a replica that never answers it again, or that gave up a page of its first lap and kept those keys.
