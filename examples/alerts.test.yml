# Run with `promtool test rules examples/alerts.test.yml`.
rule_files: [alerts.yml]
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
