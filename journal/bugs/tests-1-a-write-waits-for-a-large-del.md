# tests-1: the write after a large `DEL` gets `BEHIND`

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `growth::a_key_can_be_deleted_however_many_counters_it_has` failed now and then on a busy machine. Four copies on one core failed four times of four.

**Cause.** The deletion used up the reserve that clients have while the disk is behind. So every write at that cell waited for its write-back, which could outlast the deadline.

**Fix.** After a large deletion clients get their reserve anew. Only a second large deletion waits.

**Test.** `room::only_another_large_deletion_waits_until_the_store_has_a_large_deletion`. The first test is unchanged. Four copies on one core get no `BEHIND` now, but their ships then need over the test's 60 s to merge. Two copies on one core pass.

**Cost.** One more reserve of memory after such a deletion.
