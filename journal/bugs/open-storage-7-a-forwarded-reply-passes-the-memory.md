# open-storage-7: a large forwarded reply takes a ship past its memory

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/storage`.

One `LRANGE` of 200 MiB takes a ship of 128 MiB to **871**. The client then gets `BEHIND` or is closed.

**Runs.** 2 of 2.

**Cause, by reading.** `runtime/net/src/buffers.rs:69` takes 272 MiB from a depot whatever the memory, and the home judges the reply by its own limit.

**Script.** `a_large_forwarded_reply_takes_a_ship_past_its_memory.py`
