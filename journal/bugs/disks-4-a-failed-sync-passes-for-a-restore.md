# disks-4: one failed sync at a start passed for a restored disk

**Fixed. Found by** `make failed-calls`.

**Showed as** a false entry in `lost_disks`, with all that a real restore costs until `MESH ACCEPTLOSS`.

**Cause.** If the sync of `data/place` failed, the folder's number was taken to be 0, which is not the one that it had.

**Fix.** The number does not depend on that sync.

**Test.** `failed_calls::a_failed_sync_in_a_start_is_not_taken_for_a_restored_disk`.
