# tvalues-4: `data/` that rsync has put back passes for the original

**Found by** testing values. With a `chown -R` after it, the fix of [values-4](values-4-a-moved-folder-holds-its-share-back.md) had widened it.

**How it showed.** A dark ship issued its 40 again.

**Cause.** rsync skips `place`, whose size and time are the same in the copy.

**Fix.** The folder's number also depends on the inode and birth time of `progress`, which every write changes and rsync must therefore replace.

**`rsync --inplace`** replaces no file. The argument for a [snapshot](tokens-S4-a-restored-ship-takes-again.md) does not cover it, since it leaves a trace: `progress` gets an old time of modification and a new change time, and
`place` is left alone. A cell that finds that at its start breaks the seal. `place::tests::a_copy_that_is_written_into_the_changing_file_gives_a_new_number_and_a_new_mode_does_not` fails without that.
A tool that changes only the attributes of `progress` now makes the folder count as a copy.

If `place` was given its owner or mode again after the copy was made, it is still left alone, and `progress` changes over a minute later than it did. That counts as the trace too, and
`place::tests::a_copy_that_is_put_back_long_after_a_new_mode_shows_too` holds the rule.

**A wrong guess.** If the owner or mode really changed, rsync puts the old one back on every file. The folder then has the same bytes, inodes and times as one that was stopped at the time of the copy and given
that mode just now, so no fix seemed possible. But it has not the same blocks. Setting a file's length frees those that are reserved beyond its end, even if the length stays, and a new mode does not:
a file of 4 bytes had 256 sectors before and after `chmod`, and 8 after `ftruncate` to 4, on the ext file system and the tmpfs that were tried.

**Third fix.** `progress` has a seal too, and the seal of `place` is twice as long once that is on disk. So a folder of 0.7.0 keeps its number, and gets both at its next start.
The tests write into the file and set its length, as `rsync --inplace` is known to; rsync itself was not run.
`stock::a_copy_that_is_written_into_a_ships_files_and_takes_back_a_new_mode_issues_nothing` has lost its mark, and `place::tests::a_copy_that_takes_back_a_new_mode_…` covers the upgrade.

**Limit.** A tool that sets no length and takes back a new mode, as `dd conv=notrunc` and `chmod` would, is like a snapshot. So is an rsync that replaces files on a file system without seals.

**Test.** `a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced` in the settings.

**Cost.** A cell whose `progress` file was deleted or cut short counts as restored. The seals take 256 KiB.
