# Prometheus alerting rules for `proofledger provider run --metrics-address`.
groups:
  - name: proofledger-provider
    rules:
      - alert: ProviderDown
        expr: up{job="proofledger-provider"} == 0
        for: 15s
        annotations:
          summary: "{{ $labels.instance }} is down, so its challenges go unanswered"
      - alert: ProviderOnWrongChain
        expr: proofledger_provider_wrong_chain == 1
        annotations:
          summary: "The genesis file of {{ $labels.instance }} is of another chain"
      - alert: ProviderStatusStale
        expr: proofledger_provider_status_stale == 1
        for: 15s
        annotations:
          summary: "{{ $labels.instance }} gets no current status from any validator"
      - alert: ProviderChainHalted
        expr: proofledger_provider_chain_halted == 1
        annotations:
          summary: "The validators that {{ $labels.instance }} reaches certify no new checkpoint"
      - alert: ProviderDeadlineAtRisk
        expr: proofledger_provider_deadline_at_risk == 1
        annotations:
          summary: "{{ $labels.instance }} may miss a deadline; its log names the cause"
      - alert: ProviderChallengesAtRisk
        expr: proofledger_provider_challenges_at_risk > 0
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} unanswered challenges near their deadlines"
      - alert: ProviderSlashed
        expr: proofledger_provider_recently_slashed == 1
        annotations:
          summary: "{{ $labels.instance }} was slashed; run `proofledger provider status`"
      - alert: ProviderCollateralLow
        expr: proofledger_provider_collateral_low == 1
        annotations:
          summary: "One missed period would exhaust the collateral of {{ $labels.instance }} or release slots"
      - alert: ProviderDebtIncreased
        expr: delta(proofledger_provider_debt[1d]) > 0
        annotations:
          summary: "{{ $labels.instance }} has a new debt, and that much collateral covers no slot"
      - alert: ProviderSlotsReleased
        expr: proofledger_provider_released_slots > 0
        annotations:
          summary: "{{ $labels.instance }} has lost {{ $value }} slots for lack of collateral"
      - alert: ProviderOffersPending
        expr: proofledger_provider_pending_offers > 0
        for: 1h
        annotations:
          summary: "{{ $labels.instance }} cannot accept {{ $value }} offers; its log names the reasons"
      - alert: ProviderSlotsEvicted
        expr: proofledger_provider_evicted_slots > min_over_time(proofledger_provider_evicted_slots[1d])
        annotations:
          summary: "{{ $labels.instance }} has lost {{ $value }} slots by eviction"
      - alert: ProviderFilesUnavailable
        expr: increase(proofledger_provider_evidence_failures_total[5m]) > 0
        annotations:
          summary: "{{ $labels.instance }} cannot read some files; run `proofledger provider scrub`"
      - alert: ProviderDiskHung
        expr: proofledger_provider_longest_disk_call_seconds > 10
        annotations:
          summary: "A read on {{ $labels.instance }} has hung for {{ $value }} s; its log names the file"
      - alert: ProviderStateDiskFailing
        expr: >-
          increase(proofledger_provider_state_errors_total[1h]) > 0
          or increase(proofledger_provider_lost_receipts_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} cannot store trees or receipts"
      - alert: ProviderSummariesUnprotected
        expr: proofledger_provider_unprotected_summaries > 0
        annotations:
          summary: "{{ $labels.instance }} cannot protect the tuple summaries of {{ $value }} files; its log says why"
      - alert: ProviderNeedsUpgrade
        expr: proofledger_provider_unsupported_version > 0
        annotations:
          summary: "{{ $labels.instance }} needs a release with protocol version {{ $value }}"
      # These two read the file of `provider scrub --metrics-file`, which node_exporter serves.
      - alert: ProviderScrubFoundFaults
        expr: proofledger_provider_scrub_faulty_slots > 0
        annotations:
          summary: "Provider {{ $labels.provider }} has {{ $value }} slots without an intact file; the log of the scrub names them"
      - alert: ProviderScrubOverdue
        expr: time() - proofledger_provider_scrub_timestamp_seconds > 16 * 86400
        annotations:
          summary: "Provider {{ $labels.provider }} has completed no scrub for 16 days"
