# guards-15: a write to a held key gets `BEHIND` on a busy machine

**Found by** the fault suite: `--only removal --seed 58003` on an overloaded machine broke `HeldKeysAreServed`.

**How it showed.** Small writes at a field cell waited 2.9 s and got `BEHIND … too far behind with earlier writes`. Two runs on two crowded processors each, with the log's counts printed at each wait, showed it again.

**Cause.** There were two.

- One write of 4 MB, by its size one to all 16,000 members of a large collection, used up the 128 KiB that clients may write while the store is behind. All other writes then waited for its write-back, which took seconds. One that stood behind a read that
  had waited for a link had only 0.3 s left for that.
- A write to a key that was read ahead first merges it. That merge waited as a backlog's do, although clients had their reserve.

**Fix.** One headroom for all writers, in `replica/src/log/headroom.rs`. While the disk is behind, a write runs if what its writer has had since then, and eight times its own size, are still free.
A writer is a connection at any cell, and its transactions and tokens count too. One large write takes no headroom, and only another large one waits for it. The merge before a write counts as that client's.

| tried before | fault |
| --- | --- |
| A reserve, renewed once when a write was about to be refused | One bulk writer used up both. |
| A third reserve for connections that had written little | Transactions, tokens and forwarded writes were not counted, and a writer with a new connection for each write took it all. |
| All of the headroom at once | Bulk writers used it up in a moment, and were refused after a stall of 2.6 s, where the reserves had carried them through nearly 5 s. So half of it comes free over 4 s. |
| Letting small writes in while the log itself is behind | It turned `BEHIND` into `UNCERTAIN` at a stalled disk. |

**Tests.** In `held_behind_links`: `a_small_held_write_is_taken_though_a_bulk_writer_is_refused`, `a_bulk_writer_of_any_kind_leaves_room_for_a_small_write_of_any_kind`,
`only_another_large_write_waits_until_the_store_has_a_large_one` and `a_write_to_a_key_that_was_read_ahead_does_not_wait_as_merges_do`.

**Cost.** Half of what may be unwritten, as memory. What the store lacks stays there, so a cell whose store takes nothing must still refuse small writes in the end.

**Still open.** A store that stalls for seconds refuses a bulk writer's held writes (P9, P123). `a_bulk_writer_is_only_slowed_by_a_store_that_stalls_for_five_times_its_wait` is expected to fail.
