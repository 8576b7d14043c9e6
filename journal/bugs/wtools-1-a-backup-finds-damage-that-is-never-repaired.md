# wtools-1: a backup finds damage that nothing repairs

**Fixed. Found by** testing the tools.

**How it showed.** After one flipped bit in the index of a large ranked list, every `cellmesh backup` of that cell failed. The remedy that it named, a restart and `cellmesh verify`, passed and repaired nothing.

**Cause.** A backup reads every row, but of its own copy. `verify` reads every key, which touches no index and no journal. So the cell never met the damage.

**Fix.** A backup that finds damage has the running cell read all of its own store. The cell repairs what it meets, as after any read. If only the copy was bad, it meets nothing.

**Test.** `bad_disks::a_running_cell_repairs_the_damage_that_its_backup_finds` fails without the fix. At first it damaged the stopped cell, whose start then met the damage in one run of six on a busy machine.

**Cost.** A failed backup reads the store once more, and the cell then starts again.

**The fix had a bug (xdisks-5),** which a later trial found. A backup that was retried at once took the folder while the cell was starting again, and the cell exited.
A cell that starts again now waits for its folder: `bad_disks::damage_is_repaired_though_another_backup_takes_the_folder_during_the_restart`.
A first version waited, let go and locked again, and lost that race in 1 of 6 runs of the reproducing script.
