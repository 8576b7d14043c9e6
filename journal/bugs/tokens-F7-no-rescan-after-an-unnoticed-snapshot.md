# tokens-F7 and X41: a consumer may not be told of a snapshot that nothing gives away

**Found by** the list of promises.

**How it showed.** A consumer read a write at one home, which then went back to a snapshot that no peer could notice. Its next call went to another home, and it kept the lost value for good.
Reading the code showed a second way, with one cell: the write was on the last page, which is taken back after a restart.

**Cause.** Only a cursor that names the lost write gives the snapshot away. Both ways lowered the cursor before the writer had looked at it.

**Fix.** A cursor keeps the writes that it goes back before, until they come again (`changes/awaited.rs`). Their own cell asks for a rescan at once if it lacks them. Any other replica
does so once it has lacked them for 30 s, in which their cell was not known to be dark or merging. A rescan at every cut would come with most changes of replica in plain use.

**Tests.** In the session's `changes`: `a_key_that_only_a_lost_write_had_put_on_the_last_page_is_listed_or_rescanned`, `a_consumer_that_goes_on_at_another_home_is_told_of_a_lost_write` and `a_consumer_that_stays_at_another_home_is_told_of_a_lost_write_once` fail without the fix.
`a_consumer_that_changes_cells_needs_no_rescan_for_writes_that_are_only_late_or_dark` shows the other side.

**Cost.** One byte of a cursor, and more while writes are awaited. A consumer that goes from a dark ship to another ship gets one rescan, since field cells do not know who is dark.

**The second fix.** A consumer reads a listed key after its page, and so may get a later write that no cursor names. The cursor now names the replica that gave each page with keys, and its run
(`changes/unconfirmed.rs`). The next call asks that replica, from whichever cell. In the same run it still has all that it showed, so the cursor awaits what it has. In another run the page comes again.
A replica that does not answer is asked once more after 30 s, and then its pages come again from the start of the next lap. A consumer that takes turns between two cells which cannot reach each other is back before then, and gets nothing twice.

Writing the test showed a case with one cell: the write was read after an earlier page of a long listing, and a restart brings back only the last.

`a_consumer_is_told_of_a_lost_write_that_it_read_after_its_last_page`, `a_lost_write_that_was_read_after_an_earlier_page_of_a_listing_is_given_up` and `the_last_page_comes_again_once_if_its_replica_stays_out_of_reach`
fail without it. It costs one more request after each page with keys, which crosses a link if the cell does not hold them.

It asks only the replica that gave the page. A cell that turns to another home between a page and its reads, for a move or a failure, may show that home's writes, which nothing then awaits.

**Tried, and undone.** The last page came again at every change of cell, as it does after a restart. That test then passed. But a consumer that took turns between two homes
never got past its first page: it had 5 of 50 keys after 100 calls. Only the first cell can say whether it has restarted since. `a_consumer_that_takes_turns_between_two_homes_gets_each_key_once_whether_or_not_they_reach_each_other` holds that.
