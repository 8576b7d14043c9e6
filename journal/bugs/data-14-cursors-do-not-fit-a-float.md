# data-14: a client that keeps cursors in a float misses keys

From the list of known bugs.

**How it showed.** With node-redis 4, `SCAN` missed keys and `SSCAN` never ended.

**Cause.** A cursor of `SCAN` was a position of 64 bits, and that of a collection a hash of 63. A float keeps 53.

**Fix.** Both have 53 bits. A cursor of `SCAN` counts positions in steps of 2,048, and a page goes on to the end of its step, also across the border of a range.

**Test.** `cursors::scans_give_every_name_once` in the `sessions` tests.

**Cost.** One more seek for each page. A cursor from an earlier release starts its scan again.
