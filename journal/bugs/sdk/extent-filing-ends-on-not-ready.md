# An extent challenge gave up early on `not_ready`

**Found in** a test of `retrieve --escalate` while validators were killed continuously. Six of 36 runs ended with an unknown result, and had to be resumed.

**Cause.** `file_extent_challenge` may wait for two response windows, but repeated a delivery only after `overloaded` or `undecided`. A delivery that ended with a restarting validator's `not_ready` ended the call.

**Fix.** It repeats that one too. **Test.** `extent_challenge_is_retried_after_the_retry_timeout`.
