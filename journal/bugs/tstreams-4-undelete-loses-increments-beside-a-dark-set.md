# Undelete lost increments beside a dark assignment

**Found by** a model tester, on real cells.

**How it showed.** A dark ship set a number to 100 while a depot added 5. After `DEL` and undelete it ended as 100, and not 105. Fields and scores did the same.

**Cause.** The increments came back as a part of the assignment, which the ship's then beat.

**Fix.** They come back as a run with an [estate](../undelete.md) (`number/estates.rs`). Letting every unseen cut count was rejected: a sweep of the erased key at another home would then take the increments away again. Only the cuts that a standing assignment had seen count.

That showed two faults in how a restored life gives way. A dark `SET` did not take it off, and a dark `SET … EX` made the increments under it endless. It also came back into force once the life that had overruled it was deleted, so that verdict is stored now.

**Cost.** Until the next round, a restored number takes some 30 bytes for each of its writers.

**Tests.** `revival::an_increment_that_a_dark_assignment_had_not_seen_still_counts`, `revival::strings_and_counters` and `random_revivals` in `types`.
