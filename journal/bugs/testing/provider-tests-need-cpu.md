# Three provider tests fail when the CPU is short (open)

**Found by** the project's own [records](../../test-reliability.md#tests-that-still-need-enough-cpu): each had failed once on a busy machine.

**How it showed.** Four copies of all three ran at once on 4 cores, which is 48 validators with rounds of 50 ms, beside a compiler.

| Test | Failures in 4 runs |
| --- | --- |
| `slow_directory_costs_no_other_slot_and_keeps_proving` | 3 |
| `exactly_the_deleted_and_the_overwritten_file_are_slashed_and_explained` | 0 |
| `provider_commands_show_a_debt_and_a_pending_deposit` | 0 |

With five or six tests on those cores, all three passed in both runs.

**Cause.** The first is a test of throughput: it needs 1,500 proofs in each period of 4 s. In the two failures that were examined, no worker was stalled, and
the intact directory got four to five times as many proofs as the slow one (565 and 145, 1,083 and 228). So the sharing worked, and the CPU did not suffice. The other
two race their own commands against periods that advance in real time. That was not reproduced.

By reading, the two have fixed windows. The first must remove its files before period 1 opens, 8 s after genesis, and restore them within period 2. The second needs its proofs in period 0, of 5 s, and its
challenge before the slashes release the slot. Period 0 starts with the validators, so the start of the daemon counts against it.

**A second attempt**, after [each directory got a window](../provider/hung-files-drain-the-workers.md#third-attempt), used 3 cores of a machine with a load average of 400.

| Networks on 3 cores | The slow directory | The other two |
| --- | --- | --- |
| 12 | Failed 4 of 4, with at most 2 stalled workers. The slow directory got 75 to 178 proofs, and the intact one 640 to 1,334 | Passed 4 of 4 each |
| 20 | Not run | Passed 10 of 10 each |
| 3 to 5, beside other tests | Passed 3 of 3 | Passed 2 of 2 each |

In three of those four failures, both directories together got fewer than the 1,500 proofs that the test needs, so no order of the work would have passed. Starved validators probably slow the rounds too,
which would explain why the fixed windows of the other two hold.

The first test also failed once in a full test run at a load average of about 270, with 1,335 proofs in the period. Confined to one core each, the daemon passed it 3 of 3 times both before and after the windows, with equal counts.

**Fix.** None, and the tests are unchanged. The [drained worker pool](../provider/hung-files-drain-the-workers.md) was the one fault of the daemon that a short CPU had exposed.

**Rejected.** With an endless period, the first test could assert only the order of the proofs. That needs no CPU, but it would no longer check several periods, their
challenges and the cancellation of closed ones. An expected failure would hide a real loss of isolation. A network whose rounds the test advances would fix all three.

**A third measurement** confined each test to one core, with 0, 1 or 2 busy loops. The first passed 6 of 6 runs, and takes about 12 s of CPU time in 20 s. `thousands_of_hung_files_cost_no_slot_in_their_directory` passed 3 of 3, in 54 to 86 s,
against 36 s on 3 cores. It has no fixed window, and 120 s for each wait. Both are unchanged, because longer periods would weaken the first.
