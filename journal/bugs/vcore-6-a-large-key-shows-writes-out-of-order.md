# vcore-6: a large key shows a later write without earlier ones

**Found by** testing the core.

**How it showed.** A depot's session wrote 2,000 fields of a hash, and then the field `done`. A ship that returned at 50 kB/s showed `done` with 132 of them, and still did after its link had dropped again.

**Is it a bug?** Yes, by [P8](../promise-list.md): no read shows a session's second write of a key without its first. The contract orders only a session's own writes at its own cell, which
holds. The contract frees the order of writes to different keys, and the parts of a `MULTI`, and says nothing of this. The check of P8 uses keys that are too small to meet it.

**Cause.** A large key is cut into frames, and those into pieces, in byte order of its members. Each piece is merged in place.

| option | fault |
| --- | --- |
| Send the members in the order of their writes. | A cell keeps only live versions. If `row1` was written again after `done`, no state with `done` and the first `row1` is left to send. |
| Make reads wait until the key is whole. | If the link drops, a dark cell refuses reads of a key that it holds, which breaks P9. So does a key whose rest was lost with a disk, for good. |
| Send and merge a key as one piece. | A key may be larger than memory, and a link that keeps dropping would never carry it. |
| Keep the pieces aside on disk, and show them all at once. | Chosen. It was thought to need a second state of the key in the store and the log, and does not. |

**Tried, and undone.** Neither a sweep, a window nor a merge cut a key any more. The expected failure then passed, and so did the other 200 tests of links. On real cells,
`growth::deleting_another_cells_counters_stays_within_memory_and_merges_exactly` failed: 60 s after a ship's return with 400,000 deleted counters, the depot gave a wrong sum and lacked a later write.
That test passes in 19 s without the change. The failure was not traced.

**Fix.** [A key shows only whole](../whole-keys.md).

**Tests.** `order::a_large_key_shows_no_write_without_the_earlier_ones` in `sync`, and `whole_keys::a_key_that_is_written_all_the_time_arrives_and_shows_its_writes_in_order`.
