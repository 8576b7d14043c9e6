# open-checks-2: a test writes to a retired ship a moment too soon

**The test is mended.** It failed in 2 of 14 runs on a crowded machine.

**Cause, by the cell's log.** A ship stops taking writes while it proves to `MESH RETIRE` that it has none unsent, and takes them again once it has heard that it is retired.
`operations::a_retired_cell_is_shut_out_…` wrote as soon as the ship had logged its refused link, which comes just before that.

**Fix.** The test waits until the write is taken. What it asserts of the courier's file is as it was. Nobody else has read that change yet.
