# Prometheus alert rules. Each has a runbook of the same name in docs/guides/operations.md.
# Each cluster has a scrape job of its own, and every alert names it.
groups:
  - name: tallow
    rules:
      # Tallow's targets: those of a job that has lately been a cluster, or is named like one.
      - record: tallow:up
        expr: up{job=~"tallow.*"} or (up and on (job) last_over_time(tallow_ready[1d]))
      - alert: RegionsNotServing
        expr: sum by (job) (tallow_regions{state!="open"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} regions take no writes and answer no queries"
      - alert: NoLeader
        expr: (group by (job) (tallow:up) unless on (job) tallow_is_leader == 1) or absent(tallow:up)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so there are no failovers or schema changes"
      - alert: NodeDown
        expr: tallow:up == 0 or tallow_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: HostInDoubt
        expr: sum by (job, doubted_host, health) (tallow_nodes_in_doubt{health!="dead"}) > 0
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
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A region gets no flushes or no compactions, since two owners were lost during one"
      - alert: QueryRefused
        expr: increase(tallow_queries_refused_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A query was running on two storage nodes when they died, and is refused for a while"
      - alert: LinesRefused
        expr: sum by (job) (rate(tallow_lines_refused_total[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Collectors keep sending bad lines, which are not stored"
      - alert: WritesFailing
        expr: sum by (job, database) (rate(tallow_writes_failed_total[3m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Writes to {{ $labels.database }} keep failing"
      - alert: IngestStopped
        expr: >
          sum by (job) (rate(tallow_samples_stored_total[1d])) > 0
          unless sum by (job) (rate(tallow_samples_stored_total[5m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The cluster has stored no sample for ten minutes"
      - alert: BackupFailed
        expr: max by (job) (max_over_time(tallow_recent_backups{outcome="failed"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A backup has failed"
      - alert: BackupOld
        expr: >
          max by (job) (max_over_time(tallow_recent_backups{outcome="succeeded"}[26h])) == 0
          and on (job) last_over_time(tallow_recent_backups[1d] offset 26h)
        labels: {severity: ticket}
        annotations:
          summary: "No backup has succeeded for 26 hours"
      - alert: ArchiveBehind
        expr: max by (job) (tallow_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind; system.archive says why"
      - alert: ArchiveNotPruned
        expr: max by (job) (tallow_archive_other_claims) + max by (job) (tallow_archive_failing) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The archive deletes nothing, since it fails or another history claims it; see system.archive"
      - alert: ClockInDoubt
        expr: abs(tallow_expiry_lag_seconds) > 3600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A lone host's clock is {{ $value | humanizeDuration }} from the time by which rows expire; if it is right, run `tallow clock confirm`"
      - alert: AlarmsNotDelivered
        expr: rate(tallow_alertmanager_failures_total[2m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot send alarms to an Alertmanager"
      - alert: DiskFilling
        expr: tallow_volume_free_bytes / tallow_volume_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
      - alert: DiskFailed
        expr: tallow_disk_failed == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
