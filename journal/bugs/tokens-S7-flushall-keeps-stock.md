# tokens-S7: `FLUSHALL` says `OK` and keeps stock keys

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** It left a key that a ship shared, and one that only the core had.

**Cause.** The walk dropped the reply of each `DEL`.

**Fix.** The walk returns the keys that stay. Each then gets a `DEL` of its own, which gathers the core's share, and an error counts those that are
left.

**Tests.** `stock::flushall_deletes_the_stock_that_the_core_has_and_counts_the_keys_that_stay` in `cells`. It fails on 0.3.0.

**Cost.** `FLUSHALL` can now give an error after it has deleted the other keys, and says so.
