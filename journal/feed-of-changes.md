# The cursor of the feed is knowledge

**Problem.** A dashboard that reconnects had to scan everything. A feed needs a cursor that survives restarts, splits and moves,
and works at any cell.

| cursor | why not |
| --- | --- |
| A place in one cell's log, as CouchDB's sequence is | It means nothing at another home. After a move the consumer starts over. |
| A time | A ship's writes arrive days after their time, behind the cursor. |
| **The knowledge that the consumer was told** | Chosen. The journals already list what lies beyond any knowledge. It is long: a vector for each range. |

Only the last was built. Four things were not obvious.

- **Pages shatter a cursor.** Each page of a busy range sees a newer vector, so 2,000 pages would leave 2,000 vectors. Later
  pages of a range now claim no more than its first did. What they list beyond that comes again on the next lap.
- **A replica that is behind must lower the cursor.** The consumer reads a listed key at that replica, and may so overwrite a newer
  value that it was told of elsewhere. Refusing would block for good after a lost disk. So the cursor is cut to what the replica has.
- **The store lags the log by up to 2 s.** Writing it back for each call would stall a client's thread at every home. History covers
  the gap, and a write-back happens only if history does not reach or overfills the page.
- **A wrong guess:** the first test, with 900 keys, got `rescan` after one move. A new home was sent only 16 past removals and one
  for each 16 units. Raising that to 2,048 cured it, and broke an older promise with a test of its own: a new cell is sent only
  live data (it took over 1,000 bytes for one live key). So the budget stays, and the test's consumer now obeys `rescan`.

## A cursor never runs ahead of the reads

A cursor vouches for names. The values come from later reads, which may show less than it says, or more.

| the consumer | what went wrong | what a call now does |
| --- | --- | --- |
| reads all its keys for a rescan of one range | It read an old value in a range that the page had not walked, so the cursor was not lowered there. | A page with a rescan asks every range of the pattern what it has, and lowers the cursor. A range that does not answer gets a rescan later. |
| stores some reads, and goes on from its old cursor | The next replica saw no cause for the rescan, and the old value stayed. | While the presented cursor is ahead of a replica, a page with a new rescan or with keys that come again is held back. The consumer first gets an empty page, whose cursor owes it those at any cell. |
| reads a write that is newer than its page | [tokens-F7](bugs/tokens-F7-no-rescan-after-an-unnoticed-snapshot.md) | The next call asks that replica what it has. |

| other ways to the second row | why not |
| --- | --- |
| Only a rule in the manual | The manual's own sample, the fault suite and the check of the promises all broke it. The rule is stated too. |
| The cell remembers the cursors that it answered with a rescan | Pages are mostly given up because the cell restarted, or the consumer moved. |
| Announce every rescan one page early | It is simpler, and needs no rule at all. But a consumer that stops at the first empty page would miss each rescan until its next call, with no fault at all. |
| A page that carries its values | The deeper cure, and worth having as a feature. The form with names is promised, so it would delete nothing. |

So one case needs the manual's rule: the cell loses a home between a rescan's page and its reads, the client connects again unnoticed, stores older values, and then gives the page up.

**Tests.** In the session's `changes`, `a_key_that_is_read_for_another_ranges_rescan_ends_right`, the two that follow it and `a_page_that_comes_again_at_a_replica_that_lags_is_owed_by_the_cursor_before_it`
fail on 0.5.1. The simulator's consumers now store each read as it comes, give up one page in five, and with even seeds read everything for a rescan.

**Cost.** A small request for each range on a page with a rescan. One more rescan for the ranges that were then out of reach.

## Open: two consumers ended with other values for four keys

`cellmesh faults --seed 6348` broke `FollowersEndEqual` once, in round 2, at commit `ed74d7e`. The consumers at a core cell and at a
field cell kept the same four values for 60 s. The cause is not known, nor whether it lies in the cells or in the suite.

| key of `{site-0}` | both consumers | all replicas, 0.2 to 0.5 s after the load ended |
| --- | --- | --- |
| a set | 0 to 23 | the same without 1 |
| three strings | 5, 11, 14 | 6, 12, 12 |

Three strings and a set look like one turn of one session, an `MSET` and one command. Values are handed out in order, so 12 after 14, or 5
after 6, means a write that was held up. The set is number 5,339 of 5,538 keys, so it was probably made in the last seconds of load.
The tag had been split at the start of the round, and all four keys lie in the lower part. Chance would do that one time in eight.

**Two suspects.**

1. *The feed missed a late turn, or both consumers were stuck by then.* This explains the values with the fewest coincidences. The suite's
   consumer has no timeout, logs no error and ignores `unreached`, so a stuck one looks like one that missed a change.
2. *The store changed after the suite read it, and the consumers were right.* The suite reads each key's replicas once, and then compares
   the consumers with that reading for 60 s. Yet its own model lets an uncertain write take effect at any later time. That hole is there
   whether or not it caused this failure. Against it: a replica starts no request 2.6 s after it arrived, and the last cut ended 2.5 s
   before the reading.

**Unlikely, from the logs and the code.**

- *A write lost with the old disk.* The disk was put back 0.9 s into a round of 21 s, long before the set was made.
- *A connection that broke between a page and its reads.* The consumer keeps its old cursor until every read has succeeded. Both would also
  have had to miss the same keys.
- *The journals' changes in `14ace38` and `f141f95`.* The second needs over 64 rows of one key. The first keeps leaves for one snapshot
  only, and reading it showed no fault. An overwrite and a removal are also found through different journals.

**It did not come back.** Consumers ended equal in 42 short rounds of the suite with cuts, splits, kills and couriers. They also did in 403 rounds of
a script that split that tag at the same place, then cut a field cell off, split or moved, and ended with such a turn. The three runs of the suite
shared eight cores with the script, and each ended on another failure: two on `HeldKeysAreServed`, one on an old disk that did not catch up in 60 s.

**Next.** When a consumer differs, the suite now reads the replicas again, and prints the consumer's last page and error. Its consumer also does both things that the
section above closes, which makes a third suspect. One more failure would then tell the suspects apart.
