# dclients-3: a ship's hung disk has the core refuse reads of its ranges

**Open. Found by** a model tester. 0.6.0 has it too.

**How it showed.** A linked ship's `fsync` hung. From the 60th second on, a depot gave `BEHIND` for a key in the ship's tag that nobody had written, until the run ended. It logged no warning that named the ship.
That was so in 6 runs of 6, and not if the ship's writes failed or it was only short of processor time.

**Cause, in part.** The ship goes on saying what it has saved, so its last writes fall due. Its thread for fetches takes a snapshot (`Worker::tick`), and a stack trace showed it waiting there for the write-back's lock, while the log's sync hung.
So no list says which keys have changed. Why the last writes themselves do not cross is not traced.

**No fix was tried.** A cell whose log is stuck could end its links, and would then count as dark.

**Expected to fail.** `slow_links::a_linked_ship_whose_disk_hangs_has_no_other_key_refused_at_the_core` in `sessions`. No simulated task can block, so it holds the ship's frames and lists itself. A stuck log alone does not show the bug there.
