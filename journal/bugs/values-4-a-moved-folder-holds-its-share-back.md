# values-4: a folder that is moved holds its cell's stock back (open)

**Found by.** The tester of values, who was trying to break the fix of [S4](tokens-S4-a-restored-ship-takes-again.md).

**How it showed.** After `cp -a` or `chown -R` of a stopped ship's folder, its share was `SHORT` until an operator reclaimed it and gave it back. Nothing was lost or issued twice.

**Cause.** A cell tells a copy by a file's inode and change time, and cannot tell a move from a restore. A copy now begins a new purse.

**Fix.** None in the cell, since the original may still be issuing. The manual now says what a move of the folder takes. A word from the operator that this is the only copy
would be a new command.

Two ways were thought through, and neither was built. Going by the inode alone would spare `chown`, but an older copy that is written over the files in place keeps the inode too,
and would issue its share again. A mark of a clean stop would spare `cp -a`, but every backup of a stopped cell has that mark.

**Tests.** `stock::a_ship_whose_files_were_given_their_mode_again_issues_its_share` in `cells` is expected to fail.
