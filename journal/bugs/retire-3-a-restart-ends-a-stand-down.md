# A restart ends a ship's stand-down

**Open.** No fix was tried. **Found by** a model tester, on real cells, in 3 of 3 runs.

**Shows as:** `RETIRE` waits for paused voters. The ship has given its proof, goes dark, restarts and confirms a write. `RETIRE` then says `OK`, and no home has that write.

**Cause.** `fleet/answering.rs` keeps the requests to stand down only in memory, by uptime.

**A fix** would save each request before the proof is sent, and stand down for its whole time again after a restart.

**Expected to fail:** `retiring::no_write_slips_in_at_a_ship_that_restarts_between_its_proof_and_its_retirement` in `mesh`. It holds up the caller in place of the voters.
