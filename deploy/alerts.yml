# Example Prometheus alert rules. They expect the nodes under the job "splitkv".
groups:
  - name: splitkv-availability
    rules:
      - alert: SplitkvNodeDown
        expr: up{job="splitkv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SplitkvShardWithoutLeader
        expr: splitkv_leaderless_replicas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader. Run 'splitkv cluster status'."
      - alert: SplitkvShardStalled
        expr: splitkv_stalled_leaders > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No write can commit in {{ $value }} shards that {{ $labels.instance }} leads. The cause is {{ $labels.cause }}."
      - alert: SplitkvNodeUnhealthy
        expr: splitkv_unhealthy > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes no leadership. 'splitkv cluster status' gives the reason."
      - alert: SplitkvReplicaUnavailable
        expr: splitkv_unavailable_replicas > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot vote. 'splitkv node status' gives the reasons."
      - alert: SplitkvFrequentElections
        expr: increase(splitkv_raft_campaigns_total[10m]) > 10 + splitkv_replicas
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps starting elections. Check its network and disk."
      - alert: SplitkvCertificateExpiresSoon
        expr: splitkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

  - name: splitkv-load
    rules:
      - alert: SplitkvHighLatency
        expr: histogram_quantile(0.99, rate(splitkv_request_duration_seconds_bucket[1m])) > 0.025
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: SplitkvRejectingRequests
        expr: rate(splitkv_rejections_total[1m]) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests/s. Find the shard with 'splitkv shard list'."
      - alert: SplitkvHotPartition
        expr: splitkv_shard_hottest_partition_ratio > 0.5 and splitkv_shard_writes_per_second > 20000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "One partition takes {{ $value | humanizePercentage }} of shard {{ $labels.shard }}'s load, so a split cannot help."

  - name: splitkv-splits
    rules:
      # The backlog also grows during a copy cut, by design, so this looks at replay only.
      - alert: SplitkvReplayFallsBehind
        expr: deriv(splitkv_split_backlog_bytes[1m]) > 0 and splitkv_split_phase == 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The split backlog of shard {{ $labels.shard }} grows on node {{ $labels.node }}."
      - alert: SplitkvSplitNearsBufferCap
        expr: splitkv_split_buffer_time_to_cap_seconds < 300
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The split of shard {{ $labels.shard }} reaches its buffer cap on node {{ $labels.node }} in {{ $value | humanizeDuration }}."
      - alert: SplitkvSplitAborted
        expr: increase(splitkv_splits_aborted_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A split aborted on {{ $labels.instance }}. 'splitkv split list' gives the reason."
      - alert: SplitkvLongCutoverPause
        expr: |
          increase(splitkv_cutover_pause_seconds_count[10m])
            > ignoring (le) increase(splitkv_cutover_pause_seconds_bucket{le=~"2|2.0"}[10m])
        labels: {severity: critical}
        annotations:
          summary: "A cutover on {{ $labels.instance }} paused writes for more than 2 s."
      - alert: SplitkvShardStaysSaturated
        expr: max_over_time(splitkv_shard_saturated[1m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} saturates the {{ $labels.resource }} of {{ $labels.instance }}, and automation has not relieved it."

  - name: splitkv-disks
    rules:
      - alert: SplitkvDiskAlmostFull
        expr: splitkv_disk_free_bytes / splitkv_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left. A full disk refuses writes and aborts splits."
      - alert: SplitkvArchiveLag
        expr: splitkv_archive_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of a shard that {{ $labels.instance }} leads. `splitkv archive status` says why."
      - alert: SplitkvDiskDamage
        expr: increase(splitkv_scrub_damaged_files_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The scrub has found damaged files on {{ $labels.instance }}. The node repairs them; check its disk."
      - alert: SplitkvScrubOverdue
        expr: splitkv_scrub_age_ratio > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not verified all its files for twice --scrub-interval."
      - alert: SplitkvLogLinesDropped
        expr: increase(splitkv_dropped_log_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The standard error of {{ $labels.instance }} is blocked or closed, so log lines and audit records may be lost."
      - alert: SplitkvSlowLogSync
        expr: histogram_quantile(0.99, rate(splitkv_log_sync_duration_seconds_bucket[5m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "p99 of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: SplitkvStoragePressure
        expr: splitkv_storage_pressure_ratio > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Flushes and compactions on {{ $labels.instance }} fall behind its writes."
