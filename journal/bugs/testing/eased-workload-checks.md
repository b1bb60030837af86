# Checks of the workloads had been eased, or had gaps

**Found by** models that reviewed the changed tests and wrote none of them.

| Check | Fault | Now |
| --- | --- | --- |
| The `receipts` workload crosses a deadline | It also passed if delayed proofs had moved both deadlines past the load | With a negative margin, each generator thread holds its last submission until the period has closed. The test again requires a late proof. That now holds by construction, so it shows the refusal, and no longer that a proof raced the deadline |
| Validators run at the generator's priority | Ten or more had a higher nice value, which included the `certificates` workload | It rises from the eleventh on, so no test has it. Larger committees keep it, because one machine then stands for the cores of thousands of providers |
| Each unanswered challenge was refused | An unknown result before `retry_timeout` counts as refused | Unchanged. The SDK gives up early only after validators have refused the challenge, and it rightly reports an unknown result, because a refused copy can still be filed. The old check would fail every overload |
| The span without a quorum | For `wipe` and `rollback` it opened after the deletions, so a busy machine could give a false alarm | All victims are killed first. `span_without_a_quorum_starts_before_the_disks_are_replaced` shows it |
| `only_the_request_after_a_timeout_reports_it` | It missed a header that reappears | Each of four answered requests has the header exactly if the one before it timed out |
| Keyed commitments | The load generator used unkeyed ones, so no workload ran the default scheme | They are keyed from a genesis of version 4 on. Half of the forgeries change a leaf, and half the signature |

**Cost.** A `compact` workload now signs and verifies one more signature per proof.

## No proof of `receipts` raced a deadline

The late proof had been dropped because a busy machine moved the deadlines. But they moved in all six runs without competing load, also with 0.3.0 and on tmpfs: proofs near a deadline are delayed, and moved each by about 100 rounds.
The stampede had long ended by then. With 0.3.0 no proof was late, and with the held submissions two were, so the assertion of before cannot pass on the load of before.

The proofs that a negative margin puts after the deadline now follow that deadline. A tenth of those that remain starts in each round from five before it, and the rest after the close.
In four traced runs, 120 or 131 started before the generator saw each close, and about 345 of a run were late. Beside 60 busy loops on one core, 63 and 108 did. The assertion is unchanged, and holds on any machine because at least one proof waits for the close.

**Still missing.** The faults have fixed rounds. The second covers the first close, and none covers the second close.
