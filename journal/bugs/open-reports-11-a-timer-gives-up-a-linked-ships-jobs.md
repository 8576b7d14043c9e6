# open/reports-11: a timer gives up a linked ship's jobs

**Found by** a model, as tester of 0.8.0.

**How it showed.** A ship's links carried its queue and not its jobs, at its quota or through a neighbour. After 10 s of `BEHIND` all 20 ids were popped, and none had its job.

**Cause.** A job of which nothing had been heard for 10 s counted as lost if its writer was linked at all.

**Fix.** Such an id is parked, at once if the cell knows of the quota, and stays so until its job is in reach. It is given without its job only if that may have gone with a disk, or if the writer's word on that range is current and still lacks it.
The second case must stay: a transaction over several ranges names keys that it never changed, and their ids would be parked for good. A cell now leaves those out of its own pushes.
A run's writes shared one wait for ever, so after one such key a fresh job was not waited for at all. They share it now only if they were made before it began.

**Tests.** `an_id_is_parked_while_its_ships_quota_…` in `sessions/quotas.rs`, and `an_id_stays_parked_while_…` in `sessions/causes.rs`.

**Left.** A cell does not know which runs a lost disk had. So the 10 s still decide for a ship that once lost one, unless the fleet says that its writes are held back.
