# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a two-hour lease on a rack with a monitor raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="dodeca", instance="m1", role="monitor"}', values: 0x120}
      - {series: 'up{job="dodeca", instance="m2", role="monitor"}', values: 1x120}
      - {series: 'up{job="dodeca", instance="n1", role="node"}', values: 0x120}
      - {series: 'dodeca_monitor_is_leader{job="dodeca", instance="m2"}', values: 1x120}
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="GROUPS_DEGRADED", severity="warning"}', values: 1x120}
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="MONITOR_DOWN", severity="warning"}', values: 1x120}
      - {series: 'dodeca_cluster_monitor_in_quorum{job="dodeca", monitor="mon1", rack="r01"}', values: 0x120}
      - {series: 'dodeca_cluster_lease_remaining_seconds{job="dodeca", node="r01n01", rack="r01"}', values: 7200-60x120}
      - {series: 'dodeca_cluster_groups{job="dodeca", available_pieces="11"}', values: 4096x120}
      - {series: 'dodeca_cluster_groups{job="dodeca", available_pieces="10"}', values: 0x120}
      - {series: 'dodeca_cluster_rebalance_running{job="dodeca"}', values: 1x120}
      - {series: 'dodeca_cluster_rebalance_moved_bytes{job="dodeca"}', values: 5x120}
      - {series: 'dodeca_cluster_rebalance_remaining_moves{job="dodeca"}', values: 5x120}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 119m, exp_samples: []}

  - name: a leader change is no alert, and a missing leader is
    interval: 1m
    input_series:
      - {series: 'up{job="dodeca", instance="m1"}', values: 1x20}
      - {series: 'dodeca_monitor_is_leader{job="dodeca", instance="m1"}', values: 1 1 0x18}
      - {series: 'dodeca_monitor_is_leader{job="dodeca", instance="m2"}', values: 0 0 0 1 1 stale}
    alert_rule_test:
      - {alertname: DodecaNoLeader, eval_time: 3m}
      - alertname: DodecaNoLeader
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: critical}
            exp_annotations: {summary: No monitor reports that it leads; writes may be refused.}

  - name: health codes fire after their delays, across a leader change
    interval: 1m
    input_series:
      - {series: 'dodeca_cluster_health_check{job="dodeca", instance="m1", code="NODE_DOWN", severity="warning"}', values: 1x4 stale}
      - {series: 'dodeca_cluster_health_check{job="dodeca", instance="m2", code="NODE_DOWN", severity="warning"}', values: _x5 1x10}
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="WRITES_AT_RISK", severity="critical"}', values: 0 1 1 0x10}
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="GROUPS_DEGRADED", severity="warning"}', values: 1x1440}
    alert_rule_test:
      - {alertname: DodecaHealthWarning, eval_time: 9m}
      - alertname: DodecaHealthWarning
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dodeca, code: NODE_DOWN, severity: warning}
            exp_annotations: {summary: dodeca status reports NODE_DOWN.}
      - alertname: DodecaHealthCritical
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: dodeca, code: WRITES_AT_RISK, severity: critical}
            exp_annotations: {summary: dodeca status reports WRITES_AT_RISK.}
      - {alertname: DodecaHealthCritical, eval_time: 3m}
      - alertname: DodecaDegradedForADay
        eval_time: 1d
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: Placement groups have lacked a piece for a day.}

  - name: a failed link between gateways and nodes raises one alert
    interval: 1m
    input_series:
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="NODE_UNREACHABLE", severity="warning"}', values: 1x20}
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="GATEWAY_ISOLATED", severity="warning"}', values: 0x5 1x15}
    alert_rule_test:
      - alertname: DodecaGatewayLinkFailed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: dodeca, code: NODE_UNREACHABLE, severity: warning}
            exp_annotations: {summary: Gateways cannot reach running nodes; dodeca status reports NODE_UNREACHABLE.}
      - {alertname: DodecaHealthWarning, eval_time: 20m}

  - name: the state of the cluster
    interval: 1m
    input_series:
      - {series: 'dodeca_cluster_monitor_in_quorum{job="dodeca", monitor="mon1", rack="r01"}', values: 0x70}
      - {series: 'dodeca_cluster_monitor_in_quorum{job="dodeca", monitor="mon2", rack="r02"}', values: 1x70}
      - {series: 'dodeca_cluster_groups{job="dodeca", available_pieces="10"}', values: 9x70}
      - {series: 'dodeca_cluster_live_bytes{job="dodeca", rack="r01"}', values: 81x70}
      - {series: 'dodeca_cluster_live_bytes{job="dodeca", rack="r02"}', values: 80x70}
      - {series: 'dodeca_cluster_capacity_bytes{job="dodeca", rack="r01"}', values: 100x70}
      - {series: 'dodeca_cluster_capacity_bytes{job="dodeca", rack="r02"}', values: 100x70}
      - {series: 'dodeca_cluster_rebalance_running{job="dodeca"}', values: 1x80}
      - {series: 'dodeca_cluster_rebalance_moved_bytes{job="dodeca"}', values: 0+1x5 5x75}
      - {series: 'dodeca_cluster_rebalance_remaining_moves{job="dodeca"}', values: 5x80}
    alert_rule_test:
      - alertname: DodecaMonitorDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dodeca, monitor: mon1, rack: r01, severity: warning}
            exp_annotations: {summary: Monitor mon1 is outside the quorum.}
      - alertname: DodecaNoWriteSlack
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: 9 placement groups have exactly 10 available pieces.}
      - alertname: DodecaCapacityLow
        eval_time: 1h
        exp_alerts:
          - exp_labels: {job: dodeca, rack: r01, severity: warning}
            exp_annotations: {summary: Rack r01 is 81% full.}
      - {alertname: DodecaRebalanceStalled, eval_time: 70m}
      - alertname: DodecaRebalanceStalled
        eval_time: 80m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: The rebalance has made no progress for an hour.}

  - name: gateways
    interval: 1m
    input_series:
      - {series: 'up{job="dodeca", instance="g1", role="gateway"}', values: 1x30}
      - {series: 'dodeca_ready{job="dodeca", instance="g1", role="gateway"}', values: 1x30}
      - {series: 'up{job="dodeca", instance="g2", role="gateway"}', values: 0x30}
      - {series: 'dodeca_gateway_errors_total{job="dodeca", side="server"}', values: 0+2x30}
      - {series: 'dodeca_gateway_errors_total{job="dodeca", side="client"}', values: 0+50x30}
      - {series: 'dodeca_gateway_request_duration_seconds_count{job="dodeca"}', values: 0+100x30}
      - {series: 'dodeca_cluster_latency_target_seconds{job="dodeca"}', values: 0.1x30}
      - {series: 'dodeca_gateway_request_duration_seconds_bucket{job="dodeca", class="write", le="0.1"}', values: 0+98x30}
      - {series: 'dodeca_gateway_request_duration_seconds_bucket{job="dodeca", class="write", le="1"}', values: 0+100x30}
      - {series: 'dodeca_gateway_request_duration_seconds_bucket{job="dodeca", class="write", le="+Inf"}', values: 0+100x30}
      - {series: 'dodeca_gateway_request_duration_seconds_bucket{job="dodeca", class="read", le="0.1"}', values: 0+100x30}
      - {series: 'dodeca_gateway_request_duration_seconds_bucket{job="dodeca", class="read", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - alertname: DodecaGatewayDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: dodeca, instance: g2, severity: warning}
            exp_annotations: {summary: Gateway g2 is down or not ready.}
      - alertname: DodecaServerErrors
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: critical}
            exp_annotations: {summary: 2% of the S3 requests fail.}
      - alertname: DodecaLatencyHigh
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: dodeca, class: write, severity: warning}
            exp_annotations: {summary: The p99 latency of class write is above client_latency_target.}

  - name: disks
    interval: 1m
    input_series:
      - {series: 'dodeca_process_info{job="dodeca", instance="n1", name="r01n01"}', values: 1x30}
      - {series: 'dodeca_node_commit_duration_seconds_bucket{job="dodeca", instance="n1", le="1"}', values: 0+90x30}
      - {series: 'dodeca_node_commit_duration_seconds_bucket{job="dodeca", instance="n1", le="10"}', values: 0+100x30}
      - {series: 'dodeca_node_commit_duration_seconds_bucket{job="dodeca", instance="n1", le="+Inf"}', values: 0+100x30}
      - {series: 'dodeca_node_background_bytes_total{job="dodeca", instance="n1", cause="scrub"}', values: 0x10 4096x20}
    alert_rule_test:
      - alertname: DodecaDiskSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: dodeca, instance: n1, name: r01n01, severity: warning}
            exp_annotations: {summary: Commits of node r01n01 take over a second.}
      - {alertname: DodecaDiskCorrupting, eval_time: 10m}
      - alertname: DodecaDiskCorrupting
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: dodeca, instance: n1, name: r01n01, cause: scrub, severity: warning}
            exp_annotations: {summary: Node r01n01 has repaired corrupt pieces.}

  - name: early warnings have alerts of their own
    interval: 1m
    input_series:
      - {series: 'dodeca_cluster_health_check{job="dodeca", code="CERTIFICATE_EXPIRING", severity="warning"}', values: 1x20}
      - {series: 'dodeca_cluster_clock_skew_seconds{job="dodeca"}', values: 600x20}
      - {series: 'dodeca_monitor_free_bytes{job="dodeca", instance="m1"}', values: 1000000x20}
      - {series: 'dodeca_node_read_errors_total{job="dodeca", instance="n1"}', values: 0 0 1x18}
      - {series: 'dodeca_cluster_flapping_nodes{job="dodeca"}', values: 1x20}
    alert_rule_test:
      - {alertname: DodecaHealthWarning, eval_time: 15m}
      - alertname: DodecaCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: A certificate expires soon; dodeca status names it.}
      - alertname: DodecaClockSkew
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: The clocks of two processes differ by over 2 s.}
      - alertname: DodecaMonitorDiskLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: A monitor has under 256 MiB of free disk space.}
      - alertname: DodecaDiskErrors
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: A disk has failed reads; dodeca status names its node.}
      - alertname: DodecaNodeFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: dodeca, severity: warning}
            exp_annotations: {summary: A node keeps failing and returning; dodeca status names it.}

  - name: only the gateway that has just dropped lines of its access log raises an alert
    interval: 1m
    input_series:
      - {series: 'dodeca_gateway_access_log_dropped_lines_total{job="dodeca", instance="g1"}', values: 7x10}
      - {series: 'dodeca_gateway_access_log_dropped_lines_total{job="dodeca", instance="g2"}', values: 0x5 3x4}
    alert_rule_test:
      - alertname: DodecaAccessLogIncomplete
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dodeca, instance: g2, severity: warning}
            exp_annotations: {summary: Gateway g2 has dropped lines of its access log.}
