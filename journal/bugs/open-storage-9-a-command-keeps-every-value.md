# open-storage-9: a command keeps every large value that it touches in memory

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/storage`.

`HMGET` of 3,000 fields of 200 kB takes a depot of 256 MiB to **690** before it refuses. So does a transaction of 3,000 `EXPIRE`s (`HOW=multi`). `LPOS` and `LREM` reached 290.

**Runs.** 3 of 3.

**Cause, by reading.** `OpenKey::unit` and `load` in `open_key.rs` keep what they read, and borrow nothing.

**Script.** `a_command_keeps_every_large_value_that_it_touches_in_memory.py`
