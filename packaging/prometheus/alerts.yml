# One scrape job per cluster, named as in prometheus.yml. docs/alerts.md has a runbook per alert.
# Planned maintenance raises none of them, unless it leaves no write slack or overruns its lease.
groups:
  - name: dodeca
    rules:
      - alert: DodecaNoLeader
        expr: >-
          max by (job) (up{job=~"dodeca.*"})
          unless max by (job) (dodeca_monitor_is_leader) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor reports that it leads; writes may be refused.

      - alert: DodecaHealthCritical
        expr: max by (job, code) (dodeca_cluster_health_check{severity="critical"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "dodeca status reports {{ $labels.code }}."

      # A monitor is down for as long as its rack is in maintenance.
      - alert: DodecaHealthWarning
        expr: >-
          max by (job, code)
          (dodeca_cluster_health_check{severity="warning",
          code!~"GROUPS_DEGRADED|MONITOR_DOWN|CERTIFICATE_EXPIRING|CLOCK_SKEW|DISK_ERRORS|MONITOR_DISK_LOW|NODE_FLAPPING|NODE_UNREACHABLE|GATEWAY_ISOLATED"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "dodeca status reports {{ $labels.code }}."

      - alert: DodecaMonitorDown
        expr: >-
          max by (job, monitor, rack) (dodeca_cluster_monitor_in_quorum) == 0
          unless on (job, rack) dodeca_cluster_lease_remaining_seconds > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Monitor {{ $labels.monitor }} is outside the quorum."

      - alert: DodecaNoWriteSlack
        expr: max by (job) (dodeca_cluster_groups{available_pieces="10"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} placement groups have exactly 10 available pieces."

      - alert: DodecaDegradedForADay
        expr: max by (job) (dodeca_cluster_health_check{code="GROUPS_DEGRADED"}) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Placement groups have lacked a piece for a day.

      - alert: DodecaCapacityLow
        expr: >-
          sum by (job, rack) (dodeca_cluster_live_bytes)
          / sum by (job, rack) (dodeca_cluster_capacity_bytes) > 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Rack {{ $labels.rack }} is {{ $value | humanizePercentage }} full."

      - alert: DodecaServerErrors
        expr: >-
          sum by (job) (rate(dodeca_gateway_errors_total{side="server"}[5m]))
          / sum by (job) (rate(dodeca_gateway_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail."

      - alert: DodecaLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum by (job, class, le)
          (rate(dodeca_gateway_request_duration_seconds_bucket{class=~"read|write"}[5m])))
          > on (job) group_left max by (job) (dodeca_cluster_latency_target_seconds)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of class {{ $labels.class }} is above client_latency_target."

      - alert: DodecaGatewayDown
        expr: >-
          max by (job, instance) (up{job=~"dodeca.*", role="gateway"})
          unless on (job, instance) dodeca_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} is down or not ready."

      - alert: DodecaAccessLogIncomplete
        expr: max by (job, instance) (increase(dodeca_gateway_access_log_dropped_lines_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} has dropped lines of its access log."

      - alert: DodecaGatewayLinkFailed
        expr: >-
          max by (job, code)
          (dodeca_cluster_health_check{code=~"NODE_UNREACHABLE|GATEWAY_ISOLATED"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateways cannot reach running nodes; dodeca status reports {{ $labels.code }}."

      - alert: DodecaRebalanceStalled
        expr: >-
          max by (job) (dodeca_cluster_rebalance_running == 1
          and changes(dodeca_cluster_rebalance_moved_bytes[10m]) == 0
          and changes(dodeca_cluster_rebalance_remaining_moves[10m]) == 0)
          unless on (job) dodeca_cluster_lease_remaining_seconds > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The rebalance has made no progress for an hour.

      - alert: DodecaDiskSlow
        expr: >-
          (histogram_quantile(0.99, rate(dodeca_node_commit_duration_seconds_bucket[5m])) > 1)
          * on (job, instance) group_left (name) dodeca_process_info
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Commits of node {{ $labels.name }} take over a second."

      - alert: DodecaDiskCorrupting
        expr: >-
          (increase(dodeca_node_background_bytes_total{cause="scrub"}[1d]) > 0)
          * on (job, instance) group_left (name) dodeca_process_info
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.name }} has repaired corrupt pieces."

      - alert: DodecaCertificateExpiring
        expr: max by (job) (dodeca_cluster_health_check{code="CERTIFICATE_EXPIRING"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A certificate expires soon; dodeca status names it.

      - alert: DodecaClockSkew
        expr: max by (job) (dodeca_cluster_clock_skew_seconds) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clocks of two processes differ by over 2 s.

      - alert: DodecaMonitorDiskLow
        expr: min by (job) (dodeca_monitor_free_bytes) < 256 * 2^20
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A monitor has under 256 MiB of free disk space.

      - alert: DodecaDiskErrors
        expr: sum by (job) (increase(dodeca_node_read_errors_total[1d])) > 0
        labels: {severity: warning}
        annotations:
          summary: A disk has failed reads; dodeca status names its node.

      - alert: DodecaNodeFlapping
        expr: max by (job) (dodeca_cluster_flapping_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A node keeps failing and returning; dodeca status names it.
