# Review of protocol version 2

A model that wrote none of the code read the ledger, the validator's boundary and the SDK for executions that break a promise.

## Faults

| Execution | Fix | Test |
| --- | --- | --- |
| A provider at zero collateral is slashed 0, deposits before the close and keeps its slots | The rest of the slash is a [debt](collateral.md) | `slash_that_finds_no_collateral_claims_a_later_deposit` |
| No certificate forms in period 0, so no session gets a status, and every provider is slashed | The first ordered certificate announces period 0 | `period_0_waits_for_the_first_certificate`, `sessions_prove_period_0_after_a_late_first_certificate` |
| Validators whose votes are needed certify only an old checkpoint. A response window runs while no status can expose a hidden challenge or a dropped response | Without a new certificate, a session rotates its stream and sends responses to more than 1/3 of stake | `streams_and_responses_reach_an_honest_validator_without_certificates` |

For the third, keeping more status views only makes the coalition wait longer. The rotation does not protect
a congested client, or a slot that the session's last status lacks. So in version 2 only a certificate whose statuses are still kept announces challenges,
and the rotation remains for version 1. We expected that rule to change every checker; it changed one condition in each of two models.
A fixed 8 checkpoints would not do: with a checkpoint in every round, an honest certificate is often older, and no challenge would ever be due.
A commit with several checkpoints also keeps the statuses of its first, because a coalition can certify that one alone.

The rotation first failed the policy's simulation with 15 misses in 19,100. Its modeled streams did not start with the open challenges, as real ones do.

## Found sound, by reading

| Area | Reason |
| --- | --- |
| Snapshots | Each skipped field is in the extension, is rebuilt, or is empty at a checkpoint. The challenge format's flag is restored from its marker |
| Status pages | Each change to an opening, an offer or a deposit marks its provider, and a new epoch marks all |
| The boundary | The earliest end never decreases. Suspended deadlines stay ordered and are not pruned. A closed ledger never answers `too_late` |
| Witnesses | An unseeded challenge and a future period release no promise. Owners change under one write lock |
| Openings | A receipt for a later member protects that member only. Seeds outlive their members |
| Withheld reveals | First ranks are drawn by a hash of the round, so no coalition holds every reveal round |
| Lost disks | Recovery cannot end in a closed epoch, and the signing floor restarts with the epoch |
| Bad closing votes | The budget for offenders is never lifted at a closing checkpoint. But the last repaired validator restarts with no offenders, and its handover moves everyone |
| Client values | Expiry rounds, sequences, deposits and periods use checked or bounded arithmetic |

## For a change of committee or parameters

- `Admission` keeps its first epoch and validator index.
- The first period of an epoch is covered by the old `slash_amount`.
- A witness in a new epoch can check evidence with the old parameters until its evaluator follows.

## Changed checks

The reviewer is a model that wrote none of these changes. It read them and ran no test.

| Commit | Check | Strictness | Judgment |
| --- | --- | --- | --- |
| 7e3b498 | The ledger model and the simulator announce challenges only by a recent certificate | Equal | Both restate the bound independently, and a new test covers ages 7 and 8 and version 1. The evaluator's test would also pass with 7 retained views instead of 8 |
| 059e077 | `run_evaluator` takes `input_count`; a new readiness test | Stricter | Existing tests still evaluate every input. The new one covers neither a restart nor an epoch boundary |
| 86d3fc5, 05d7619 | A block starts with one market operation | Equal | The second operation still follows the proofs. The two are identical, so only the mempool's test checks that the oldest is first |
| 93939ed | Ledger tests announce period 0 first; both models open it at checkpoint 1 | Equal | The assertions remain, and new tests cover a late first certificate |
| 93939ed | A healthy simulation may postpone period 0 | Looser | Justified by the new rule: at most by the first checkpoint round, and only with `period_rounds` below 45 |
| 93939ed | The benchmark accepts that postponement without a fault | Looser | Justified only for short periods or a late first checkpoint. It also applied to the default parameters, which need no postponement; that was then removed |
| d7a988f | Modeled streams start with the open challenges if `faulty_thirds` is 0 | Looser | Justified: real streams do so. Assertions and the streams of faulty scenarios are unchanged |
| 14e8566 | The audit dates a release by its offer | Stricter | It corrects the model, and an offer that outlives its release is a new violation with a mutation |
| 14e8566 | `local-upgrade` no longer requires `shared_misses` | Looser | Not justified by the commit. Only `local` still requires a missed shared opening, and it has no upgrade |
| 3f52d67 | The audit's driver resends after 30 rounds without confirmation | Equal checks, easier workload | Justified: the guarantee requires a provider to act on a stale status. A resend can mask a broken receipt while certificates stall |
| faabc16 | Collateral follows the slot count instead of being 250 | Stricter check, fewer exhausted providers | Justified: version 2 would leave those providers two slots. Every recorded balance is now checked, and `local-upgrade` requires a partial slash |

That reviewer also found two ways to report `ready` on a stale checkpoint. After a short restart, the validator now first evaluates its commits.
One that was paused across an epoch boundary is still `ready` until the next tick that sees its peers' blocks.
