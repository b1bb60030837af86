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
