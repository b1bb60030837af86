# Ed25519 half-aggregation

**Decision: rejected.** It saves a quarter of the payload, but verification takes four to five times as long.

## Problem

Every validator receives and verifies every client signature. A submission with one `token` proof is
114 bytes, of which 64 are the signature. Half-aggregation lets a block's author replace the `s` halves
of all its signatures by one sum, without any help from the signers. Verification is one multiscalar
multiplication over 2n + 1 points, the same shape as batch verification, so in principle it saves 32 bytes at no cost.

## Experiment

Commit 4d18044 has `crates/types/examples/measure_half_aggregation.rs`. It aggregates real signatures
with 128-bit coefficients, and verifies with `optional_multiscalar_mul` of curve25519-dalek 5.1. Both
sides start from compressed keys and points. Keys are distinct, and messages have 50 bytes.

Microseconds per signature on one thread of an AMD EPYC with AVX-512 IFMA, in a portable release
build. Each figure is the best of 30 samples; ranges are over three runs on a loaded machine.

| Signatures | Bytes each, separate | Bytes each, aggregated | Batch verification | Verifying the aggregate | Aggregating |
| --- | --- | --- | --- | --- | --- |
| 11 (one block at 16,700/s) | 64 | 34.9 | 11.4 to 14.5 | 23.4 to 28.5 | 1.1 to 1.3 |
| 64 | 64 | 32.5 | 6.1 to 7.5 | 19.8 to 23.3 | 1.1 to 1.2 |
| 1,100 (one commit) | 64 | 32.0 | 4.4 to 5.7 | 20.3 to 24.7 | 1.1 to 1.3 |
| 4,096 | 64 | 32.0 | 4.3 to 5.1 | 21.1 to 22.2 | 1.2 to 1.4 |

## Why it lost

The gap is between libraries, not algorithms. Our batch verifier, commonware-cryptography-curve25519,
uses IFMA in a portable build, but its interface takes whole signatures and a random generator, not an
aggregate. curve25519-dalek uses IFMA only with a build flag, which was not measured here.

At 16,700 submissions a second, aggregation would save 0.5 MB/s per validator and raise verification
from 0.08 to 0.35 core. With 100 validators on 32 cores, each has 0.32 core in total. CPU is the limit and bandwidth is not.

Reconsider it if bandwidth becomes the limit and a verifier of the same speed accepts an aggregate.
