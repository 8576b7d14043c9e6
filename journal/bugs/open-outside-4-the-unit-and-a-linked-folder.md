# open-outside-4: the shipped unit cannot start a cell whose data is a link

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/outside`.

**What happens.** The cell ends with "the disk failed: Read-only file system". With the link's target in `ReadWritePaths` it works.

**Promise.** `deploy/cellmesh@.service:26`, "The second covers a data/ that is a link". `docs/operations.md:28` asks only for `RequiresMountsFor`.

**Cause.** Line 27. systemd drops an entry whose parent is listed with the same mode, by the text of the paths, before it follows links. Its debug log says so. The target then stays read-only under `ProtectSystem=strict`.

**Source.** systemd's `src/core/namespace.c`: `drop_nop` runs before `follow_symlink`, in 252 and at da191795.

**Script.** `the_shipped_unit_cannot_start_a_cell_whose_data_is_a_link.py`. It has systemd 252's own library build the sandbox, and runs no service manager.
