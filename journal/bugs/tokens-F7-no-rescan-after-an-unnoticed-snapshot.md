# tokens-F7 and X41: a consumer may not be told of a snapshot that nothing gives away

**Found by** the list of promises.

**How it showed.** A consumer read a write at one home, which then went back to a snapshot that no peer could notice. Its next call went to another home, and it kept the lost value for good.
Reading the code showed a second way, with one cell: the write was on the last page, which is taken back after a restart.

**Cause.** Only a cursor that names the lost write gives the snapshot away. Both ways lowered the cursor before the writer had looked at it.

**Fix.** A cursor keeps the writes that it goes back before, until they come again (`changes/awaited.rs`). Their own cell asks for a rescan at once if it lacks them. Any other replica
does so once it has lacked them for 30 s, in which their cell was not known to be dark or merging. A rescan at every cut would come with most changes of replica in plain use.

**Tests.** In the session's `changes`: `so_is_one_that_only_the_lost_write_had_put_on_the_last_page`, `so_is_one_whose_consumer_goes_on_at_another_home` and `so_it_is_once_if_the_consumer_stays_there` fail without the fix.
`a_consumer_that_changes_cells_needs_no_rescan_for_writes_that_are_only_late_or_dark` shows the other side.

**Cost.** One byte of a cursor, and more while writes are awaited. A consumer that goes from a dark ship to another ship gets one rescan, since field cells do not know who is dark.

**Still open.** A consumer reads a listed key after its page, and so may get a later write that no cursor names. If a snapshot takes that write, and the next call goes to another cell, nothing tells of it.
`so_it_is_if_the_consumer_read_a_write_that_was_newer_than_its_last_page` is expected to fail.

**Tried, and undone.** The last page came again at every change of cell, as it does after a restart. That test then passed. But a consumer that took turns between two homes
never got past its first page: it had 5 of 50 keys after 100 calls. Only the first cell can say whether it has restarted since.
