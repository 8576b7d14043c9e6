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

      - alert: DataDamaged
        expr: cellmesh_damaged_spans > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.cell }} found damaged data and is refilling it. Check its disk." }

      - alert: DiskFillsWithinThreeDays
        expr: predict_linear(cellmesh_disk_free_bytes[6h], 72 * 3600) < 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.cell }} will be full within three days." }

      # A field cell cannot be scraped while it is dark, so the core cells report it. It may have moved to another home.
      - alert: CellDarkForThreeDays
        expr: min by (peer) (cellmesh_link_state_seconds) > 72 * 3600 and max by (peer) (cellmesh_link_up) == 0
        labels: { severity: ticket }
        annotations: { summary: "No cell has heard from {{ $labels.peer }} for three days." }

      - alert: BacklogNeedsACourier
        expr: cellmesh_link_backlog_seconds > 12 * 3600
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.cell }} and {{ $labels.peer }} need over 12 hours to catch up." }

      - alert: StaleReads
        expr: rate(cellmesh_stale_reads_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Clients of {{ $labels.cell }} read faster than its link can bring the keys." }
