# open-outside-2: with no writable temporary folder, a late mount hides saved writes

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/outside`.

**What happens.** The cell serves on for as long as it runs, and writes no handover and no trace, although the volume is writable. SIGTERM ends it with 1 and an error that names the folder. After the next start, 0 of 100 saved writes reach the depot. They lie beneath the mount.

**Promise.** Guarantee 1, and the table in `docs/storage.md`. No page says that `serve` needs a temporary folder. The shipped unit and pods have one; a read-only root need not.

**Cause.** `server/src/displaced/mod.rs:234` needs `tempdir()` before anything else, also where it opens no archive. So does `handover.rs:103`, whose caller then deletes the trace.

**Source.** `tempfile::tempdir` uses only `$TMPDIR` or `/tmp`.

**Script.** `without_a_temporary_folder_a_late_mount_hides_saved_writes.py`
