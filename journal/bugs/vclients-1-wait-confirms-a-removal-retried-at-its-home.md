# vclients-1: `WAIT` confirms a removal whose first try was forwarded to the cell

Found by the tester of clients. It is the rest of [sess-6](sess-6-wait-overcounts-a-second-try-elsewhere.md).

**How it showed.** A ship forwarded `SREM` to a depot that was cut off from the other homes, and lost the answer. The client sent it again at that depot, which gave 0. `WAIT 2` gave 2 at once, and the loss of that one disk brought the member back.

**Cause.** A write that changed nothing stood for the writes of cells that this one had forwarded to, and not for those that it had run for others.

**Fix.** It stands for the cell's own writes there too, of any run. At first a second try with a token was left out (vclients-6). A second try at a third cell still stands for nothing, since no promise holds between cells.

**Test.** `confirming::wait_follows_a_write_whose_second_try_is_sent_to_the_home_that_ran_the_first` in the `sessions` tests.

**Cost.** A write that changes nothing reads its range's knowledge, which was not timed. After it, `WAIT` also waits for what the cell has written there for other cells.
