# wcore-2: a sweep of many removals was cut inside small keys

**Found by** testing the core. It needed only a link that dropped.

**How it showed.** A depot deleted 8,000 expired strings while a ship was dark. In 3 of 7 drops during its return, the ship was left showing one of them again, with `TTL` -1.
Others left half of one `HDEL`, or both members of a transaction that had swapped one for the other.

**Cause.** Only a chunk's scan of live rows kept small keys whole. Its removals had ended it before that, at any unit's border: where they filled its room, and where a journal's leaf or floor ended.
So could its last block, its bound on compared items, the receiver's search for forgotten removals, and a courier's chunks and frames.

**Fix.** Such an end goes back to the key's start. If the chunk begins there, it goes on through about 32 KiB of the key's changes. The scans pass their bounds by a little to end a key.

**Tests.** In the links' `order`: `a_sweep_of_many_removals_cuts_no_small_key`, `a_sweep_that_must_compare_items_cuts_no_small_key` and `a_sweep_that_compares_blocks_cuts_no_small_key`. The courier's `no_frame_of_a_file_ends_inside_a_small_key`.

**Cost.** A batch can pass its size by 32 KiB, and a large key takes one more chunk. The sender makes the cuts, so one of 0.5.0 still cuts small keys. A key that hundreds of members have left counts as large.
