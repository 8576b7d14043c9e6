# wait-1: `WAIT` confirms at a cell whose disk was lost with answered writes

Found by the review of the promises' exceptions, as X40.

**How it showed.** A ship wrote in the dark and got an empty disk. The key was gone, the disk was in `lost_disks`, and `WAIT 1` gave 1.

**Cause.** The record of a cell's answers goes with its disk. `WAIT` was held only if the core knew of missing writes, which it cannot for a dark cell.

**Fix.** `WAIT` gives 0 while any disk of its own cell is lost and not accepted. It also waits while that may yet turn out: during the check at start, and from when the map shows another
disk until the core has listed that one. A replaced disk is listed also if it held no range, since it had the record of forwarded writes.

**Test.** `confirming::wait_confirms_nothing_on_a_new_or_restored_disk_until_an_operator_accepts_that` in `sessions`. It asks at every step from the start on. The check of the promises no longer excuses the case.

**Cost.** After a new disk, a restore or a copy of a folder, `WAIT` at that cell gives 0 until `MESH ACCEPTLOSS`. After any start it waits for the check, which takes up to 4 s in the dark.

**That cost fails a test that 0.4.0 passed.** In the list of bugs' `power_loss_loses_no_saved_write.py`, `copies` wipes a cell and `salvage` cuts the power during a repair. Both later wait for `WAIT 1` with no `ACCEPTLOSS`,
and time out. `salvage` did so once in about 24 rounds, and that this fix caused it is inferred. Neither lost a write, and the script's other scenarios held. The fix stays, since the old answer was wrong.
To try: hold `WAIT` only if the old disk may have answered writes that no other cell has, as when it ran in the dark.
