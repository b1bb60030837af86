# Prometheus alerting rules for a proofledger validator.
groups:
  - name: proofledger-validator
    rules:
      - alert: ValidatorDown
        expr: up{job="proofledger"} == 0 or proofledger_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} accepts no submissions"
      - alert: QuorumAtRisk
        expr: >
          proofledger_connected_stake < proofledger_committee_stake
          and (
            3 * (proofledger_connected_stake - proofledger_largest_connected_stake) <= 2 * proofledger_committee_stake
            or 5 * proofledger_connected_stake <= 4 * proofledger_committee_stake
          )
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} reaches at most 80% of stake, or one more failure would halt the chain"
      - alert: CertificatesStalled
        expr: proofledger_certified_checkpoint_index == proofledger_certified_checkpoint_index offset 2m
        annotations:
          summary: "{{ $labels.instance }} has seen no new certificate for two minutes"
      - alert: EvaluationLagging
        expr: proofledger_commit_index - proofledger_evaluated_commit_index > 8
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} needs more CPU to evaluate commits"
      - alert: SlowReceipts
        expr: histogram_quantile(0.99, rate(proofledger_receipt_latency_seconds_bucket[5m])) > 1
        for: 5m
        annotations:
          summary: "The receipt p99 of {{ $labels.instance }} is above 1 s"
      - alert: SheddingLoad
        expr: rate(proofledger_submitted_items_total{result="overloaded"}[5m]) > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} refuses submissions as overloaded"
      - alert: Equivocation
        expr: proofledger_equivocating_validators > 0
        annotations:
          summary: A validator signed two blocks for one round; see /v1/validators
      - alert: DuplicateValidatorKey
        expr: proofledger_peer_duplicate_key > 0
        annotations:
          summary: "Two processes use the key of validator {{ $labels.peer }}"
      - alert: PeerThrottled
        expr: rate(proofledger_peer_throttled_seconds_total[5m]) > 0.5
        for: 10m
        annotations:
          summary: "Validator {{ $labels.peer }} keeps exceeding its budget at {{ $labels.instance }}"
      - alert: UpgradeLacksSupport
        expr: proofledger_upgrade_period > 0 and proofledger_upgrade_stake < proofledger_committee_stake
        for: 10m
        annotations:
          summary: "Some validators lack the protocol version that is scheduled for period {{ $value }}"
      - alert: DeadlinesPaused
        expr: proofledger_paused == 1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} reports that an overload or an outage has paused deadlines"
      - alert: GraceNotEnded
        expr: proofledger_in_grace == 1
        for: 1h
        annotations:
          summary: "{{ $labels.instance }} is still in the grace after a restart, in which nobody is slashed; the market can end it with market end-grace"
      - alert: TlsCertificateExpiring
        expr: proofledger_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} has less than 14 days left; renew it and send SIGHUP"
      - alert: DiskAlmostFull
        expr: proofledger_disk_free_bytes < 4 * 2^30
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has less than 4 GiB of free disk space, and stops when it has none"
