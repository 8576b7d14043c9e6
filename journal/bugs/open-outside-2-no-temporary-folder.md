# open-outside-2: with no writable temporary folder, a late mount hides saved writes

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** 0 of 100 saved writes reaching the depot after a late mount and a clean restart. The cell had written no handover, although the volume was writable.

**Cause.** Each handover first made a folder in `$TMPDIR`, also where it read no other data. So did the start that follows a trace.

**Fix.** The room for reading another folder lies in the data folder that the cell has opened, and is made only when there is a store to read. A running cell needs no temporary folder.

**Tests.** Those of [outside-1](open-outside-1-a-late-mount-hides-a-ships-writes.md), and `tests/finds/outside/without_a_temporary_folder_a_late_mount_hides_saved_writes.py`.
