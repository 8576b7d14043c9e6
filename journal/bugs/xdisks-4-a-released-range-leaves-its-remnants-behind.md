# xdisks-4: a released range leaves its remnants behind

**Open.** No fix was built.

**Found by** the tester of disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship edited a document, whose text was then damaged. Its range was released before it linked again. The depot had the text, but never got the edit. The range was listed in `lost_writes`.
The edit arrived after `MESH HOLD`. A move loses it in the same way.

**Cause.** `forget_damage_elsewhere` clears the damage of a range that is leaving, and nobody refills such a range. So the payload never comes, and the remnant is never merged. The hand-over does not look at remnants.

**A fix to try.** Refill a leaving range that has remnants before it is handed over. That adds a wait to every release, move and drain of a damaged cell, and the wait needs an end if no cell has the payload.

**Test.** `damaged_files::a_released_range_hands_over_the_edits_of_a_damaged_value` is expected to fail.
