# sessions-4: a cluster client goes back when its slot moves

From the list of known bugs.

**How it showed.** A leader had fetched a counter ahead of a ship's backlog, and `INCR` gave 12. The slot moved, and `GET` gave 2.

**Cause.** The handover passed on only what the old leader had merged.

**Fix.** A cell that has led also tells what it has fetched and what its router has shown. The new leader keeps all that it is told as a debt to its cluster clients, which is checked and fetched
key by key. That replaces the handover's barrier, which would have shut the slot until the backlog had crossed.

**Test.** `leaders::a_new_leader_shows_what_the_last_had_read_ahead_of_a_backlog` in the `sessions` tests.

The debt was first given to the router, which [held up the ordinary port too](clients-12-a-takeover-holds-up-the-ordinary-port.md).

**Cost.** After a handover, a listing on the cluster port waits until the leader has what the other homes had.
