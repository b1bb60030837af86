# CPU per received block

**Problem.** 100 validators on 32 cores each receive 1,500 blocks a second. In a profile of the `wide_area`
benchmark with real signatures, single signature checks took about half the time and the parent lookup, with its iterator closures, about 15%.

Time per block, three runs with all four builds side by side (`--bench wide_area -- real`). The machine had a load of
80 to 100, and each row is sorted. Each message is its own burst, which is the worst case for batching.

| Build | µs per block | Secured p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- |
| Before (57a5c58) | 36.0, 37.6, 45.7 | 192 / 324 | 307 / 453 |
| Parent lookup inlined (78e7aa2) | 38.0, 39.2, 46.6 | the same | the same |
| Verification delayed until needed (4767c9a) | 21.7, 25.0, 25.5 | the same | the same |
| Plain loops over parents, one copy fewer (96928a4) | 18.4, 20.8, 24.4 | the same | the same |

Inlining alone gained nothing, contrary to its commit message.

A fixed delay would fill batches too, but would be paid on each hop of a receipt. Blocks are instead queued, for at most 20 ms,
until their claimed stake could complete a round's quorum, pass 1/3 of the next round or secure an own block, or until a
proposal or a fetch is due. No latency figure changed.

What remains: Ed25519 batches 38%, BLAKE3 18% (mostly the 3 KB of parent digests), parent lookups 13%. At 1,500 blocks a
second that is about 0.03 core without decoding, which was the budget for consensus and the ledger together.
