# The final `Confirmed` of a response rested on one validator's terms

**Found in** the project's own review of version 3, by reading. A program that stopped after `Confirmed` could be slashed if the stream had given a false seed or deadline.

**Cause.** Witnesses promise without reading the evidence. The session checked it against the streamed terms, and reported the same event as for certified ones.

**Fix.** That case is now `ProvisionallyConfirmed`. `Confirmed` follows when a status shows the response as counted, or shows terms that the receipt covers. Plain receipts from more than 1/3 of stake need no such wait,
because an honest validator has checked the evidence.

**Test.** `status_corrects_a_response_that_was_covered_under_false_terms`, which used to expect the early event.

**The first version waited for the regular status,** up to 15 s, with no test of a bound, and the benchmark stopped its clock at the provisional event. A session now asks for the first status that can show the terms, at most twice per poll
interval, and the benchmark measures to the final event (`final_confirmation_of_a_response_does_not_wait_for_the_regular_status`). With three, the steady traffic in [the polling fix](../deadlines/polling-sustains-halt.md)'s scenario rose from 150 to 200 kbit/s, and links of 300 were saturated for 9 s after its partition.

**Cost.** `Confirmed` for a response, and the daemon's `confirmed_responses_total`, come 2 to 7.5 s after the challenge instead of one round trip. No signature covers the terms before a checkpoint does. A challenged provider sends up to twice as many status
queries. `SessionEvent` has a new variant.

**Superseded.** Sessions now answer only [endorsed terms](../../final-receipt.md), which deleted this fix and its tests.
