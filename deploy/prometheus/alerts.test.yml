# Run with `promtool test rules deploy/prometheus/alerts.test.yml`.
rule_files: [validator-alerts.yml, provider-alerts.yml]
tests:
  - name: A stall is reported after two minutes, and never at the first scrape
    interval: 1m
    input_series:
      - series: proofledger_certified_checkpoint_index{instance="stalled"}
        values: 7 8 8 8
      - series: proofledger_certified_checkpoint_index{instance="new"}
        values: _ _ _ 9
    alert_rule_test:
      - { alertname: CertificatesStalled, eval_time: 0m, exp_alerts: [] }
      - alertname: CertificatesStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: stalled }
            exp_annotations: { summary: stalled has seen no new certificate for two minutes }
  - name: The quorum is at risk when one more failure would end it
    interval: 1m
    input_series:
      - { series: 'proofledger_committee_stake{instance="four-of-five"}', values: 500x2 }
      - { series: 'proofledger_connected_stake{instance="four-of-five"}', values: 400x2 }
      - { series: 'proofledger_largest_connected_stake{instance="four-of-five"}', values: 100x2 }
      - { series: 'proofledger_committee_stake{instance="five-of-six"}', values: 600x2 }
      - { series: 'proofledger_connected_stake{instance="five-of-six"}', values: 500x2 }
      - { series: 'proofledger_largest_connected_stake{instance="five-of-six"}', values: 100x2 }
      - { series: 'proofledger_committee_stake{instance="six-of-seven"}', values: 700x2 }
      - { series: 'proofledger_connected_stake{instance="six-of-seven"}', values: 600x2 }
      - { series: 'proofledger_largest_connected_stake{instance="six-of-seven"}', values: 100x2 }
      - { series: 'proofledger_committee_stake{instance="three-of-three"}', values: 300x2 }
      - { series: 'proofledger_connected_stake{instance="three-of-three"}', values: 300x2 }
      - { series: 'proofledger_largest_connected_stake{instance="three-of-three"}', values: 100x2 }
    alert_rule_test:
      - alertname: QuorumAtRisk
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: five-of-six }
            exp_annotations:
              summary: five-of-six reaches at most 80% of stake, or one more failure would halt the chain
          - exp_labels: { instance: four-of-five }
            exp_annotations:
              summary: four-of-five reaches at most 80% of stake, or one more failure would halt the chain
  - name: A certificate is reported from 14 days before its expiry until it is renewed
    interval: 1m
    input_series:
      # 14 days and 90 s, and then 90 days.
      - series: proofledger_tls_certificate_expiry_timestamp_seconds{instance="north"}
        values: 1209690x2 7776000
    alert_rule_test:
      - { alertname: TlsCertificateExpiring, eval_time: 1m, exp_alerts: [] }
      - alertname: TlsCertificateExpiring
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: north }
            exp_annotations:
              summary: The TLS certificate of north has less than 14 days left; renew it and send SIGHUP
      - { alertname: TlsCertificateExpiring, eval_time: 3m, exp_alerts: [] }
  - name: A disk is reported below 4 GiB
    interval: 1m
    input_series:
      - { series: 'proofledger_disk_free_bytes{instance="full"}', values: 4000000000x5 }
      - { series: 'proofledger_disk_free_bytes{instance="spacious"}', values: 4300000000x5 }
    alert_rule_test:
      - alertname: DiskAlmostFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: full }
            exp_annotations:
              summary: full has less than 4 GiB of free disk space, and stops when it has none
  - name: A grace is reported after an hour, unless it has ended
    interval: 1m
    input_series:
      - { series: 'proofledger_in_grace{instance="forgotten"}', values: 1x60 }
      - { series: 'proofledger_in_grace{instance="ended"}', values: 1x58 0 0 }
    alert_rule_test:
      - { alertname: GraceNotEnded, eval_time: 59m, exp_alerts: [] }
      - alertname: GraceNotEnded
        eval_time: 60m
        exp_alerts:
          - exp_labels: { instance: forgotten }
            exp_annotations:
              summary: forgotten is still in the grace after a restart, in which nobody is slashed; the market can end it with market end-grace
  - name: A scrub is reported if it finds faults, or is older than 16 days
    interval: 1m
    input_series:
      - { series: 'proofledger_provider_scrub_faulty_slots{provider="1"}', values: 0x1 }
      - { series: 'proofledger_provider_scrub_faulty_slots{provider="2"}', values: 3x1 }
      - { series: 'proofledger_provider_scrub_timestamp_seconds{provider="1"}', values: -1382400x1 }
      - { series: 'proofledger_provider_scrub_timestamp_seconds{provider="2"}', values: -1382000x1 }
    alert_rule_test:
      - alertname: ProviderScrubFoundFaults
        eval_time: 1m
        exp_alerts:
          - exp_labels: { provider: "2" }
            exp_annotations:
              summary: Provider 2 has 3 slots without an intact file; the log of the scrub names them
      - alertname: ProviderScrubOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: { provider: "1" }
            exp_annotations: { summary: Provider 1 has completed no scrub for 16 days }
