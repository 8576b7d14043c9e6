# guard-2: `JSON.MGET` gives nil where a path passes the bound on work

**Found by** testing the guards.

**How it showed.** A document of 690 kB read as missing.

**Cause.** Every failure of one key became nil, and the fix of guards-3 made that bound easier to reach.

**Fix.** A path that is given up, or a reply that is too large, fails the command.

**Test.** `a_small_request_cannot_ask_for_endless_work` in the types.

**Cost.** None.
