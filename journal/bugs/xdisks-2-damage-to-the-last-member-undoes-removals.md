# xdisks-2: damage to a collection's only member undoes the removal of its others

**Found by** testing disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship added a large field to a hash and removed the two others. One bit of the new field flipped. Once linked, both cells had the removed fields again. The range was listed in `lost_writes`.

**Cause.** `damaged_members` narrowed a hole to members only if a sound member was left. Otherwise the hole was the key, and the cell forgot what it knew there, which is all that records a removal.
The remnant had that knowledge, but waited for a payload that no cell had.

**Fix.** A damaged value [stays as a version without its payload](../damage.md#a-lost-payload-is-a-version), so no knowledge is forgotten.

**Test.** `damaged_files::damage_to_the_only_member_undoes_no_removal_of_others`.
