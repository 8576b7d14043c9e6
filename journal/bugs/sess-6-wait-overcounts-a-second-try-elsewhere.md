# sess-6: `WAIT` counts a copy too many after a second try at another home

Found by testing sessions. It is the rest of clients-5.

**How it showed.** A forwarded `SREM` ran at one depot and lost its answer. Its second try ran at another, and gave 0. `WAIT 2` gave 2, though only one other cell had the removal.

**Cause.** A write that changed nothing stood only for the writes of the home that answered it.

**Fix.** It also stands for what the replica that ran it has there of every cell at which this one has given up a write. That holds for the cell's own replica too. After a restart, every cell that it had
[lately sent writes to](tcore-1-a-restart-forgets-unanswered-writes.md) counts as such a one.

**Tests.** `confirming::wait_follows_a_write_whose_second_try_ran_at_another_home` and `…_ran_at_the_cell_itself_or_after_its_restart` in the `sessions` tests. The first one's first form let the first home come back, and passed without the fix.

**Cost.** After such a write, `WAIT` also waits for what those cells wrote for other clients.

**Across restarts.** At first a restart forgot a write that was given up over a minute or two before. Those cells and ranges are now kept on the disk for good, in one note for each cell.
`confirming::wait_follows_a_write_whose_second_try_comes_after_minutes_and_a_restart` shows that.
