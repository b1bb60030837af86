# The SDK missed a challenge in a window of 2 s

**Found by** the simulator, in seed 10016097 of a sweep of 30,000 at 7283bd5. It fails in the same way at cf09d10. The sweep's only other failure was the [acceptance after `unknown_signer`](unknown-signer-of-acceptance.md).

**How it showed.** Three validators have 9 stake each, and twelve Byzantine ones have 1 each. The network is in version 4, with a window of 40 rounds of 50 ms. The SDK sent the response to challenge 18 to
small validators at 3.38, 3.76 and 4.28 s, and to more than 1/3 of stake at 4.96 s. The challenge was missed.

**Cause.** The fallback starts after 40 rounds, so in such a window only the wide send of the last 16 rounds protects a response. The simulator runs the SDK's own policy, so real sessions had the same faults.
The first guess, a wrong deadline for a streamed challenge, was not the cause. 1,200 other timings of that schedule (`run --schedule 10016097`) gave two more misses, and three ways to delay that send:

| Faulty validators | Effect |
| --- | --- |
| Refuse just before the timeout | The refusal replaced the timeout with a backoff of another 350 ms. Together that took 14 of the 16 rounds |
| Serve a table that shows a busy network | The pause before the next table ran through the last 16 rounds, and only a check in those asks more than 1/3 of stake |
| Serve a false table, and then refuse | A refusal asks for no table, so every retry went to a single validator |

**Fix.** While the validators that were tried hold at most 1/3 of stake, a backoff in the last 16 rounds ends with the send's timeout. If the last table rules out the wide send, the session asks wide for tables instead.
The pause for a busy network ends when those rounds begin. A final rejection in them leads to the wide send too, instead of three more validators.

**Rejected.** A fallback after half a window would copy responses to every validator under a real overload, because validators do not report a response's postponement.

**Tests.** `slow_refusals_and_false_tables_cause_no_miss_in_a_short_window` has the three seeds. The three tests that end in `delay_the_wide_send_by_at_most_one_timeout` try 199 start times each, and fail without the fix.
With it, 2,400 timings of that schedule and 1,500 fresh schedules had no failure.

**Cost.** No copy is sent unless the last table shows an idle network. Under overload a session can ask for tables earlier, within the existing limit of one wide query in 200 ms.
