# A backup after damage deleted the only sound copy of a value

**Found by** a model, as tester, on real cells.

**How it showed.** A large value rotted at its only home. The backup after the repair exited with 0, and `--keep 1` deleted the one that had the value.

**Cause.** The repair keeps the write's dot with a stand-in for its payload, and backups were compared by dots alone.

**Fix.** A backup's holdings list its lost payloads. An earlier backup that has one of them counts as lacked, so it is kept, and `restore` asks which is meant. The manifest carries the list, so that holds once the slot has moved too.

**Test.** `backups::a_backup_with_a_value_that_damage_took_is_kept_and_the_later_one_gives_all_other_keys`.

**Cost.** One read of each earlier backup for each lost value. Choosing among several backups opens the newest once more, since 0.8.0's manifests do not tell of lost values.

**Still open.** If a value is lost and its slot moves between the same two backups, the old home's backups show no loss.
