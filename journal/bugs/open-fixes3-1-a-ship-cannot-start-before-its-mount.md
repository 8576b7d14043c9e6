# open-fixes3-1: a ship cannot start before its mount, once the covered store is deleted

**Fixed. Found by** a model, as tester. A fix of [reports-1](reports-1-a-late-mount.md) caused it, and no release had it.

**Showed as** "the disk failed: File exists" at each start before the mount, after a late mount, a kill and the deletion of `data.covered-…`.
If that folder was kept, a kill after the next late mount hid the last second's writes again.

**Cause.** A kill leaves `store` and `log` in the covered folder as links. The manual said to delete them, but they lie beneath the mount.
The next run could not make folders in place of dead links, and took live ones for the operator's own, which it does not move.

**Fix.** A cell knows its own links by their target's name (`displaced/beneath.rs`). A start removes them if their targets are gone, and the cell refills.
If they are live, a late mount uses their folder again, and finishes a move that a kill has cut short.

| not chosen | why |
| --- | --- |
| A start moves the store and log back | The killed run's trace names their folder, and may still wait on the volume. Its last writes would be out of reach. |
| A start removes any dead link | An operator's link to a disk that is not mounted yet must stay an error. |

**Cost.** Each start reads two links. One that removes them reports damage, since the `progress` file has stayed. The folder stays until the operator deletes it.

**Tests.** `displaced::a_cell_starts_before_its_mount_though_the_covered_store_was_deleted` and `displaced::and_from_beneath_the_next_late_mount`, on real cells. The script is in `tests/finds/speed`.
