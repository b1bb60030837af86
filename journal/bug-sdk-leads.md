# A panicking evidence source, a stream of junk, and proofs ahead of responses

**Found by** models that read the SDK and wrote none of it. None had been run.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A panic in `build_evidence` left up to 256 proofs without a retry | Nobody looked at the result of the blocking task | The panic is a failure of that one obligation | `sessions_confirm_past_a_censor_and_share_their_requests`, whose source now also panics |
| A validator could hide challenges for good by streaming junk | Junk closed the stream until the next status, and only an open stream was blamed | A stream whose events were mostly for old challenges or foreign slots is suspected when it is closed | `stream_of_junk_loses_its_turn_and_a_burst_of_challenges_does_not` |
| Queued proofs could go before a response until its deadline | A deadline that keeps moving is always about 96 rounds after the last status, so it always looked earlier | Once it has moved, proofs count as due half a response window later | `certified_response_goes_before_proofs_whose_deadline_keeps_moving` |

**Cost.** None measured. A build with `panic = "abort"` still ends at a panic.

**An eased test stays open.** When sessions moved to certified receipts, the scenario of a Byzantine third under overload lost its proofs that start 20 rounds before the deadline. With them it misses 152 of 19,369 obligations.
The model had changed too: its 1.2 s used to delay only the answer, and now delays the ordering, without the postponement that version 3 would give. The guarantees ask for 100 rounds. No fix was tried, and the expected failure is
`known_issue_late_proofs_are_missed_beside_a_byzantine_third_if_overload_moves_no_deadline`.
