# open-storage-8: a cell keeps memory for each range that it has read

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/storage`.

66,000 forwarded `GET`s to each of 60 ranges take a ship of 64 MiB from 11 to **131**, beside its code. It still had that 100 s later. The control has 13.

**Runs.** 2 of 2.

**Cause, by reading.** `core/forward/src/asking/floors.rs:298,367`: each range's `unsorted` keeps its capacity.

**Script.** `a_cell_keeps_memory_for_each_range_that_it_has_read.py`
