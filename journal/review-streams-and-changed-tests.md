# Review of the later streams, the unlimited grace and the changed tests

**Problem.** A fault test may not be loosened, and its replacement needs a reader who did not write it. [The previous review](review-flow-control.md) ends at 4b038cb3. This one covers the commits after it through 59b17b42,
except 94927f76, caff4e76, 4179d742 and 3efdfc28, which had another reader.

**Method.** A model that wrote none of the changes read every removed line of a test, checker, mutant or workload, and the product changes named below. **It ran no Rust test and no benchmark**, so every figure here is the author's.

## Findings

| Finding | State |
| --- | --- |
| **1f9cab79 loosened two simulator tests**: a p50 from 320 to 323 ms, and the worst commit pause from 1 to 2 s | Tightened by 29eea356, but the second remains looser; see below |
| **A forgotten unlimited grace is silent.** No deadline passes, so every cheater escapes, but `proofledger_paused` stays 0 and certificates continue. That grace is the default whenever a quorum's `.period` records are missing | Fixed: the metric `in_grace` and the alert `GraceNotEnded`, which fires after an hour. A rule test covers the alert, but no test sees the metric at 1 |
| **All attesters can stop together.** With bbf7f8a5, none attested while its evaluation was 600 ms late. The evaluation window holds an overloaded evaluator at about that delay, so everybody would then verify every signature, and the overload would sustain itself. It costs throughput, and changes no result | Fixed by 5da3716a, which removes the condition. The loop was inferred, and never measured |

## Changed tests

| Test | Commit | Change | Verdict |
| --- | --- | --- | --- |
| `revealed_history_pauses_commits_for_less_than_a_second` | 1f9cab79, 29eea356 | From one seed below 1 s to a median of three below 1 s, and each below 1.7 s (at first 2 s, the cost of the design that it excludes) | **Still looser for a single run.** The old limit was false too: 2 of 30 seeds broke it before bbf7f8a5, and 4 after. The tail is the known issue `revealed-history`, whose cause is unknown. 25d4d1ac keeps the former limit inside `allow_failure`, which cannot fail the test |
| `batching_costs_at_most_300_ms_if_the_needed_witnesses_promise_late` | 1f9cab79, 29eea356 | From a p50 of 320 ms for one seed to a median of 320 for five, and 321 for each (at first 323 for one) | Accepted. The spread was 317 to 321 before the change, and the unchanged p99 now holds for five seeds |
| The bench's `late_certificate` | 5c49d12d | A pause after the last verdict needs no cause | Accepted. The cut is the first checkpoint with every period of the load and every challenge closed. Postponements and late closes are still checked on all checkpoints, and a test pins both sides of the cut |
| `assert_forwarding_lags` | 1f272397, 1d77b191 | The bounds fall to 0.5 and 1.5 uploads. The expected failure moves from each run to the worst | Stricter. An expected failure bounds nothing, and each run keeps its bound |
| `download_that_every_snapshot_restarts_still_ends` | 1f272397 | Moved to its own file | The same assertions |
| `validator_attests_only_while_the_larger_attesters_lack_stake` | bbf7f8a5 | The timeout of 16 rounds no longer exists | As strict. Both outcomes remain, and a new test replaces late, sporadic and stopped attesters |
| `attester_and_evaluation_agree_on_forged_evidence` | bbf7f8a5 | Two cases with a single proof, and a mutant | Stricter |
| The test of starvation in `starvation.rs` | f3d7d67c | It also checks the input interval | Stricter |
| `first_send_avoids_a_validator_whose_receipts_are_slow` | 34f574a3 | A further argument | Equal |
| The simulator's restarts, and `deadline_waits_for_the_next_status_poll_after_a_recovery` | 07298961 | They pass the former default grace | Equal. **No simulated schedule has the unlimited grace or `end_grace`**; only command and restart tests do |
| `recover_with` | 07298961 | A grace of 60 rounds instead of one response window | Accepted, but not equal. For `recovery_gives_the_events_to_validators_that_lost_their_disks` it was 20; that test asserts nothing about deadlines. In the other callers' networks the window is 60 or more |
| Two tests in `recover.rs` | 07298961 | They run `market end-grace` once a validator is ready | As strict: the new rule requires it, and they still expect no slash |
| `any_quorum_of_directories_keeps_the_receipted_proofs` | 07298961 | A recovery expects the unlimited grace | The rule changed on purpose; still exact |
| The simulator's deferral of a disk loss | 2c3217a4 | It no longer waits for a validator that has left | Stricter: the fault comes earlier |
| The reference ledger and checker | c695bfc4, 83ee5ca3 | Extents. `SlotChanged` may change only the customer, which must then match the reference | Accepted. After any restart the check "stored or missed" is off for the rest of the run, although only the manifest's extents need that |
| Random schedules | 83ee5ca3 | Half of the `compact` ones get extents, one sample and requests of at least 4,400 bytes | Accepted. The other half and the stored schedules are unchanged |
| The bench's generator and checks | db05b20f, 83ee5ca3, f61962de | Several tasks share the same arrival times. An extent that is neither delivered nor missed is an error | Equal, and stricter |
| The mutant `evidence_with_too_few_openings_counts` | f61962de | Rewritten; it now needs at least one opening | As strict: the bug is harder to detect |
| `prover/tests.rs` | 70b84d9c, f61962de | A fourth scheme, with its own limits | The earlier schemes keep theirs |
| `possession-tenfold.toml` | f61962de | Tuples at full detection instead of one keyed sample | Another workload: 71 MB/s instead of 59, but no key proofs to verify. Its figures do not compare with earlier ones |
| The scale model's scenarios | 6f3b7d46, 8158ef57 | New ones. `tenfold-slow-attester` has a delay instead of a slow CPU | No earlier scenario changed. The journal has the figures of both faults |
| `key_file_is_private_and_never_overwritten` | 51fae772 | Mode 640 is accepted, and seven modes are refused | The rule changed on purpose; the changelog says so |
| The provider's alert metrics, and `alerts.test.yml` | 51fae772 | Moved to `tools/deploy` and `deploy/prometheus` | Stricter: validators and dashboards too. CI runs both |
| `faults.test.js`, and the HTTP fixture | 36e779e0 | One failure expects the new warning and no lost quorum. A second customer | As strict |
| Ranges in `retrieval/files.rs` and `test_package.py` | 31bef0a7, c9f52976 | They pass the commitment, which a range now needs | The same assertions |
| `lying_provider_puts_no_wrong_byte_into_the_output` | ab5c554b | It repeats a download until the error has the expected text | **Looser for the text**, which one attempt of several must now have. Every attempt must still end as `incomplete`, and the checks of the output and the redirect are unchanged |
| The test of an untrusted certificate, and the forging mock | ab5c554b | A timeout of 24 h instead of 1 s. The mock drops an empty request instead of panicking | Stricter, because the command must give up by itself; and equal |
| `discarded_or_cancelled_deposit_is_applied_by_its_retry`, `follower_reports_that_printed_slashes_were_discarded` | 1c3191fd | They delete the `.period` records, which now prevent the fork that they need | The same fork and assertions. `stale_backups.rs` tests the new rule |
| `chain_continues_from_the_only_surviving_disk` | e7496907 | It also runs the printed next step | Stricter |
| The test of `describe_excessive_age` | 60045d19 | Moved with its function | Equal |
| `tools/audit`, and the test vectors | 95dacbc0, c695bfc4, f61962de, 85ba02bd | New formats. One vector of a version 5 manifest changed | No check was removed |

