# open-ledger-2: two connections of one depot get the same number from `INCR`

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/ledger`.

No fault. At a depot that lacks the tag, one connection sends `INCR`, and another `MESH ONCE … INCR`, or `INCR` in a transaction over two slots. Someone takes a lock of that tag once a second.
136 of 979 and 131 of 894 numbers were given twice; with the transaction 107 of 599. Two plain connections: 0 of 965. With no lock it was 1 of 841, probably by steering. The sum is right.

**Cause.** For 2 s after a decision, steerable writes go to the leader (`forward/src/asking/steering.rs:105`). A token or a write over several ranges is not steerable (line 73), so it goes to the server.
It heeds no pin (line 90), and makes none (`link.rs:269`). A script's `INCR` beside a plain one does the same, also at a home, though `deciding.md` may be read to allow that.

`two_connections_of_a_depot_get_one_number_from_incr.py [multi]`

**Fix.** In a range that can be steered, every write that names its keys and decides nothing now pins them. One that cannot be steered waits while another sound home has a write to its keys, and steering rests in that range for 50 ms so that a busy key comes free.
The wait ends after a quarter of the request's time, and never refuses. A script's `INCR` decides, and still runs at the leader beside plain ones.

**Test.** `steering::nor_do_they_if_one_sends_what_cannot_be_steered`.

**Cost.** A token's write at a depot that lacks the key adds an entry to its link's table of pins, as a plain one does. It waits a round trip only if it meets a steered write on the same key.
