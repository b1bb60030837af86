# Compact parents

**Problem.** At 100 validators a block cites about 90 parents. Their digests are 2.9 KB, sent to 99 peers.

**Options.** The starting design had a bitmap for the previous round and explicit references for weak links.
On five regions about 30 parents are weak, which would still be about 1.3 KB, so it was not built. The header has
one age byte per author and one hash instead. The signed format was compact from the start; the baseline sent
the digests beside it, and 3b763e5 stopped sending them.

**Gain alone** (`cargo bench -p proofledger-consensus --bench wide_area`, virtual time, no payload, no reputation,
measured on top of 43912e6; latencies are p50 / p99 in ms):

| Scenario | Digests | Bytes per block | Rounds/s | Secured | Commit |
| --- | --- | --- | --- | --- | --- |
| Healthy | sent | 3,105 | 12.5 | 220 / 440 | 377 / 603 |
| Healthy | omitted | 224 | 12.5 | 220 / 440 | 377 / 603 |
| 32% killed | sent | 2,932 | 8.0 | 332 / 497 | 571 / 695 |
| 32% killed | omitted | 224 | 8.0 | 332 / 497 | 571 / 695 |
| 32% broadcast to half | sent | 3,330 | 5.9 | 446 / 832 | 804 / 1,593 |
| 32% broadcast to half | omitted | 450 | 6.2 | 424 / 817 | 763 / 1,635 |

That is 3.6 MB/s less per validator. The benchmark has no bandwidth limit, so latency does not move. A missing parent
is fetched by position, so it needs no digest and still takes one round trip.

**A wrong guess.** A twin took two round trips: one for the child's digests, one for the twin. That looked like a
one-time cost, since an equivocator is no longer cited once detected. But when the quorum needs the equivocator it is
paid in every round. The simulator scenario `catch_up_with_a_slow_evaluator_stays_within_a_memory_limit` fell from
549 rounds to 344 and failed. Since 39a9a7f the first request also asks for the parents by known equivocators, and the
scenario passes unchanged.
