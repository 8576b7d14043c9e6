# values-4: a folder that is moved holds its cell's stock back

**Found by.** Testing values, in trying to break the fix of [S4](tokens-S4-a-restored-ship-takes-again.md).

**How it showed.** After `cp -a` or `chown -R` of a stopped ship's folder, its share was `SHORT` until an operator reclaimed it and gave it back. Nothing was lost or issued twice.

**Cause.** A cell told a copy by a file's inode and change time, which a new owner or mode moves too. A copy now begins a new purse.

**Fix.** The file gets a seal: space that is reserved past its end. No copy has that, and writing over the file frees it, but `chown` and `chmod` leave it. While it is there, the cell goes by the
file's first change time, which it has kept as the time of modification. So a folder of an earlier release keeps its number. A file system that fails a trial of this is treated as before.

Going by the inode alone was rejected: an older copy that is written over the files keeps the inode too. So was a mark of a clean stop, which every backup of a stopped cell has.

**A copy stays held back, and no fix is possible.** Copy a stopped ship's folder. In one case the original is deleted. In the other it starts, issues its share in the dark, and packs a courier's file. The copy
has the same bytes in both, and so has every cell that it can reach. Issuing would overdraw in the second, which is S4. Only an operator knows, and `STOCK.RECLAIM` is that word.

**Tests.** In `cells`: `stock::a_ship_whose_files_were_given_their_mode_again_issues_its_share` fails without the fix, and `stock::a_copy_that_is_written_over_a_ships_files_issues_nothing`
shows the other side. `stock::a_ship_whose_folder_was_moved_by_copying_issues_its_share` is expected to fail.

**Cost.** 64 KiB in each folder.
