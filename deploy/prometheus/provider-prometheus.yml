# Scrapes the provider daemon on this machine, and node_exporter for the result of the last scrub.
global:
  scrape_interval: 5s
  evaluation_interval: 15s
rule_files: [provider-alerts.yml]
scrape_configs:
  - job_name: proofledger-provider
    static_configs:
      - targets: ["127.0.0.1:9464"]
  - job_name: node
    static_configs:
      - targets: ["127.0.0.1:9100"]
