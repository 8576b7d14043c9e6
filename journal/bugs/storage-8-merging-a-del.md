# storage-8: merging a `DEL` loads all that survives it

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A depot with 256 MiB peaked at 1,950 MiB.

**Cause.** Every survivor of a key that a frame touches as a whole went into one log entry.

**Fix.** The merge is cut inside the key after about 1,000 survivors or 2 MiB. If the disk is behind it stops as `Busy`, and the next try goes on from there.

**Test.** `growth::merging_a_deletion_that_saw_little_of_a_large_key_stays_within_memory`.

**Cost.** The survivors are scanned twice, and a read during such a merge can see the deletion half done.
