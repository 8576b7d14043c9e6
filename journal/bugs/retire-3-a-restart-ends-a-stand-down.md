# A restart ended a ship's stand-down

**Found by** a model tester, on real cells, in 3 of 3 runs.

**How it showed.** `RETIRE` waited for paused voters. The ship had given its proof, went dark, restarted and confirmed a write. `RETIRE` then said `OK`, and no home had that write.

**Cause.** `fleet/answering.rs` kept the requests to stand down only in memory, by uptime.

**Fix.** A request is synced to the disk before its proof is sent, in the reserve if the disk is full. After a restart the cell stands down for the whole time again, since no clock can be trusted to say how much has passed.

**Cost.** A cell that restarts during its stand-down refuses held keys for 23 s more, unless it is told the outcome.

**Tests.** In `mesh`, `retiring::no_write_slips_in_at_a_ship_that_restarts_between_its_proof_and_its_retirement` and `retiring::a_stand_down_that_has_run_out_does_not_begin_again_at_a_restart`.
