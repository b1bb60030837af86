# Verifying slashes and finding forks

**Problem.** `verify` checked each file alone and ignored the fields beside a proof. `explain` and `slashes` printed one validator's claim.

**One slash needs all those of its checkpoint**, up to a million, because `slashes_digest` is a flat hash and signed formats cannot change.
So the verdict endpoint attaches the list if it has at most 128 slashes, and `explain` downloads it whatever its length. Without the list,
`verify` refuses a slash that contradicts the verdict or genesis, and reports any other as not verified. Failing instead would refuse
authentic files that validators have already served. A BLAKE3 slice proof was rejected without being built: slashes have two encoded lengths, so a slice
does not show where one starts.

| Median of 3, 4 validators and the command on 3 cores | Unverified | Verified |
| --- | --- | --- |
| `explain`, 100 slashes | 0.03 s | 0.05 s |
| `explain`, 2 million | 0.02 s | 0.43 s |
| `slashes --provider 7 --csv`, 2 million | 0.03 s | 0.42 s |
| `slashes --csv`, 2 million | 1.1 s, 29 MB | 1.0 s, 163 MB |

The reader fetches eight pages at a time, and skips checkpoints without slashes by a search over certificates. It takes the end of the list from the
newest certificate; before, an empty page could end a verified list early.

**Forks.** Each certificate, and each `previous_digest` under one, fixes the digest of an index. That misses two histories that close one period at different
indexes, so checkpoints that no hash chain connects are also compared by their counters. In a fork no receipt accuses its signer, since it may hold in the other history.
