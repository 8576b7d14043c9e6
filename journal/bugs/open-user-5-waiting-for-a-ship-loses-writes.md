# Waiting for a dark ship, as `undelete` advised, lost writes

**Found by** a model, as tester, on real cells.

**How it showed.** A tally of 100 was deleted while a dark ship added 5. After the ship's return it stayed at 5, or with the manual's next step became 100.

**Cause.** The ship's write made the key exist, and such a key was left.

**Fix.** A run that must wait [notes the missing keys](../an-undelete-that-waits.md), and the next merges the backup with them. Where that is not exact, it says so and fails.

**Test.** `revival::` tries each of its histories that way too. On real cells there is `transfer::undelete::a_run_that_waited_for_a_ship_merges_with_its_writes_and_one_that_came_too_late_fails`.

**Cost.** A refused run makes one small write for each missing key that has a dark holder.

**Still open.** A counter that was never noted, and that a round has folded since, is only listed as different.
