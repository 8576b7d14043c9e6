# open-record-8: a tick goes back when a ship reads a depot's write ahead

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/record`.

A ship with a backlog reads, under `STRICT`, a key that only a depot has changed. `MESH SENT` goes from 1 to 0 for up to 4 s, and `MESH UNSENT` lists the key.
It takes another ship that writes in the range. 10 of 20 keys, in 2 of 2 runs. Without that ship: 0 of 20.

**Cause.** A fetched key counts with all that its sender knew (`ahead/src/overlay/mod.rs:264`). Only a neighbour's fetch narrows that (`ahead/src/fetches/channel.rs:238`), and a home's is not noted as homed.

`a_ships_tick_goes_back_when_it_reads_a_depots_write_ahead.py`

**Fix.** It is [merging-3](open-merging-3-a-depots-write-takes-ticks-away.md), which has the test and the cost.
