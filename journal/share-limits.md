# Attempts on the three faults that the share audit left

This continues [share-audit.md](share-audit.md#what-remains). **All three faults are still in the product.** The changes below were
built, but are not merged. Only a draft has had an [independent test](share-audit.md#a-second-round-with-valid-evidence).

## Large submissions

There are two causes. `decode_request` decodes a body before it reserves the memory, on up to 8 threads at once. And each of the 12
verification threads appears to keep the working memory of its last jobs, since fewer threads lower the growth.

One address posted 256 requests over 64 concurrent connections. The node had 8 API threads and 12 verification threads on 4 cores,
in a lightly optimized build on a busy machine. The table has the growth of peak resident memory in MiB, for a limit of 96.

| Each request has | Before (1 run) | No huge pages (1 run) | Reserved while decoding (3 runs) | Also 2 threads per account (3 runs) | Instead 2 in each pool (1 run) |
| --- | --- | --- | --- | --- | --- |
| 4,096 copies of a challenge | 70 | 62 | 82 to 100 | 54 to 80 | 88 |
| 4,096 invalid market operations | 86 | 70 | 76 to 84 | 58 to 78 | 70 |
| 4,096 empty proofs | 98 | 86 | 88 to 118 | 64 | 72 |
| 130,000 empty openings | 120 | 136 | 76 to 94 | 52 to 66 | 68 |
| 100,000 short openings in JSON | 134 | 107 | 62 to 76 | 64 to 86 | 66 |

The last column is the candidate. Its cost in one large provider's throughput was not measured.

- One thread limit for both pools made a client's short request wait behind its long ones, which an existing test forbids.
- Reserving three more copies of each body, or 256 values ahead of the decoder, refused requests that existing tests expect to pass.
- A wrong guess: mimalloc's pages of 4 MiB are not the cause, because they are off by default.

The nine tests in `api_memory.rs` allow 120 MiB. In four runs with huge pages, three of them with these changes, the largest growth
was 82 to 84 MiB. `compressed_trailers_of_answered_requests`, which once took 121 MiB, took 64 to 68.

## False saturation

Subtracting a client's own work from its wait would hide a real overload by a few gateways, so it was not built. Instead the delay
meter can bound a wait by 8 times the measured time of verifying new evidence. In a unit test that assumes 60 µs per proof,
120 proofs a second then explain less than 100 ms, where saturation needs 300 ms.

The meter has this bound, but the API does not yet call `Batch::record_verification_time`, so it has no effect. It would only raise the
attack's cost, from 75 obligations a second to an estimated 600.

## A flood from new addresses

By reading, a plain connection waits in the fair queue behind thousands of handshakes before its credential is read, so an honest
address exceeds 8 connections. The candidate lets the first 10 polls skip that queue, as 4 do with TLS, and spares the newest quarter
of the connections. It has unit tests, but was not measured under a flood.
