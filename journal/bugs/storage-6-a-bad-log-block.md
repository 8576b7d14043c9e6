# storage-6 and X16: one bad log block loses every later write

**Found by** the list of known bugs of 0.3.0.

**How it showed.** One bit in a block 89 s old lost 89 of 90 writes.

**Cause.** A cell that never went quiet flushed only at 192 MiB of log, and a replay deleted all after a bad block.

**Fix.** Each block is written twice, with one sync. The store is flushed within 10 s of a write. A damaged log is set aside.

In 0.4.0 each block repeated the one before it, if that had at most 32 KiB. That left out large blocks, and the last one.

**Test.** `faults::a_bad_block_costs_nothing_even_if_it_is_large_or_the_last_before_power_fails` fails without the fix. The tests of what a lost block costs now damage both copies.

**Cost.** Twice the bytes of log, so trims come twice as often, and it may reach 1.6 GiB before writes wait. A busy cell flushes every 10 s. In three rounds of `redis-benchmark` on a busy machine no rate changed by more than its noise, and
the median wait for a `SET` of 20 KB rose from 1.8 to 2.6 ms.

**Still open: damage to both copies.** The sound entries after them are given up, and the cell is listed as damaged. `faults::damage_to_both_copies_of_a_block_costs_no_later_write` is expected to fail.

Those entries cannot be replayed as they are. Each has the state of its items after the change, and raises the cell's knowledge past the lost writes. If any of those had been sent, other
replicas would take them for removed. Writing them again as new writes would count an increment twice if it had been sent. They are safe only at positions that the lost block did not
touch, and a list of those is one more copy, which damage can take as well.
