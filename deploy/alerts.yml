# Prometheus alert rules. Each has a runbook of the same name in docs/operations.md.
# They assume one scrape job, named tallow, for one cluster.
groups:
  - name: tallow
    rules:
      - alert: RegionsNotServing
        expr: sum(tallow_regions{state!="open"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} regions take no writes and answer no queries"
      - alert: NoLeader
        expr: absent(tallow_is_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so there are no failovers or schema changes"
      - alert: NodeDown
        expr: up{job="tallow"} == 0 or tallow_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: HostInDoubt
        expr: sum by (doubted_host, health) (tallow_nodes_in_doubt{health!="dead"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.doubted_host }} is in doubt ({{ $labels.health }}); `tallow nodes list` says why"
      - alert: ProcedureStuck
        expr: tallow_procedure_oldest_seconds > 300
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A procedure has been unfinished for {{ $value | humanizeDuration }}"
      - alert: CopiesMissing
        expr: tallow_copies_missing > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Some data has fewer copies than it should"
      - alert: RegionHeld
        expr: tallow_rewrites_held > 0
        labels: {severity: page}
        annotations:
          summary: "A region gets no flushes or no compactions, since two owners were lost during one"
      - alert: QueryRefused
        expr: increase(tallow_queries_refused_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A query was running on two storage nodes when they died, and is refused for a while"
      - alert: LinesRefused
        expr: sum(rate(tallow_lines_refused_total[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Collectors keep sending bad lines, which are not stored"
      - alert: DiskFilling
        expr: tallow_volume_free_bytes / tallow_volume_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
      - alert: DiskFailed
        expr: tallow_disk_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
