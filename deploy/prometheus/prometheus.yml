# Scrapes the validators that validators.yml lists, as in `[{ targets: ["north.example.org:7200"] }]`.
# Paths are relative to this file.
global:
  scrape_interval: 5s
  evaluation_interval: 15s
rule_files: [validator-alerts.yml]
scrape_configs:
  - job_name: proofledger
    scheme: https
    tls_config:
      ca_file: ca.crt # delete tls_config if a public authority has issued the certificates
    file_sd_configs:
      - files: [validators.yml]
