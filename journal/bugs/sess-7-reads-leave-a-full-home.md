# sess-7: after one `MISCONF` a ship refuses reads that only the full home can answer

Found by testing sessions. The fix of disk-6 caused it.

**How it showed.** Two depots were cut off from each other, and the one that alone had a write filled its disk. After one `MISCONF`, every `GET` of that key at the ship got `BEHIND`.

**Cause.** A home that takes no writes was no candidate at all, so the check could not choose the only one that had the debt.

**Fix.** It stays a candidate, and ranks behind every other that has as much. The first `MISCONF` still tries another home at once. The check goes back if that one is behind.

**Test.** `detours::a_full_home_that_alone_has_a_write_goes_on_answering_reads` in the `sessions` tests.

**Cost.** While only the full home has what clients were shown, writes to its ranges get `MISCONF`. Reads wait for two rounds of probes, once.
