# For `promtool test rules`. Each case has a cluster that is well beside one that is not.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: one cluster's leader does not stand in for another's
    interval: 1m
    input_series:
      - {series: 'up{job="east", instance="a"}', values: 1x30}
      - {series: 'tallow_ready{job="east", instance="a"}', values: 1x30}
      - {series: 'tallow_is_leader{job="east", instance="a"}', values: 1x30}
      - {series: 'up{job="west", instance="b"}', values: 1x30}
      - {series: 'tallow_ready{job="west", instance="b"}', values: 1x30}
      - {series: 'tallow_is_leader{job="west", instance="b"}', values: 0x30}
      - {series: 'up{job="north", instance="c"}', values: 1x3 0x26}
      - {series: 'tallow_ready{job="north", instance="c"}', values: 1x3 stale}
      - {series: 'tallow_is_leader{job="north", instance="c"}', values: 1x3 stale}
      - {series: 'up{job="tallow-new", instance="d"}', values: 0x30}
      - {series: 'up{job="printers", instance="e"}', values: 0x30}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{job="west", alertname="NoLeader"}', value: 1}
          - {labels: '{job="north", alertname="NoLeader"}', value: 1}
          - {labels: '{job="north", alertname="NodeDown"}', value: 1}
          - {labels: '{job="tallow-new", alertname="NoLeader"}', value: 1}
          - {labels: '{job="tallow-new", alertname="NodeDown"}', value: 1}

  - name: sums name their cluster, and a short fault is no alert
    interval: 1m
    input_series:
      - {series: 'up{job="tallow", instance="a"}', values: 1x180}
      - {series: 'tallow_is_leader{job="tallow", instance="a"}', values: 1x180}
      - {series: 'tallow_samples_stored_total{job="tallow", database="d"}', values: 0+100x180}
      - {series: 'tallow_writes_failed_total{job="tallow", database="d"}', values: 0x176 9x3}
      - {series: 'tallow_regions{job="tallow", state="failing_over"}', values: 0x180}
      - {series: 'tallow_rewrites_held{job="tallow"}', values: 0x179 1}
      - {series: 'tallow_samples_stored_total{job="idle", database="d"}', values: 0x180}
      - {series: 'tallow_samples_stored_total{job="west", database="d"}', values: 0+100x30 3000x149}
      - {series: 'tallow_writes_failed_total{job="west", database="d"}', values: 0+1x180}
      - {series: 'tallow_lines_refused_total{job="west", database="d"}', values: 0+1x180}
      - {series: 'tallow_regions{job="west", state="failing_over"}', values: 2x180}
      - {series: 'tallow_nodes_in_doubt{job="west", doubted_host="h", health="slow"}', values: 1x180}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{job="west", alertname="IngestStopped"}', value: 1}
          - {labels: '{job="west", alertname="WritesFailing"}', value: 1}
          - {labels: '{job="west", alertname="LinesRefused"}', value: 1}
          - {labels: '{job="west", alertname="RegionsNotServing"}', value: 1}
          - {labels: '{job="west", alertname="HostInDoubt"}', value: 1}

  - name: a backup is remembered across leaders, and is due after a day
    interval: 5m
    input_series:
      - {series: 'tallow_recent_backups{job="east", instance="a", outcome="succeeded"}', values: 0x100 1x2 0x10 stale}
      - {series: 'tallow_recent_backups{job="east", instance="b", outcome="succeeded"}', values: _x115 0x230}
      - {series: 'tallow_recent_backups{job="west", instance="c", outcome="succeeded"}', values: 1x2 0x340}
      - {series: 'tallow_recent_backups{job="west", instance="c", outcome="failed"}', values: 0x333 1x5}
      - {series: 'tallow_recent_backups{job="young", instance="d", outcome="succeeded"}', values: _x300 0x40}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing", alertname=~"Backup.*"})
        eval_time: 28h
        exp_samples:
          - {labels: '{job="west", alertname="BackupOld"}', value: 1}
          - {labels: '{job="west", alertname="BackupFailed"}', value: 1}

  - name: the archive alerts when it stays behind or cannot prune, whichever leader reports it
    interval: 30s
    input_series:
      - {series: 'tallow_archive_lag_seconds{job="east", instance="a"}', values: 5x140 5+30x8 stale}
      - {series: 'tallow_archive_lag_seconds{job="east", instance="b"}', values: _x150 300+30x10}
      - {series: 'tallow_archive_lag_seconds{job="west", instance="c"}', values: 5x148 70 5x10}
      - {series: 'tallow_archive_other_claims{job="west", instance="c"}', values: 1x160}
      - {series: 'tallow_archive_failing{job="west", instance="c"}', values: 0x160}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing", alertname=~"Archive.*"})
        eval_time: 76m
        exp_samples:
          - {labels: '{job="east", alertname="ArchiveBehind"}', value: 1}
          - {labels: '{job="west", alertname="ArchiveNotPruned"}', value: 1}

  - name: a clock is in doubt in either direction, but not after a short outage
    interval: 1m
    input_series:
      - {series: 'tallow_expiry_lag_seconds{job="east"}', values: 600x30}
      - {series: 'tallow_expiry_lag_seconds{job="west"}', values: 172800x30}
      - {series: 'tallow_expiry_lag_seconds{job="north"}', values: -7200x30}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing", alertname="ClockInDoubt"})
        eval_time: 30m
        exp_samples:
          - {labels: '{job="west"}', value: 1}
          - {labels: '{job="north"}', value: 1}
