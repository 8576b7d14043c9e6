# vclients-1: `WAIT` confirms a removal whose first try was forwarded to the cell

Found by testing clients. It is the rest of [sess-6](sess-6-wait-overcounts-a-second-try-elsewhere.md).

**How it showed.** A ship forwarded `SREM` to a depot that was cut off from the other homes, and lost the answer. The client sent it again at that depot, which gave 0. `WAIT 2` gave 2 at once, and the loss of that one disk brought the member back.

**Cause.** A write that changed nothing stood for the writes of cells that this one had forwarded to, and not for those that it had run for others.

**Fix.** It also stands for the last write that this run of the cell has made for another in its hash slot. At first a second try with a token was left out (vclients-6).
A second try at a third cell, or at the home after its restart, still stands for nothing. No promise holds between cells, and a try at the cell that gave `UNCERTAIN` is covered.

**A failed attempt.** At first it stood for all the cell's own writes in its range, of any run. A later trial found that one `DEL` of a missing key then made `WAIT` give 0 at a dark ship, though every write had its copies (vsync-1).

**Tests.** `confirming::wait_follows_a_write_whose_second_try_is_sent_to_the_home_that_ran_the_first` in the `sessions` tests, and the one after it.

**Cost.** 128 KiB at a cell that runs writes for others. A write that changes nothing, after such a one in its hash slot, waits for one sync.
