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

**Limit, where no fix is possible.** If the owner or mode really changed, rsync puts the old one back on every file. The folder then has the same bytes, inodes and times as one that was stopped at the time of the copy and given
that mode just now, which must issue its share. That is the argument for a snapshot. `stock::a_copy_that_is_written_into_a_ships_files_and_takes_back_a_new_mode_issues_nothing` may fail for that reason.
An rsync that replaces files on a file system without seals is like a snapshot too.

**Test.** `a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced` in the settings.

**Cost.** A cell whose `progress` file was deleted counts as restored.
