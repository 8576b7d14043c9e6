# tvalues-4: `data/` that rsync has put back passes for the original

**Found by** the tester of values. With a `chown -R` after it, the fix of [values-4](values-4-a-moved-folder-holds-its-share-back.md) had widened it.

**How it showed.** A dark ship issued its 40 again.

**Cause.** rsync skips `place`, whose size and time are the same in the copy.

**Fix.** The folder's number also depends on the inode and birth time of `progress`, which every write changes and rsync must therefore replace.

**`rsync --inplace`** replaces no file. The argument for a [snapshot](tokens-S4-a-restored-ship-takes-again.md) does not cover it, since it leaves a trace: `progress` gets an old time of modification and a new change time, and
`place` is left alone. A cell that finds that at its start breaks the seal. `place::tests::a_copy_that_is_written_into_the_changing_file_gives_a_new_number_and_a_new_mode_does_not` fails without that.
A tool that changes only the attributes of `progress` now makes the folder count as a copy.

**Limit.** If `place` was given a new owner or mode after the copy was made, that trace is gone, and the copy is like a snapshot. So is an rsync that replaces files on a file system without seals.

**Test.** `a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced` in the settings.

**Cost.** A cell whose `progress` file was deleted counts as restored.
