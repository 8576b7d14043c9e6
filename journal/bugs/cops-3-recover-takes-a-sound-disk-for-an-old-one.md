# `MESH RECOVER` took a sound disk for an old one

**Fixed. Found by** a model tester, on real cells. 0.6.0 has it too.

**How it showed.** The depot that took a lost slot listed itself as `restored`, and `WAIT` gave 0 there. No key was wrong.

**Cause.** It had written to that range in an earlier run, and had dropped it in a move. A replica that had those writes passed for proof that its disk had gone back.

**Fix.** A recovered range is no such proof while its heir still looks for the rest of it. The heir then takes all that any replica has anyway. Marks and other ranges still show an old disk.

**Tried first.** Sparing the range only until it was served mended the case of a ship, but not that of a home which returns later.

**Test.** `disks::a_former_home_that_recovers_a_slot_does_not_take_its_disk_for_an_old_one` in `mesh`.
