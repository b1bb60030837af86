# Open weaknesses of the tests

**Problem.** Before release 0.5.0, fault tests were loosened after they had failed, some checks could not fail, and some tests failed now and then. Models that wrote none of the product listed those at d998935a.

**Method.** Another model compared each item with the code of b469bdd1, on the way to 0.6.0, and read the changes to them up to 5b490134. It read the tests and the checkers, and **ran none of them**. So "unchanged" says nothing about today's rate of failures.
An *expected failure* asserts the right behavior inside `expect_failure`. It restores the test, and leaves the [bug](../docs/known-issues.md) open.

## Tests that were loosened

| Test | State | What is missing |
| --- | --- | --- |
| The wrapper `allow_failure`, which accepted both outcomes | Deleted | |
| `revealed_history_pauses_commits_for_less_than_a_second` | Restored: below 1 s for each of four seeds | |
| `lying_provider_puts_no_wrong_byte_into_the_output` | Restored: each case runs once | Its timeout is 10 s instead of 1 s, which is a margin and not deterministic |
| `fork_between_distant_checkpoints_is_reported` | It passes `--strict`, which is now the default | |
| The slow disk at a quarter of stake, the long backlog at little stake, the Byzantine validator that moves deadlines, and the bursts of one provider | Expected failures again | The fixes |
| The series of faulty anchors, the signer that is 70 s late, the equivocation budget of 64 MiB, and the copy with a new name | Expected failures again | The fixes. The budget's test has 64 validators instead of 4 |
| `assert_forwarding_lags`, `deadline_passes_although_overdue_promises_fill_the_windows` | The limit of 10 rounds is an expected failure, and each run has a looser bound | The fix. The second allows a move of 96 rounds |
| The backup that lacks only a promise | The node now detects restored files, and `stale_backups.rs` tests that with real processes. Images of whole machines have an expected failure | `backup_that_lacks_only_a_promise_costs_no_receipt_without_byzantine_validators` still excludes Byzantine validators |
| `EIO` after a failed sync | Open | `log_that_is_unreadable_after_the_synced_end_costs_only_a_new_mount` asserts the failed start, and is no expected failure |
| The unkeyed commitment | Open | `unkeyed_commitment_needs_the_masked_leaves_but_not_their_key` asserts the weakness, and no known issue lists it |
| The upgrade whose supporter has just stopped | Open | `bare_quorum_starts_the_version_although_a_supporter_has_just_stopped` asserts the rule that halts. Only the supporter that lagged first has an expected failure |
| `batching_costs_at_most_300_ms_if_the_needed_witnesses_promise_late` | Open | Each run may have a p50 of 321 ms instead of 320 |
| `long_catch_up_holds_no_more_than_the_commits_that_it_lacks` | Open | Its control need hold for only one of three seeds. The checker allows 1.5 times the fetched bytes |
| `Network` of the command tests | Open | It sets `heartbeat_sample_size` to 0. Only two networks in `outages.rs` restore the default, so the other command tests detect no outage |
| `recover_with` of the command tests | Open | It passes `--grace-rounds 60`, so its callers do not have the default grace |
| `load_with_usual_backlog` | Open | It still raises `backlog_bytes` of stored schedules to 32 KiB |
| The audit's false `insufficient_collateral` | Open | It counts only `undecided` answers within 2 s, and allows some |
| `uneven_disks_in_a_bare_quorum_add_only_their_syncs`, [changed](bugs/testing/latency-limit-within-the-noise.md) after the list was made | Its limit of 305 ms on one run's p50 became 297 ms on the mean of four | Each run may now have 315 ms |
| The test of receive windows in slow rounds, also changed since | It passed after 0.5.0, and is an expected failure since 71e4d857 removed the windows' growth | The fix |
| The limits on the dials and samples of a client's walk | Not compared | They [were raised](review-flow-control.md) with the rule |

These changes had been judged as strict as before, or concern deleted rules and scripts outside the repository, and were not compared again: the probes' expected failures, the span without a quorum in `bench`, the audit's filter for waived slots,
the [eased simulator checks](bugs/testing/eased-simulator-checks.md), the script of `assign` beside a lagging validator, and the tests of forged lists, the GC floor, distant validators, the slow directory, the abandoned slash and the candidate's backlog.

## Checks that are blind

All but the last two rows are open.

