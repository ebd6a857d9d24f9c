# A Prometheus configuration for Coralreel. docs/monitoring.md explains it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

# Prometheus only evaluates the rules. Alertmanager sends the notifications.
alerting:
  alertmanagers:
    - static_configs:
        - targets: [localhost:9093]

scrape_configs:
  # The admin listener of every node, with a region label. /metrics needs no token.
  - job_name: coralreel
    scheme: https # For nodes that serve plain HTTP, delete scheme and tls_config from both jobs.
    tls_config:
      ca_file: coralreel-ca.crt # A copy of deployment/authority/ca.crt.
    static_configs:
      - targets: [east-0.example.com:7001, east-1.example.com:7001, east-2.example.com:7001]
        labels: { region: east }
      - targets: [central-0.example.com:7001, central-1.example.com:7001, central-2.example.com:7001]
        labels: { region: central }
      - targets: [west-0.example.com:7001, west-1.example.com:7001, west-2.example.com:7001]
        labels: { region: west }

  # Every controller.
  - job_name: coralreel-controller
    static_configs:
      - targets: [east-0.example.com:7005, central-0.example.com:7005, west-0.example.com:7005]

  # The whole cluster as seen from one node per region. Each scrape calls every node, so list no more.
  - job_name: coralreel-cluster
    scheme: https
    tls_config:
      ca_file: coralreel-ca.crt
    metrics_path: /v1/status/metrics
    scrape_interval: 1m
    scrape_timeout: 45s
    authorization:
      credentials_file: coralreel-admin.token # One line: the admin token.
    static_configs:
      - targets: [east-0.example.com:7001, central-0.example.com:7001, west-0.example.com:7001]
