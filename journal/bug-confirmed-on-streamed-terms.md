# The final `Confirmed` of a response rested on one validator's terms

**Found in** the project's own review of version 3, by reading. A program that stopped after `Confirmed` could be slashed if the stream had given a false seed or deadline.

**Cause.** Witnesses promise without reading the evidence. The session checked it against the streamed terms, and reported the same event as for certified ones.

**Fix.** That case is now `ProvisionallyConfirmed`. `Confirmed` follows when a status shows the response as counted, or shows terms that the receipt covers. Plain receipts from more than 1/3 of stake need no such wait,
because an honest validator has checked the evidence. Asking for a status after each response would confirm sooner, but add a request per challenge.

**Test.** `status_corrects_a_response_that_was_covered_under_false_terms`, which used to expect the early event.

**Cost.** `Confirmed` for a response, and the daemon's `confirmed_responses_total`, come up to 15 s later. `SessionEvent` has a new variant. The benchmark's confirmation latency ends at the provisional event, as before.
