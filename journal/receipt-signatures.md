# Certified receipts: Ed25519 or BLS

## Problem

A certified receipt holds the promises of a quorum. With Ed25519 that is one signature per signer, 4.3 KB at 100 validators, in every
answer to a client. One BLS signature has 48 bytes, and validators already have BLS keys for certificates.

## Measurement

`cargo run --release --example measure_receipts` times the functions that sign and verify promises, and for BLS those of certificates,
which also sign one digest. No BLS receipt was built, so there is no code to remove. Each figure is the median of 301 calls, in the
middle one of three runs. They ran on one core of a busy AMD EPYC, in the `dev` build, whose dependencies are fully optimized.

| Validators, signers | Scheme | Signatures, bytes | Witness signs, µs | Author aggregates and verifies, µs | Provider verifies, µs |
| --- | --- | --- | --- | --- | --- |
| 4, 3 | Ed25519 | 192 | 10 | 63 | 63 |
| | BLS | 48 | 202 | 1,506 | 1,452 |
| 40, 27 | Ed25519 | 1,728 | 10 | 345 | 345 |
| | BLS | 48 | 199 | 2,015 | 1,488 |
| 100, 67 | Ed25519 | 4,288 | 10 | 692 | 692 |
| | BLS | 48 | 198 | 2,903 | 1,566 |
| 200, 134 | Ed25519 | 8,576 | 10 | 1,322 | 1,322 |
| | BLS | 48 | 201 | 4,282 | 1,720 |

The header, the bitmap of signers and the Merkle paths are the same in both encodings. Ed25519 needs no aggregation: the author and the
provider verify the same batch. One promise alone takes 20 µs to verify with Ed25519 and 1,430 µs with BLS.

The following is computed from those figures, for 100 validators that each send a fragment every 20 ms.

| | Ed25519 | BLS |
| --- | --- | --- |
| Cores of a validator to sign 5,000 promises a second | 0.05 | 0.99 |
| Cores to certify its own 50 fragments a second | 0.03 | 0.15 |
| Time to find one bad promise among 67 | 1.3 ms | 96 ms |
| Signature bytes that a validator sends to clients, at 167 receipts a second | 716 KB/s | 8 KB/s |
| Receipts that a provider verifies per second on one core | 1,450 | 640 |

## Decision

Ed25519 stays. BLS would cost each validator one more core, and each provider twice the time, to save 5.7 Mbit/s per validator, which is
0.6% of a 1 Gbit/s link. The expected advantage of BLS, cheap verification, does not exist at this size: its pairings cost as much as a
batch of about 150 Ed25519 signatures, and the lines would cross only at roughly 280 validators.

No slower core was available. On one that is ten times slower, a provider would still verify 145 receipts a second. Verification is once
per fragment and process, and the daemon packs up to 32 KiB of proofs into a submission.

## What the daemon stores

The log on disk had a limit, but two cases escaped it. Both were found by reading, and both have a unit test.

- The queue in front of the disk held 2,048 receipts of any size. Each includes its submission, of up to 512 KiB, so a hung disk allowed
  1 GiB in memory. Each queue now holds 64 MiB.
- A line above the log's limit deleted every other receipt and then exceeded the limit. It is now skipped and counted as lost.

A test with a real daemon and a limit of 1 MiB checks the size on disk after 40 segments, and verifies the receipts that remain.
