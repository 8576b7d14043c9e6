# tokens-T4: repeats outlive a spared ship's `DEL`

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship's `DEL` had seen 20 of 40 orders. After all 40 were repeated, every cell showed 40.

**Cause.** Pairings were joined and named only their last twin. Only the cell that made a cut inside them could split them, from receipts that it
lacked.

**Fix.** A joined void keeps each of its steps, with that step's twins, in its payload. A read first tries the last twin and the first, and goes over
the steps only if they disagree. So no receipt is needed, and the order of arrival does not matter. A part has at most 1,024 steps. Splitting pairings
during the merge was rejected, since it would leave out fetched keys and holders.

**Tests.** `repeats::a_removal_that_comes_after_the_receipts_were_settled_ends_just_the_orders_that_it_saw` in `types`. It fails without the fix. The
older test of an outbox expected the wrong sum, 6007: its `SET` had seen 401 of the orders. It now expects 5606.

**Cost.** About 10 B for each repeat stay in the key until its next fold, where a whole outbox took 122 B. Voids that 0.3.0 joined stay as they were.
