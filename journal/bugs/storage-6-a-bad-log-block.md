# storage-6: one bad log block loses every later write

**Found by** the list of known bugs of 0.3.0.

**How it showed.** One bit in a block 89 s old lost 89 of 90 writes.

**Cause.** A cell that never went quiet flushed only at 192 MiB of log, and a replay deleted all after a bad block.

**Fix.** Each block repeats the one before it if that has at most 32 KiB. The store is flushed within 10 s of a write. A damaged log is set aside.

**Test.** `faults::a_bad_block_costs_nothing_once_the_next_has_repeated_it`. `a_flipped_bit_in_the_log_is_never_taken_for_its_end` now runs without repeats, which is the case that it is about.

**Cost.** Small commits are written twice, mostly into padding. A busy cell flushes every 10 s.
