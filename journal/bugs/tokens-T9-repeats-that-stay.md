# tokens-T9: a repeat stays in a large transaction, or once its first run is folded

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** 3,000 increments of one hash in one transaction ended at 2 each. With a short horizon, 1000 and a repeated 40 gave 1080 in half of
all restores, as history-1 also showed.

**Cause.** A summary over 64 KiB left out its additions. And the fixed order could choose to void the run that was already folded, which does nothing.

**Fix.** A summary is never cut. A write whose summaries at one position pass 1 MiB is undone and refused.

A cell that has a twin whose run is gone, and has yet to get this write, knows that the fold had not seen this write. So it voids this one, whatever
the order. The restored cell itself may show both until that void reaches it. Not folding runs with live receipts was rejected, since it would make
the horizon at least 7 days.

**Tests.** `once::a_large_transaction_counts_once_or_is_refused_whole` in `sessions`, and `repeats::a_repeat_of_a_folded_increment_is_void` in
`types`. Both fail without the fix.

**Cost.** A token's transaction with over about 25,000 increments of one key now gets an error.