**"Four bytes moved two simulator tests"** in [the final receipt](final-receipt.md) changed no test, but both failures were real and only the encoding avoided them. The first is the first row above.
The second is still untraced: with another timing, a returning validator reported `ready` 4 ms before it could certify receipts. A plain receipt is no wrong answer, but the next change to a block's bytes can fail that test again.

## What held

| Attack | Why it fails |
| --- | --- |
| A forged key proof passes an attester that opens nothing | For a single proof it verifies the signature whether or not the inclusion proof is valid, which is a superset of what evaluation verifies. Both use `Shape::parse` with the same parameters |
| A provider makes an honest author an offender | Admission lists a single item only if all its evidence is valid. Submissions of several items are opened as before |
| Faulty attesters attest only some lists | The rest are verified by everybody. Skipping verification still needs more than 1/3 of stake for that list |
| Faulty witnesses among the hurried 80% promise late | The others still answer within 300 ms, and a receipt needs the same quorum |
| Lagging validators wait for each other's floors, which now travel with blocks | A validator that proposes nothing repeats its floor after about a second. I first took this for a deadlock |
| A flood of floors | Each still passes the peer's budget, and none is queued |
| Long sleeps between reads | They last at most 10 ms. A lost wake-up costs no more, because the socket event stays |
| One large write delays a block | Only if at most 64 KiB of fragments and no response are queued |
| The index of unordered lists diverges after a snapshot | It is rebuilt on decoding and after each commit |
| A second recovery shortens the unlimited grace | `extend_grace` keeps the later end |
| An `end_grace` of the lost history ends the new grace | The manifest extends the grace after its operations, and raises the market's sequence number |
| A provider withdraws during the unlimited grace | Notice and unbonding count periods, and none closes |

## The tests of release 0.4.0, compared again

Another model compared the tests of the simulator, consensus and the validator, and the fault tests of the commands, with those of ad9a83b. It read the changed assertions, and matched the names of deleted tests with the code that they covered.

| Test | Result |
| --- | --- |
| `revealed_history_pauses…` | Restored, after [a fix](bugs/consensus/answers-repeat-withheld-ancestors.md) |
| `return_after_a_short_pause…` | Unchanged. [Its cause](returning-validators.md#ready-while-suspended) is fixed |
| `known_issue_stall_raises_the_equivocation_budget…` | Its replacement had dropped an assertion that passed: with four validators, the stall ends within 30 s. That is a test again. Its limit of 64 MiB never held, and cannot together with that one |
| `catch_up_with_a_slow_evaluator…` | It needed the blocks of version 2, and the test with large fragments remains. The guarantees still cited it, so the check of the docs now finds such names |
| `validator_that_is_absent_for_two_epochs…` | Changed in 76a4c079 without mention: after a partition it now returns by a snapshot. A longer snapshot interval does not restore the case, because each close has a snapshot. The return by commits is still covered after a power cut |
| `customer_that_fills_the_limit…`; the suspension for small amounts; the backup that lacks a promise | Still looser, for the reasons in [the earlier review](review-flow-control.md) and [the challenge budget](challenge-budget.md). Restoring them would undo their rules |
| The tests of cutoffs, recovery plans, prefixes, probes and versions 1 to 4 | Deleted with their code |
