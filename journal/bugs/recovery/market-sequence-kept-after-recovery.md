# A client's market operations failed for good after a recovery

**Found by** a model, by reading the code. A test with mock validators confirmed it; it was not run on real processes.

**How it showed.** After a recovery that abandoned some of its operations, every further operation of the same `Client` failed with an unknown result.

**Cause.** The client remembers its next sequence number, because a quorum can still report the one before. Only a lower certified checkpoint reset that, and a client that just sends market operations reads none.

**Fix.** It also forgets the number when an operation ends with `future_sequence`, which takes a whole `retry_timeout`. So one operation still fails, and its error names the sequence with which it stays valid.

**Rejected.** Trusting a lower report at once would let an operation pass for a duplicate of an identical predecessor whenever a quorum lags.

**Regression.** The change to restart manifests deleted both resets, on the wrong guess that the generation replaced them: nothing tied the number to it, and
`/v1/status` has no generation. Both are back. A client that sees a higher generation forgets the number at once.

**Test.** `market_sequence_follows_the_validators_again_after_a_recovery` fails without the fix.
