# power-5: a ship's first power cut is taken for a restore

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `lost_disks` listed the ship as `restored`, and it issued no stock in the dark.

**Cause.** The name of `data/place` was not synced.

**Fix.** It is now.

**Test.** `power_loss::the_first_loss_of_power_takes_no_file_of_a_new_folder_and_is_not_taken_for_a_restore`.

**Cost.** One sync at the first start.
