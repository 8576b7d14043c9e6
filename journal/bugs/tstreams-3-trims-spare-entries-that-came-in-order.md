# Trims spared entries that had come in order

**Fixed in part.** A model tester found it on real cells.

**How it showed.** Two linked cells added in turn. After one `XDEL`, and with 101 entries pending, `MAXLEN 10` left 1,009.

**Causes.** A trim takes a pending entry for late if the entry that would tell has gone. And past 100 pending late entries it spares the rest of their reprieve, with the acknowledged ones.

**Fix.** The header names the cell that made the highest removed entry. A cell that had seen that entry is no witness against the same cell's earlier ones.

**Open.** Once a still higher entry is deleted, the header no longer tells. The second cause stays too, since without the bound each trim would read all pending late entries. Both leave the stream too long until the entries are acknowledged or the horizon passes.

**Tests.** In `types`, `deleting_a_cells_last_entry_does_not_make_its_earlier_ones_late`, and `a_trim_takes_an_acknowledged_entry_behind_many_pending_late_ones`, expected to fail.
