# A hidden type made each write and `TTL` scan the whole key

**Found by** a model tester, on real cells. No release had it.

**How it showed.** A dark ship made a set with a deadline under the name of a depot's hash of 300,000 fields. 200 `HSET`s then took 48 s, where 0.6.0 took 0.02 s.

**Cause.** The fix of [wcore-5](wcore-5-a-hidden-deadline-shows.md) searched the type that shows without the memo of earlier searches. To find that type, it also stepped over every deleted counter.

**Fix.** There is one search, whose memo names the type that it covered. Which types show is read from the key's counts, as commands do.

**Test.** `searches::a_hidden_or_deleted_type_makes_only_one_write_scan_the_key` in `types`.
