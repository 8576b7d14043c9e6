# xdisks-4: a released range leaves its remnants behind

**Found by** testing disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship edited a document, whose text was then damaged. Its range was released before it linked again. The depot had the text, but never got the edit. The range was listed in `lost_writes`.
The edit arrived after `MESH HOLD`. A move loses it in the same way.

**Cause.** `forget_damage_elsewhere` clears the damage of a range that is leaving, and nobody refills such a range. So the payload never came, and the remnant was never merged. The hand-over did not look at remnants.

**Fix.** A damaged value [stays as a version without its payload](../damage.md#a-lost-payload-is-a-version), and is handed over with its edits like any other.
Refilling a leaving range first was rejected: it adds a wait to every move of a damaged cell, which has no end if no cell has the payload.

**Tests.** `damaged_files::a_released_range_hands_over_the_edits_of_a_damaged_value`, and the mesh's `lost_values::a_leaver_`.
