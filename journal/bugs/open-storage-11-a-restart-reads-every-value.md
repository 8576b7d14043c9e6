# open-storage-11: a restart reads every large value whose deadline it had merged

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/storage`.

A depot of 256 MiB has merged 3,000 `EXPIRE`s of large values, at 78 MiB. Killed within seconds, it starts with **410 to 545**. This is what power-1's fix left, and close to memory-1.

**Runs.** 3 of 3.

**Cause, by reading.** A merge opens keys raw, and so needs no cut. `core/replica/src/recover.rs:391` reads them whole.

**Script.** `a_restart_reads_every_large_value_whose_deadline_it_had_merged.py`