| Check | What is missing |
| --- | --- |
| The audit's pauses | `bound_overload_rounds` takes the paused rounds from the checkpoints, and asks for no cause. It allows twice those and the unpaused rounds of each hold. The mutation `postpone_without_cause` adds 276 rounds instead of 20 |
| The audit's deadlines | Without a slash that dates the announcement, `bound_announcement` has no upper bound |
| The audit's scenarios | None schedules an upgrade: its only `schedule_upgrade` is one that must be rejected. CI runs `local`, `local-epochs` and 22 s of overlapping faults, which reach no handover. So it runs neither `migration` nor a wipe at a handover beside a Byzantine validator |
| The pauses in `bench` | If a pause begins before the load, every pause through 104 rounds after the load's start is excused. So is any after the last verdict, any beside hostile providers, and any near evidence that took 150 ms, which a distant client's always does. The unpaused rounds of each hold, up to 96, are allowed too |
| The simulator's receipts | It accepts a receipt under any `key_index` |
| The simulator's extents | "Stored or missed" is not checked in any generation above 0 |
| The simulator's restarts | The operator always limits the grace, and the market never sends `end_grace`. `check_migration` requires certified checkpoints, operations and receipted evidence to survive, but not challenges |
| The simulator's heap | It is measured only when a process is dropped |
| [Two dropped mutants](ci-time.md) | Neither the signing floor's extra rounds nor corruption that is taken for a torn tail has a mutant |
| `provider drain` | It ignores the error of its sync, because the read then shows what the disk has. No test of `drain` makes that sync fail |
| The metric `in_grace` | No test reads it from a node. The alert's test supplies its own series |
| The guides | Any number matches, unless a block says `exact` |
| The fuzzers | CI only formats and lints them |
| The mass outage | CI has 60,000 dark slots with 10 real validators, 2 million slots with 4 simulated ones, and 80,000 slots with 100. The test with 100 validators and 2 million slots is ignored |
| Earlier releases | The four migrations and the rolling upgrade from real earlier binaries are ignored tests, which CI does not run |
| [Slow rounds after a stall](returning-validators.md#slow-rounds-after-a-stall); [the stall after all validators moved](committee-changes.md) | The journal still has no confirmed cause for either |
| A lasting Byzantine fault in `bench` | Nothing: it [no longer aborts the checker](bugs/testing/lasting-byzantine-fault-aborts-the-checker.md), and excuses only a limited delay |
| The retries of `lying_provider_puts_no_wrong_byte_into_the_output` | Nothing: see above |

## Tests that failed now and then

| Test | State |
| --- | --- |
| `return_after_a_short_pause_disturbs_no_client` | [Its cause is fixed](returning-validators.md#ready-while-suspended). It runs one seed by default |
| `revealed_history_pauses_commits_for_less_than_a_second` | [Its cause is fixed](bugs/consensus/answers-repeat-withheld-ancestors.md). A slow, bare quorum has an expected failure |
| `lying_provider_puts_no_wrong_byte_into_the_output` | Changed, as above |
| The list on a downlink that stalls | It is an expected failure now, and the bug is open |
| `long_catch_up_holds_no_more_than_the_commits_that_it_lacks` | Open, as above |
| `slow_directory_costs_no_other_slot_and_keeps_proving` | Unchanged. It needs 1,500 proofs in 4 s of real time |
| `exactly_the_deleted_and_the_overwritten_file_are_slashed_and_explained`, `provider_commands_show_a_debt_and_a_pending_deposit` | Unchanged. Each failed once, probably in a race with its period |
| `a_client_that_reads_a_burst_of_refusals_keeps_its_connection` | Unchanged, with [only a probable cause](bugs/testing/burst-of-refusals-on-a-busy-machine.md) |
| `compressed_trailers_of_answered_requests`, and the workloads `crashes` and `agreement` | Unchanged. They failed on busy machines. The workload `upgrade` no longer exists |
| `challenges_beyond_the_capacity_are_refused_and_slash_no_honest_provider` | Unchanged, but [fewer tests run beside it](bugs/testing/overload-workload-beside-a-full-machine.md), and a late generator [no longer counts refusals as lost](bugs/testing/refusals-counted-as-lost.md). That was not confirmed as the cause |
| `many_sessions_at_ten_times_the_link_capacity_miss_nothing` | Unchanged. Its fix was confirmed on only six schedules |
| Random schedules with a late upgrade | Open, with the expected failure `known_issue_supporter_that_lags_at_the_deadline_delays_the_upgrade_by_a_period` |
| Random workloads whose deadlines moved without a fault, on under a quarter of a core per validator | Not checked |
