# open-storage-6: a trim takes all that it removes into memory

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/storage`.

One `XTRIM` or `LTRIM` of 30,000 entries of 20 kB takes a depot of 256 MiB to **720**. With entries of 200 kB the other home, which only merges it, does too. So does `HDEL`. It grows with what is removed.

**Runs.** 5 of 5.

**Cause, by reading.** `core/replica/src/open_key.rs:310` charges a removal only its names, while `undo.rs:52` keeps its payload. `cache/preload.rs` reads all of a merged piece's payloads.

**Script.** `a_trim_takes_all_that_it_removes_into_memory.py`
