# An undeleted value outlived a dark ship's deadline

**Found by** a model tester, on real cells.

**How it showed.** `SET code new EX 25` at a dark ship turned back into the old value at its deadline, and an `EXPIRE` took nothing.

**Cause.** A deadline takes the writes that it saw, and the restored value was a new write.

**Fix.** [Heirs](../undelete.md). The first try missed `SET … EX` over a key with a deadline, which begins a new line, and a key that comes back twice.

**Test.** `revival::strings_and_counters` in `types`, and each other type's, with every deadline.
