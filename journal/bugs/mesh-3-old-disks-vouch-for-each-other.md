# mesh-3: old and empty disks answer while a current replica is linked

**How it showed.** It came from the list of known bugs of 0.3.0. A restored or empty cell gave old values or nil for writes that it had itself answered, in five ways:
beside a second restored home, beside a home that was catching up, as a ship behind a restored home, and as one or all of the homes while only a ship had the data.

**Cause.** Covering one adviser was enough, and the others got 10 s. An adviser that was itself old gave its knowledge as the goal. Holders were asked
only if no home was in reach. A disk could be found old only once in a run.

**Fix.** A disk in doubt must cover every adviser, and a home on such a disk asks the linked holders too. Each answer has a footing: over how many
links the adviser has itself caught up. It is sent again when that changes, and a disk serves at a depth of four. If no home was beyond doubt, the
inquiry stays open for the run, and a replica that links later with more shuts the range again, once.

A later trial found a sixth way. A backup from when a depot was alone founded a later map, and went on serving while the real homes handed over to it. Such a home now asks each core cell that is listed later.

Three other designs were rejected. Passing on the goals that a cell is chasing lets two old homes hold each other to the goal of a cell that has gone.
Waiting until the adviser serves locks two old homes. `STRICT` reads allow 5 s for each link, and would let `INCR` answer from the old disk.

**Tests.** `old_disks::` in `crates/core/mesh`. Five fail without the fix, and the other checks that steady writes and later darkness shut nothing.

**Cost.** A joiner waits for the slowest linked home. A restored or emptied home waits for the whole backlog of each linked holder, since a ship does not
keep on disk which of its writes had once left it. It forwards meanwhile. `Tell` has a new layout.

## After another restart

**How it showed.** The open inquiry was in memory. If all the homes were restored and had restarted again, a holder that linked after that counted as any returning
cell. So the homes gave older values than they had once answered, until its backlog had merged.

**Fix.** A home keeps on disk whom each open inquiry has yet to hear. After the usual check at start it takes that up again, before it serves.

That alone would never end, since a holder links to only one of the homes. So an answer between homes names the holders that its sender has heard, and the asker takes that word once it covers the answer.
A home that was heard out is asked again over each new link, but its answers count only from when it has passed its own check, or each restart would shut the others.

A copy that no cell has shown to be old asks no holder, or moving a folder would shut its ranges behind every backlog. It goes by their marks, which its own later progress would hide.
So it also keeps how far the disk had come as a copy and in each run since, and compares a holder's mark with the figure for that mark's run.

**Tests.** `old_disks::homes_that_were_all_restored_wait_for_a_late_field_cell_however_often_they_restart` and `a_field_cell_that_one_restored_home_has_heard_stops_none_after_a_restart`.

**Cost.** Until the last holder has been heard or retired, such a home serves after a restart only once it has all that the other homes have, and gives field cells up to 4 s to dial in.
