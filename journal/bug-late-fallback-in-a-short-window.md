# The SDK missed a challenge in a window of 2 s (open)

**Found by** the simulator, in seed 10016097 of a sweep of 30,000 at 7283bd5. It fails in the same way at cf09d10. The sweep's only other failure was the [acceptance after `unknown_signer`](bug-unknown-signer-of-acceptance.md).

**How it showed.** Three validators have 9 stake each, and twelve Byzantine ones have 1 each. The network is in version 4, with a window of 40 rounds of 50 ms. The SDK sent the response to challenge 18 to
small validators at 3.38, 3.76 and 4.28 s, and to more than 1/3 of stake at 4.96 s. The challenge was missed. `proofledger-sim replay 10016097` shows it.

**Cause.** Not traced. The wide send came at the end of the window, so start with the deadline that the session assumes for a streamed challenge.

**Fix.** None was tried.

**Test.** `known_issue_response_reaches_a_third_of_stake_too_late_in_a_short_window` is an expected failure.
