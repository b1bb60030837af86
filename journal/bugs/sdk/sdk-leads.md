# A panicking evidence source, a stream of junk, and proofs ahead of responses

**Found by** models that read the SDK and wrote none of it. None had been run.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A panic in `build_evidence` left up to 256 proofs without a retry | Nobody looked at the result of the blocking task | The panic is a failure of that one obligation | `sessions_confirm_past_a_censor_and_share_their_requests`, whose source now also panics |
| A validator could hide challenges for good by streaming junk | Junk closed the stream until the next status, and only an open stream was blamed | A stream whose events were mostly for old challenges or foreign slots is suspected when it is closed | `stream_of_junk_loses_its_turn_and_a_burst_of_challenges_does_not` |
| Queued proofs could go before a response until its deadline | A deadline that keeps moving is always about 96 rounds after the last status, so it always looked earlier | Once it has moved, proofs count as due half a response window later | `certified_response_goes_before_proofs_whose_deadline_keeps_moving` |

**Cost.** None measured. A build with `panic = "abort"` still ends at a panic.

**An eased test.** When sessions moved to certified receipts, the scenario of a Byzantine third under overload lost its proofs that start 20 rounds before the deadline. With them it missed 152 of 19,369 obligations.
The model was wrong for version 3: its queue of 1.2 s delayed the ordering, but moved no deadline. It now moves each period's deadline by the ledger's initial balance of 96 rounds, as late as the ledger does, and
`byzantine_third_causes_no_miss_of_late_proofs_in_an_overloaded_network` misses nothing in versions 3 and 4. The SDK did not change.

No client can fix version 2. The queue takes up to 24 rounds, so a proof that starts 20 rounds before the deadline is late even if every validator gets it at once. That stays an expected failure.

| Version 2: the latest start, in rounds before the deadline | Missed of 19,369 |
| --- | --- |
| 20, without a faulty validator | 80 |
| 20 | 163 |
| 44 | 39 |
| 64 | 4 |

With the 100 rounds that the guarantees ask for, `byzantine_third_causes_no_miss_in_an_overloaded_network` misses none.
