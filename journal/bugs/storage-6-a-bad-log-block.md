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

Three ways to keep them were built. Each passes that test, and fails `faults::a_lost_block_that_was_handed_over_removes_nothing_elsewhere_and_brings_nothing_back`, which is history 2 below.

| replay of the later writes | what broke |
| --- | --- |
| as they are | The cell claims the lost write without having it. It never gets that back from the peer, and the two differ for good. |
| with knowledge of just the units that they touch | The same, when the lost write was to another item of that unit, such as an earlier edit of a document. |
| under new dots | A value that the peer had removed comes back at both. |

**Why no fix is possible in these formats.** Take a lost write W1, and a sound later write W2 that changes one item.

1. W1 was to another key, and neither write has left the cell.
2. W1 was to another item of W2's unit. The disk then stopped taking writes, and the cell handed both over, as it must. The peer removed W2's item and went dark, or the writes lie in a courier file.

The sound bytes on the disk are the same in both, whatever notes or marks the cell keeps, since a failed disk takes none. No cell in reach knows more. So the cell acts alike in both, and in the first it must pass W2 on.
Under W2's own dot, its knowledge of that unit covers W1 too, since a vector has no gaps and no border lies inside a unit. In the second history it then lacks W1 for good. Under a new dot, the peer's removal has not seen it, and
the removed value returns. Either turns a reported loss into a wrong answer.

Knowledge with gaps would do, and changes the store, links and courier files. The argument does not cover a write that replaces its whole key, if the lost block is known to have had no merges. Keeping just those was not built.
