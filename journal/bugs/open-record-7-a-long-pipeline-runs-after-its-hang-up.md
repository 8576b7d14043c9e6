# open-record-7: a long pipeline runs at a paused cell after its client has hung up

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/record`.

A depot is paused for 7 s. Only then does redis-py, on its defaults, send 6,000 `INCR`s. It hangs up after 5 s and sends them again. Some 300 to 600 count twice, in 4 of 4 rounds. With 600, or in `MULTI`: none.
X26 covers a pause after a write. `clients.md` promises that these never start.

**Cause.** The hang-up is stuck behind bytes that the full socket has not taken. The cell dates its input after reading it, when the rest has just come (`../runtime/server/src/clients/client.rs:169`). Only loopback was tried.

`a_long_pipeline_runs_at_a_paused_cell_after_its_client_has_hung_up.py`
