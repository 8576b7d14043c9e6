# After a restore the keeper deleted keys that the lost disk had made permanent

**Found** by the tester of the tools.

**How it showed.** A dark ship ran `PERSIST` and packed a courier file. It was then restored from a backup, and linked. When the file came three minutes later, the keys were gone.

**Cause.** Keys were kept for a lost disk only if the map had announced a new one, or at a restored home itself. A restored replica just answered the roll call.

**Fix.** The map already notes a restore, as the end of a term for stock. That now counts as a loss at every home of the range, and a restored cell answers no roll call until the map has it.

**Test.** The mesh's `made_apart::the_keys_of_a_restored_replica_wait_for_what_its_lost_disk_had`.

**Cost.** The keys that a range has when one of its replicas is restored stay stored for up to the horizon after they expire.
