# rolling-4: a far ship's lock fails just after its leader's clean restart

**Found by** rolling restarts of four depots with two copies, beside moves, with ships at a round trip of 600 ms.

**How it showed.** After about one restart in 15, a ship's `SET NX` or `LPOP` of a key that it does not hold got `UNCERTAIN` or `BEHIND` at its deadline.

**Cause,** as the simulator shows it. The real runs were not traced. The leader is back, but the ship has yet to link to it. The other home sends the request back until it insists, after 1.3 s.
Each try costs a round trip, and that home must then still take the lease.

**Fix.** Work insists as soon as one more return would take it past those 1.3 s. If it has waited that long for a dial, it insists at its first try. On short links nothing changes.

**Not run.** The rolling restarts of real cells were not repeated. A ship that has no link to any home still needs its dial, and gets `BEHIND` if that leaves no round trip.

**Test.** `clean_restarts::a_far_ship_takes_a_lock_…` in `sessions`.
