# A deadline made each write read the whole key

**Found** by testing values. It came with [the rule for deadlines](../the-rule-for-deadlines.md).

**How it showed.** Where a deadline covered only a score that had lost, each `ZADD` to 100,000 members took 32 ms. `EXPIRE` on a document with 2,000 edits
took 4 to 5 ms, against 0.2 ms in 0.3.0.

**Cause.** A write asks whether each deadline would take a winning value. Only a yes was remembered, and the deadline must stay, since the loser wins again
if the winner is removed. Each new life also read all the numbers of a document, whose edits lie in one unit.

**Fix.** `expiry/searches.rs` also remembers a no, until a unit changes so that one of those writes wins. A document of over 16 parts is read only for
its first life, like a set of over 16 members. The two commands now take 0.4 and 0.3 ms, averaged over 300 with the first scan.

**Tests.** `searches::a_deadline_of_a_losing_value_makes_only_one_write_scan_the_key` counts the units that are read. The other two in that file check
that the answers stay. No test guards the time of `EXPIRE` on a document.

**Cost.** Up to four unit names and one set of writes in memory for each collection. The first write after the key has left the cache scans it again.
