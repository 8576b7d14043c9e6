# `backlog_bytes` left out the removals that the journal had forgotten

**Found** in the list of promises, as X49.

**Cause.** The estimate sampled the journal of removals, and took no notice of its floor. A peer below that finds the rest by comparing what both hold.

**Fix.** Below the floor it adds 1.25 B for each unit that is held. Comparing took 0.9 to 2 B when a tenth to a half of 30,000 keys had been removed. A count of the dropped removals would need a new stored field, and
the cost does not follow it.

**Test.** The links' `forgotten::the_size_of_a_backlog_counts_the_removals_that_are_forgotten`.

**Cost.** An estimate there reads up to 128 KiB more of each leaf. It is too high if only a few removals were forgotten.
