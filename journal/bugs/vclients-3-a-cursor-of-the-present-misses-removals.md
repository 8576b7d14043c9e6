# vclients-3: a cursor that began with `$` misses removals, and gets no rescan

**Found by** testing clients.

**How it showed.** A cache at a dark ship took `$`. Of 60,000 removals the feed then listed 11,000, and asked for no rescan.

**Cause.** A consumer that was told nothing of a range was taken to have no keys there. That holds for `0`, but not for `$` on a range that is empty or out of reach.

**Fix.** `$` marks the whole ring as a place where the consumer may have keys.

**Test.** `changes::a_cursor_that_began_with_the_present_where_it_was_told_nothing_is_to_rescan_forgotten_removals` in `sessions` fails without the fix.

**Cost.** Such a consumer gets a rescan for a range that was out of reach, if its replica has forgotten any removal.
