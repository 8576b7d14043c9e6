# xdisks-2: damage to a collection's only member undoes the removal of its others

**Open.** No fix was built.

**Found by** the tester of disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship added a large field to a hash and removed the two others. One bit of the new field flipped. Once linked, both cells had the removed fields again. The range was listed in `lost_writes`.

**Cause.** `damaged_members` narrows a hole to members only if a sound member is left. Otherwise the hole is the key, and the cell forgets what it knew there, which is all that records a removal.
The remnant has that knowledge, but waits for a payload that no cell has.

**A fix to try.** Drop that condition. It would leave a key without members that stays one that is arriving. It would also keep the key's deadline, and the removal of a value of another type that the collection had replaced.
What readers and merges make of those has not been checked.

**Test.** `damaged_files::damage_to_the_only_member_undoes_no_removal_of_others` is expected to fail.
