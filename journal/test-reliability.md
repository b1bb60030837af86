# Reliability of the tests

At 542dae3, `cargo test --workspace` passed on 2 cores: 1,108 tests in 30 minutes. Repeating the tests that start processes, with one
test per core, found no failure either. Running three or four per core did.

## Commands that read an older state

With 16 tests on 4 cores, one test saw a debt, queried its amount again, and waited in vain for the daemon to log that amount. Each command
asks a random validator, so the second one had probably read 0 from one that lagged. Many tests have this pattern.

| Option | Judgment |
| --- | --- |
| Fix each pair of commands | The next test brings the race back |
| Send every command to validator 0 | It no longer tests the choice of a validator, and a daemon can still be ahead |
| **Before each command, wait until every ready validator has the newest commit and certificate** | Chosen. The test of consecutive deposits and the load during upgrades skip the wait |

I expected a delay of 150 ms on the links to one validator to reproduce the race, but 41 test runs passed. With 700 ms, 1 of 15 runs read an
older state without the barrier, and 0 of 15 with it. So the barrier rests on its argument more than on these counts.

## Tests that still need enough CPU

Rounds advance in real time, so a test that must act within one period fails if it is starved. These three failed once each, with 12 tests
and up to 18 further networks on 4 cores:

| Test | Needs | Change |
| --- | --- | --- |
| `exactly_the_deleted_and_the_overwritten_file_are_slashed_and_explained` | A restored file is proved within a period of 8 s | It restores the file earlier in that period |
| `slow_directory_costs_no_other_slot_and_keeps_proving` | 1,500 proofs in each period of 4 s | None |
| `provider_commands_show_a_debt_and_a_pending_deposit` | A proof and a challenge in one period of 5 s. This cause is inferred, and the run had the delay of 700 ms | None |

## Planted bugs that survived

CI checks only that a planted bug still applies. Of 99 that were run, three survived:

| Planted bug | Cause | Fix |
| --- | --- | --- |
| A stalled disk, or a stalled evaluator, is reported as idle | The stampede scenarios stay within their limits on sends without that report | A test checks the report itself |
| A receipt on arrival | The `coverage` check ended each run first, so the `receipt` check went untested | The planted bug now omits the certified receipt |

The scenario that sheds challenges for slow evaluation also passes without the rule on the evaluation delay, because saturation sheds them too.
`only_challenges_are_shed_while_evaluation_is_late` catches that planted bug.

## Workloads and the memory test without enough CPU

`upgrade`, `agreement`, `crashes` and `compressed_trailers_of_answered_requests` had each failed on a busy machine. They were repeated with protocol version 4 beside busy loops.

| Cores | Runs | Failures |
| --- | --- | --- |
| 4, shared by those, `receipts` and 8 loops | 5 of each workload, and 10 of the memory test | None. The memory grew by 51 to 68 MiB, for a limit of 96 |
| 1 for each workload and 6 loops | 17 | None |
| 1 for all four workloads and 8 loops | 20 | One of `crashes` |

In that run, the seven validators shared a twelfth of a core, and their restart stopped the rounds for about 30 s. 95 challenges reached `retry_timeout`, which the test does not allow. Every verdict was right. Nothing was changed.

That run kept no logs, so the failure was reproduced with them. Four more runs of the last row passed, and so did `crashes` alone beside 45 loops. Beside 110 loops, 455 challenges timed out, again with every verdict right.
The rounds stopped for about 35 s. About 20 s passed before the killed validators began to restore, the slowest then took 10 s to serve, and a quorum signed 3 s after that.
So the time went into starting processes with 0.02 cores each, and no protocol timeout explains it. The SDK rightly gives up after its 30 s, and the test rightly requires an answer. It is no bug of the product, and so has no expected failure.
