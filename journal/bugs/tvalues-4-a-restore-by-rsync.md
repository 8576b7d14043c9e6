# tvalues-4: `data/` that rsync has put back passes for the original

**Found by** the tester of values. With a `chown -R` after it, the fix of [values-4](values-4-a-moved-folder-holds-its-share-back.md) had widened it.

**How it showed.** A dark ship issued its 40 again.

**Cause.** rsync skips `place`, whose size and time are the same in the copy.

**Fix.** The folder's number also depends on the inode and birth time of `progress`, which every write changes and rsync must therefore replace.

**Limit.** `rsync --inplace` replaces no file, and so is like a [snapshot](tokens-S4-a-restored-ship-takes-again.md). So is any rsync on a file system without seals.

**Test.** `a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced` in the settings.

**Cost.** A cell whose `progress` file was deleted counts as restored.
