# feed-1: a consumer that gave up a page kept removed keys

**Fixed. Found by** the simulator, in about one fresh seed in 2,000.

**Showed as** a copy with a key that the store had not, in ten seeds of [seeds-6](seeds-6-fresh-seeds-that-fail.md) and of 0.6.0.

**Causes.** A cursor that had been told nothing of a range got no rescan there, for forgotten removals or for a lost disk. But its consumer may have kept reads of a page that it gave up, as after a crash.
The manual had come to forbid that. And a call with `BLOCK` looked once a minute, though its patience with a lost write ends after 30 s.

**Fix.** A new cursor gets those rescans too, and the manual's rule is gone. They come once, at the end of the lap: with one on every page, the manual's own consumer would read all its keys for each page.
The reply marks such a rescan as a precaution, so that `export --since` still fails for a real one. A waiting call looks again when its patience ends.
A retired cell that has not heard of that gives a cursor that knows of it an empty page first, so that a page given up there is taken back too (seed 1000000135).

**Tests.** `changes::a_consumer_that_gave_up_its_first_page_…` in `sessions`, and two scripts in `shrunk.txt`. The simulator's consumer is unchanged.

**Left open.** In seed 1577000901 a consumer keeps a read of a page that it gave up, and that write then goes with a snapshot that nothing gives away. Its cursor never heard of that page.
Only a rescan after every restart of every replica would mend that, and it was not tried. `changes::a_read_of_a_page_that_was_given_up_…` is expected to fail.
In seed 1577001350 the consumer is only slow: after a lost disk every page has a rescan, and it reads all its keys for each.
