# open-outside-1: after a late mount, a dark ship answers without its own saved writes

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/outside`.

**What happens.** The volume has root's `lost+found`, as a new ext4 one does, and the cell is not root. A ship boots in port before the mount, and sails. It does not start again on the volume.
After a clean stop (exit 0) and a start, a counter that it had answered as 111 reads nil, and 0 of 100 keys that it wrote in the dark exist. It takes writes on top of that: `INCRBY 1000` gave 1000.
All comes back once it links. A temporary folder that is too small for a copy of the log does the same (argument `small`).

If it boots in the dark, it stays on the empty folder beneath, and gives `NOTREADY` for its keys until somebody restarts it. The log's reason, that the files are newer than the start, is false.

**Promise.** Guarantees 4 and 5. `docs/storage.md`: it starts again on its own data, and "merges a handover before it serves a range".

**Cause.** `server/src/displaced/mod.rs:272` counts an unreadable entry as a new one, and `server/src/archive.rs:154` fails on it. `mod.rs:238` and `:247` then take the volume for one that will be refilled, and leave out of the handover what the core has confirmed.
The volume is sound and lacks that, so the handover cannot be merged. `mod.rs:104` serves a range after a try that has failed. Any failure to open the other folder leads there.

**Source.** mke2fs makes `lost+found` with mode 0700, for root. `backup` skips it, and `sync_tree` what it may not read. A `chown -R` of the mounted volume hides the fault.

**Scripts.** `a_late_volume_with_lost_and_found_hides_a_ships_own_writes.py`, `a_late_volume_with_lost_and_found_is_never_taken_up.py`
