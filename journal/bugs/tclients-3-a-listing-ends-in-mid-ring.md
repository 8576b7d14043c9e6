# tclients-3: `MESH CHANGES` says that no more follows, and lacks a change

**Found by** testing clients.

**How it showed.** A consumer paged until `more` was false. Its next listing had one of two changed keys.

**Cause.** A call that finds nothing up to the ring's end goes round again. If that second lap filled the page, the cursor stood in mid-ring though `more` was false, and the next listing began there.

**Fix.** Such a page leaves its cursor at the ring's start. Saying `more` instead was rejected: under steady writes, a listing with small pages would never end.

**Test.** `changes::each_listing_that_is_paged_to_its_end_has_all_that_changed_before_it` in `sessions` fails without the fix.

**Cost.** None.
