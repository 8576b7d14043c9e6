# After a restore the keeper deleted keys that the lost disk had made permanent

**Found** by testing the tools.

**How it showed.** A dark ship ran `PERSIST` and packed a courier file. It was then restored from a backup, and linked. When the file came three minutes later, the keys were gone.

**Cause.** Keys were kept for a lost disk only if the map had announced a new one, or at a restored home itself. A restored replica just answered the roll call.

**Fix.** The map already notes a restore, as the end of a term for stock. That now counts as a loss at every home of the range, and a restored cell answers no roll call until the map has it.
At first the wait ended with the cell's hold, since the map notes a release like a restore. So each ended term of a cell that was ever restored now counts.

**Tests.** The mesh's `made_apart::the_keys_of_a_restored_replica_wait_for_what_its_lost_disk_had` and `expiry::the_wait_for_a_restored_replicas_lost_disk_outlasts_its_hold`.

**Cost.** The keys that a range has when one of its replicas is restored stay stored for up to the horizon after they expire. So do those that it has when such a cell leaves it.
