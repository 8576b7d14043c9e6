# start-2: a ship whose check at start is slow forwards writes to its own keys

**This is open.** It costs refusals, and no data or wrong answer. **Found by** the check of the promises, twice, and once of those on 0.5.0.

**How it showed.** A write to a held key got `UNCERTAIN` about 6 s after its ship had restarted on a slow link.

**Cause.** A ship serves only once a linked home has answered its check at start. That took 9 s, and after 5 s a ship forwards. Holding up the homes' answers in the simulator repeats it.

**Tried, and failed.**

| way | result |
| --- | --- |
| Serve after 4.9 s without the answer | The write is taken. But a snapshot that lacks the ship's own answered write serves too, which is a wrong answer. |
| Hold requests until the check ends | No write is `UNCERTAIN`, but each gets `NOTREADY`, also those that a home takes today. |

**No fix is possible while the answer is on its way.** A plain restart and a snapshot of the device have the same disk, and have heard the same. The first should take the write at once. The second must catch up before it answers, since a
home is in reach. So the write must wait for the link, either for the answer or as a forwarded request. Why the answer took 9 s in that run is not traced.

**Tests.** `before_restarts::a_ship_takes_writes_itself_though_its_check_at_start_is_slow` in `sessions` is expected to fail. `old_disks::a_field_cells_snapshot_does_not_serve_while_…` in `crates/core/mesh` is what the first way broke.

**A second model's verdict.** The histories hold. Even a plain `SET` cannot be let through, since on a snapshot it would not replace the ship's own answered increments. They do not explain why the check took 9 s, so that part stays open.
