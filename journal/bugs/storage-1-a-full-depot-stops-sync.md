# storage-1: one depot that is short of disk stops sync between the healthy cells

Found by the list of known bugs.

**How it showed.** With the first home under its reserve, the other homes and a ship lacked up to 200 of 300 writes after 90 s. Fetching hid it from default reads.

**Cause.** Every replica attached to the first linked home, which relays for the others. A full one takes no merges, so it relayed nothing.

**Fix.** Cells tell their peers a *standing* (`mesh/src/relays.rs`): whether the disk takes merges, and which links to other homes are slow or stuck. Two homes attach
directly unless an earlier one is sound and soundly linked to both. A field cell leaves a blocked parent. This is one fix with history-4 and merges-8.

At first a field cell never attached to a blocked home. The simulator then found a stale read at a full home that only a ship could reach, so it now attaches to that one last.

**Tests.** In the mesh's `relays`: `a_home_whose_disk_is_full_failed_or_stalled_holds_up_no_other_replica` and `a_field_cell_attaches_to_a_full_home_that_no_other_reaches`.

**Cost.** A new message between cells, which a calm cluster never sends.
