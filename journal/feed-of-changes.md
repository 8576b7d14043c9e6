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
