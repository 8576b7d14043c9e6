# Sample Prometheus alerts. They assume a scrape job named cellmesh, and core cells named depot-*.
groups:
  - name: cellmesh
    rules:
      - alert: CoreCellDown
        expr: up{job="cellmesh", instance=~"depot-.*"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: CellRefusesWrites
        expr: cellmesh_writable == 0
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.cell }} is full or has failed." }

      - alert: RetiredCellStillRuns
        expr: cellmesh_retired == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.cell }} is retired, so the writes that it takes reach no other cell." }

      - alert: UsersInDoubt
        expr: cellmesh_users_in_doubt > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A removed user may be back. users_in_doubt in MESH STATUS at {{ $labels.cell }} names it." }

      - alert: HomesApart
        expr: cellmesh_homes_apart{cell=~"depot-.*"} > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.cell }} exchanges no writes with some homes of its slots. `cellmesh status` names them." }

      - alert: CellRefusesRequests
        expr: sum by (cell) (rate(cellmesh_errors_total{word=~"BEHIND|NOTREADY|OVERLOAD|UNCERTAIN"}[5m])) > 0.01 * sum by (cell) (rate(cellmesh_commands_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.cell }} refuses over 1% of its requests." }

      - alert: DepotIsSlow
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(cellmesh_command_seconds_bucket{cell=~"depot-.*", kind!="other"}[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "One request in a hundred takes over a second at {{ $labels.cell }}. SLOWLOG GET WITHWAITS there says why." }

      - alert: DataDamaged
        expr: cellmesh_damaged_spans > 0 or cellmesh_lost_keys > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.cell }} found damaged data and is refilling it. Check its disk." }

      - alert: DataFolderChanged
        expr: cellmesh_data_displaced == 1 or cellmesh_handovers_waiting > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The data/ of {{ $labels.cell }} was mounted over, unmounted or moved while it ran. Its log says what to do." }

      - alert: DiskFillsWithinThreeDays
        expr: predict_linear(cellmesh_disk_free_bytes[6h], 72 * 3600) < 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.cell }} will be full within three days." }

      - alert: BackupOverdue
        expr: time() - cellmesh_last_backup_timestamp_seconds{cell=~"depot-.*"} > 36 * 3600
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.cell }} has had no whole backup for 36 hours. See `journalctl -u 'cellmesh-backup@*'` there." }

      - alert: SavedWritesLost
        expr: time() - max(cellmesh_last_lost_writes_timestamp_seconds) < 24 * 3600
        labels: { severity: page }
        annotations: { summary: "A disk was lost with unsent writes. `cellmesh status` lists the ranges to check." }

      - alert: DiskLost
        expr: max(cellmesh_lost_disks) > 0
        labels: { severity: ticket }
        annotations: { summary: "A disk was lost with any writes that it had not sent, and WAIT may fail until MESH ACCEPTLOSS. `cellmesh status` names it." }

      # Every core cell reports the whole fleet, also the cells that it has no link to.
      - alert: CellDarkForThreeDays
        expr: time() - max by (peer) (cellmesh_fleet_last_heard_timestamp_seconds) > 72 * 3600
        labels: { severity: ticket }
        annotations: { summary: "No core cell has heard from {{ $labels.peer }} for three days." }

      - alert: CoreCellCutOff
        expr: avg by (peer) (cellmesh_fleet_dark{tier="core"}) >= 0.5
        for: 5m
        labels: { severity: page }
        annotations: { summary: "At least half of the core cells have no link to {{ $labels.peer }}." }

      - alert: MapCannotChange
        expr: cellmesh_map_can_change == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.cell }} reaches no majority of the voters, so no lost copy is made anew and no cell or user can be shut out." }

      - alert: SlotsShortOfCopies
        expr: min(cellmesh_slots_short_of_copies) > 0
        for: 30m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} slots have too few copies. `cellmesh slots` lists them." }

      - alert: VoterDark
        expr: min by (peer) (cellmesh_fleet_voter * cellmesh_fleet_dark) == 1
        for: 20m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.peer }} is a dark voter that no other core cell has replaced." }

      # These also cover field cells that cannot be scraped.
      - alert: PeerRefusesWrites
        expr: max by (peer) (cellmesh_fleet_writable) == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.peer }} was full or had failed when it was last heard." }

      - alert: PeerDiskNearlyFull
        expr: min by (peer) (cellmesh_fleet_disk_free_bytes) < 1.5 * 1024 ^ 3
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.peer }} has under 1.5 GiB free. A field cell soon merges no more of others' writes." }

      - alert: WritesStalled
        expr: max by (peer) (cellmesh_fleet_stalled_seconds) > 15 * 60
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.peer }} is linked, but none of its unsent writes has arrived for 15 minutes." }

      - alert: BacklogNeedsACourier
        expr: max by (peer) (cellmesh_fleet_backlog_seconds) > 12 * 3600
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.peer }} needs over 12 hours to catch up." }

      - alert: FieldCellAtItsLimit
        expr: max by (peer) (cellmesh_fleet_at_limit) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A quota holds back the writes of {{ $labels.peer }}. See at_limit in MESH FLEET." }

      - alert: DrainTakesOverADay
        expr: min by (peer) (cellmesh_fleet_draining) == 1
        for: 24h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.peer }} is still handing its slots over. Keep it running." }

      - alert: StaleReads
        expr: rate(cellmesh_stale_reads_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Clients of {{ $labels.cell }} read faster than its link can bring the keys." }
