# An example for one cluster. The targets are the daemons' monitoring_listen addresses.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: dodeca
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: monitoring.crt
      server_name: dodeca
    authorization:
      credentials_file: viewer.token  # The output of `dodeca viewer-token`.
    honor_labels: true
    static_configs:
      - targets: ["10.0.1.2:7200", "10.0.2.2:7200", "10.0.3.2:7200"]
        labels: {role: monitor}
      - targets: ["10.0.1.11:7200", "10.0.1.12:7200"]
        labels: {role: node}
      - targets: ["10.0.0.5:7200"]
        labels: {role: gateway}

  # The size of each bucket and user, which only the leader reports.
  - job_name: s3-usage
    scrape_interval: 1m
    metrics_path: /usage
    scheme: https
    tls_config:
      ca_file: monitoring.crt
      server_name: dodeca
    authorization:
      credentials_file: viewer.token
    static_configs:
      - targets: ["10.0.1.2:7200", "10.0.2.2:7200", "10.0.3.2:7200"]
