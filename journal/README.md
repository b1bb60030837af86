# Journal

One file per design decision: the problem, the options with their numbers, and what failed. Current figures are in
[docs/reference/performance.md](../docs/reference/performance.md).

The bugs have [their own index](bugs/README.md), by area.

The tag `baseline` is commit **9582913**. It signs receipts at commit, sends explicit parents and has no reputation.
[baseline.md](baseline.md) compares it with protocol version 1, whose figures are [kept](version-1-figures.md).

Protocol version 3 replaced the data plane. Start with [payload streams](payload-streams.md). At commit **bd82b5a**,
`possession.toml` passes on 100 machines with 1 Gbit/s links, at a receipt p99 of 291 to 294 ms. Entries marked † describe a mechanism that it removed.

| Area | Entries |
| --- | --- |
| Streams | [the design and its alternatives](payload-streams.md), [the author](sender.md), [every controller](controllers.md), [the congestion signal](congestion-signal.md), [one tick](one-tick.md), [deadlines for writes](deadline-ticks.md), [what a message costs](fewer-messages.md), [receive windows and stake](windows-by-stake.md), [the mempool](mempool.md), [priorities on a connection](transport-priorities.md), [congestion control](congestion-control.md), [QUIC and packet loss](quic-and-loss.md), [where a receipt's time goes](receipt-latency.md) |
| Proofs | [the compact scheme](compact-proofs.md), [short proofs](short-proofs.md), [their review](review-short-proofs.md) |
| Upgrades | [scheduling a version](protocol-upgrades.md), [version 6 and the pin of version 5](version-6.md), [withholding support](upgrade-guard.md), [the restart manifest](restart-manifest.md), [what a machine knows](chain-knowledge.md), [detecting backups](detecting-backups.md), [what a recovery still gets wrong](limits-of-a-recovery.md), [the grace](restart-grace.md), [waived slots](bugs/recovery/waived-cheater.md), [the formats of version 5](version-5-formats.md), [what `verify` proves](verify-exit-codes.md) |
| Receipts | [Ed25519 or BLS](receipt-signatures.md), [at commit, from the DAG or acknowledged](direct-acknowledgements.md)†, [the round interval](round-interval.md), [a witness's promises](witness-promises.md)† |
| CPU | [where the time of the main job goes](time-breakdown.md), [100 machines with the new flow control](hundred-machines.md), [0.4.0 and version 5 on the scale model](scale-model-comparison.md) and [its faults with separate clients](faults-on-the-scale-model.md), [figures of earlier releases](earlier-figures.md), [100 validators on 32 cores](cpu-budget.md) and [in version 3](one-machine.md), [per block](consensus-cpu.md), [per commit](ledger-execution.md), [per request](api-request-cost.md), [highest load and overload](throughput.md), [ten times the load](tenfold.md), [what limits it](cost-per-byte.md), [its tail](tenfold-tail.md), [per submission](submission-cost.md), [signature attestations](signature-attestations.md), also [of key proofs](key-proof-attestations.md), [slowed clocks](slowed-clocks.md), [long runs, 250 validators and a grown market](long-and-large-runs.md), [half-aggregation](half-aggregation.md) |
| Consensus | [compact parents](compact-parents.md), [leader reputation](leader-reputation.md) and [its delay](ranking-delay.md), [invalid payloads](invalid-payloads.md), [the shared floor](shared-floor.md), [the equivocation budget](equivocation-budget.md), [a revealed history](revealed-history.md), [credit for referenced bytes](reference-credit.md)† |
| Challenges | [shared openings](shared-openings.md), [extent challenges](extent-challenges.md), [direct downloads](direct-downloads.md), [their independent test](review-retrieval.md) |
| Periods | [one pause rule](pause-rule.md) and [its independent test](review-pause.md), [evidence of an outage](outage-evidence.md) and [its independent test](review-outage-evidence.md), [witnessed outages](witnessed-outages.md), [inherited outages](inherited-outages.md), [shedding only the excess](challenge-budget.md), [postponed deadlines](postponed-deadlines.md), [deadlines that wait](closing-deadlines.md), [draining an overload](overload-drain.md) and [its measurements](overload-measurements.md), [its first seconds](overload-onset.md), [a partition's backlog](partition-backlog.md), [the seed chain](seed-chain.md) |
| Peers | [budgets](peer-budget.md), [slow links](slow-links.md), [validators that return](returning-validators.md), [starved catch-up](catch-up-starvation.md), [a livelock of sweeps](sweep-livelock.md), [a review of fetches](fetch-review.md), [conflicting histories](conflicting-histories.md), [snapshot pins](snapshot-pins.md), [recovery without a timeout](recovery-without-timeout.md), [the handover between epochs](epoch-handover.md) |
| Market | [records for billing](records.md), [a review of a market's life](review-market-life.md), [key rotation and the authority](key-rotation.md), [exits and maintenance](provider-exit.md), [offers](offers.md), [collateral](collateral.md), [the identity of a deposit](deposit-identity.md), [what decides a result](market-results.md), [a review of deposits and the daemon](review-market-and-daemon.md) |
| Disk | [block log](block-log.md), [segmented snapshots](segmented-snapshots.md), [verdict history](verdict-history.md), [verdict details](verdict-details.md), [what authenticates a catch-up](catch-up-design.md), [catching up on an hour](catch-up.md), [fetching fragments](fragment-fetching.md), [a pipelined backfill](backfill-pipeline.md), [a damaged history](history-damage.md), [an archive](history-archive.md) |
| Clients | [the sending policy](client-policy.md), [its copies](client-copies.md), [a final receipt](final-receipt.md) and [its independent test](review-final-receipt.md), [its balance](client-balance.md) and [its fallback](client-fallback.md), [a client that lacks CPU](client-local-delay.md), [few connections](client-connections.md), [following addresses](client-addresses.md), [spreading proofs](proof-spreading.md), [heartbeats](client-heartbeats.md), [restarts](client-restarts.md), [a window per connection](connection-window.md), [confirming session](confirming-session.md), [congestion](client-congestion.md)†, [provider daemon](provider-agent.md), [its disk scheduler](provider-disk-scheduler.md), [hung files](provider-hung-files.md), [worker processes](provider-workers.md), [copies of a file](provider-copies.md), [a thousand daemons](provider-daemons.md), [a slow censor](slow-censor.md)†, [challenge failover](challenge-failover.md), [volumes](provider-volumes.md), [limits on offers](provider-slot-limits.md) |
| Interfaces | [One way to read](one-way-to-read.md), [API limits](api-limits.md), [client isolation](client-isolation.md) and [shares](client-shares.md) with [their audit](share-audit.md) and [open limits](share-limits.md), [event streams](api-streams.md), [explorer](explorer.md) and [its refresh](explorer-refresh.md), [its alerts and lists](explorer-alerts-and-lists.md), [deployment](deployment.md), [stale answers](stalls-and-stale-answers.md), [verifying slashes](verifying-slashes.md), [CSV input](csv-input.md), [commands at scale](commands-at-scale.md), [unknown results](unknown-results.md), [billing queries](billing-queries.md), [admitting TLS handshakes](tls-handshake-admission.md) |
| Testing | [consensus](consensus-tests.md), [simulator](simulator-design.md), [its attackers](simulator-attackers.md), [its epochs](simulator-epochs.md), [its restarts](simulator-restarts.md), [its streams](simulator-streams.md), [its scenarios](simulator-scenarios.md), [its speed](simulator-speed.md) and [its findings](simulator-findings.md), [load generator](load-generator.md), [the check of postponements](deadline-check.md), [regional clients](regional-clients.md), [history checker](history-checker.md), [random workloads](random-workloads.md), [fuzzing](fuzzing.md), [the reproduction scripts](reproduction-scripts.md), [audit](audit.md), [the record check of version 5](record-check.md), reviews of [consensus](review-consensus.md), [version 2](review-version-2.md), [version 3](review-version-3.md), [the tests of version 4](review-version-4-tests.md), [the changed tests and the streams of version 5](review-flow-control.md), [the later streams and changed tests](review-streams-and-changed-tests.md), [the restarts](review-restarts.md) and [receipts](review-receipts.md), [reliability](test-reliability.md), [open weaknesses](open-test-weaknesses.md), [the time of CI](ci-time.md), [executing the guides](guide-runner.md), [one guide per role](role-guides.md) and [a newcomer's attempt](review-newcomer.md), [separate clients and unprivileged faults](separate-clients.md), [a review of the first changes after 0.5.0](review-release-5.md) |
| Structure | [preparing for epochs](restructuring.md), [follower and proposer](follower-and-proposer.md), [following a restart](following-a-restart.md), [changing the committee](committee-changes.md) and [its independent test](review-committee.md) |
