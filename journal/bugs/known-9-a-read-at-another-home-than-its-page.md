# A consumer keeps a lost write that it read at another home than its page

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** a ship gets a page of `MESH CHANGES` from one home, whose link then stalls or ends. The consumer's read goes to the other home, and shows a write that only that has.
That home goes back to a snapshot which nothing gives away, before the consumer's next call. The consumer keeps the lost value. With one call before the loss, it ends right.

**Cause.** The cursor [asks only the replica that gave the page](tokens-F7-no-rescan-after-an-unnoticed-snapshot.md) whether it has restarted.

**A fix** needs the cursor to name each replica that may have answered a read.

**Expected to fail:** `changes::a_consumer_gives_up_a_lost_write_that_it_read_at_another_home_than_its_page` in `sessions`.
