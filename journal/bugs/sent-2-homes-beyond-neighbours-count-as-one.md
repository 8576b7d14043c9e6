# sent-2: the homes beyond a neighbour count as one

**This is open.** At a cell that reaches the core only through neighbours, `WAIT 3 … CORE` gives 1 though three homes have the write. It is never too high.

**Cause.** A `WAIT` asks each home itself, and no request is forwarded by way of a neighbour. The neighbour answers from its own links, and syncs a range with one home. Word from further away says only that some home has the write.

**What a fix needs.** A neighbour would have to pass the question on to the homes and wait for them, where it now answers at once. The names of the homes must come back, since a count would outlive a lost disk.

**Test.** `sent::wait_core_counts_each_home_that_lies_beyond_a_neighbour` in `sessions` is expected to fail.
