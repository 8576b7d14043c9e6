# check-10: a connection whose write is in a failing sync is closed with no reply

**Fixed. Found by** the check of the promises, as a violation of P21 with `--seed 61415`. 0.5.0 has it too.

**How it showed.** A disk failed under load, and one client's connection was closed in place of an error. Its write ended up applied once at every replica.

**Cause.** The reply is already built when its sync fails, and whether the write was saved is then unknown. `release_synced` said so by closing the connection, and a stock client then sends the write again.

**Fix.** Errors stand in for the replies that needed that sync, as they do on a stalled disk: `UNCERTAIN` for a write, and `MISCONF` for a reply that would show one. The connection stays open.
A cell that must start again, for want of files or after damage, first lets its threads send those errors.

**Tests.** `failing_disks::a_write_whose_sync_fails_gets_a_reply_even_if_the_cell_then_starts_again` and `pipelines_in_a_failing_sync_show_only_saved_writes_and_keep_their_connections` fail without the fix.

**Cost.** Such a start waits for the threads' present turns, and at most 1 s. Like a crash, it still cuts a pipeline whose rest has not been read, or that waits for another cell.
