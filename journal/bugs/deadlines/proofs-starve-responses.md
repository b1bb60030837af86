# A daemon with many slots and little CPU missed its responses

**Found in** the project's own records, as two misses of a random workload. A model that wrote none of the product then reproduced it: with 500,000 slots and 0.07 cores, up to 407 of 464 challenges were slashed.

**Cause.** The daemon spawned one task per proof at once, and each woke every 2 s to ask whether it was cancelled. Responses shared that queue. `get_progress` also scanned all obligations under the session's lock six
times a second, and a request's timeout counted the wait inside the client against the validator.

**Fix.** Proofs are spawned 16 at a time, with a yield in between. All requests together check for cancellation at most 1,000 times a second, and once when a period opens. `get_progress` reads a counter, and request timeouts add the local delay.
The number of running proofs is not limited, because hung files would hold all the permits.

**Test.** `many_proofs_neither_delay_a_response_nor_poll_for_their_cancellation`.

**Script.** 0 slashes for 464 challenges, and 74,553 proofs in 98 s, where there were under 10 a second. The control passes.

**Cost.** With n requests open, one that becomes unnecessary within a period can stay for n milliseconds.
