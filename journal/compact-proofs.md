# Compact proofs

## The problem

Our figures used `token`, which shows no possession. A `merkle` proof of a 1.5 GB file has 18,840 bytes, so the peak of 11,700 proofs and
responses a second is 222 MB/s into every validator. It also shows validators the file's contents.

## The options

These are prototypes on one busy core, from before the scheme was built. Only the chosen one ran end to end.

| Scheme, samples | Bytes | Verification, µs | Why not |
| --- | --- | --- | --- |
| `merkle`, 8 | 18,840 | 48 | Bandwidth |
| BLAKE3 siblings only, 1 | 1,685 | 5.5 | The 1 KiB chunk dominates |
| **32-byte leaves and 16-byte nodes, 1** | **448** | **0.8** | Chosen: no secret and no set-up |
| KZG tags with shared indexes, 8 | 224 | 19 to 260 | Needs the market's secrets, has no security proof, and tags 32 MB/s |
| Groth16, 8 | 128 | 320 | 4.1 s for each proof |

16-byte nodes are enough against second preimages only if each hash attacks one node, so the salt, the level and the index enter every hash. They
are not enough against collisions, so the file's owner must compute the commitment.

## What it costs

`measure_compact`, release build, one core of an AMD EPYC with AVX-512, a 1.5 GB file in memory. Other cores were overloaded, and repeated runs varied by up to twofold.

| Step | Cost |
| --- | --- |
| First pass: salt and mask key | 2,829 MB/s |
| Second pass: the tree | 492 MB/s, for an index of 1.47 MB |
| Building one opening from the index | 38 µs |
| Verifying 1 sample, in batches of 1, 10 and 1,000 | 5.2, 1.6 and 1.0 µs |
| Verifying 8 samples, in batches of 1, 10 and 1,000 | 6.9, 4.7 and 4.6 µs |

Batching gains fivefold for responses. The eight samples of one proof already fill half of the SIMD lanes, so it gains only 1.5 times there.

Both passes together reach 419 MB/s, against the prototype's 785 MB/s without the mask. The compression function has 39% of the profile and
`memmove` 13%. We guessed that returning the digest buffer by value caused those copies. Passing it by reference gained nothing, and was dropped.

## Unsigned evidence, and batches of challenges

`measure_execution --rounds 100 --slots 666000 --challenges-per-commit 5000 --proof-sample-count 1 --verify-signatures --real-signatures` is ten times
the peak. One run each, at opt-level 1 with AVX-512 IFMA, on overloaded cores. For the first row, a local patch kept the signatures.

| Change | CPU per item | Its own gain |
| --- | --- | --- |
| Everything signed | 7.8 µs | |
| Evidence ordered without its signature | 5.5 µs | 30%, and 64 bytes per submission |
| Five challenges per signature | 3.9 µs | 29% |

Without IFMA a signature costs four times as much, so both gains should be larger there. That was not measured.

The SDK sends an idle customer's challenge at once, and then pauses while the next ones collect. A fixed window would have delayed every challenge
at the peak, where a customer files only 2.5 a second. Four validators, 5,000 challenges a second:

| Customers | Batches | Cores per validator | Bytes sent per validator | Challenge latency p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 200, two runs | No | 0.24, 0.29 | 437 KB/s | 1,154 / 1,650 |
| 200, two runs | Yes | 0.20, 0.21 | 170 KB/s | 1,247 / 1,788 |
| 2,000, one run | No | 0.25 | 436 KB/s | 1,154 / 1,651 |
| 2,000, one run | Yes | 0.28 | 427 KB/s | 1,168 / 1,679 |

So batches pay at ten times the peak, and do nothing at the peak. A batch has at most 16 challenges, because a validator that sheds load takes no
larger one from its reserve.

The SDK believes a validator's challenge identifiers after an audit, which compared one result per submission. With batches, a validator could have
passed every audit while lying about all later items. The audit now compares a digest of all results.

Keeping the signatures in a running network was not measured. Our patch changed the client's encoding and missed the validator's, so no receipt
matched. Those runs sent each proof three times and had a p99 of 9 s, but still passed every check.

## Where building changed the design

- **Sample indexes.** The design hashed the kind, slot, commitment and sample number for each index. The token already binds all but the last, so
  `compact` reads its indexes from the token's output stream, as `merkle` does. One compression gives eight.
- **Sample counts.** New genesis fields would change every chain id. They are encoded as the fields of the scheme's `compact` variant.
- **Upgraded networks.** The upgrade cannot change the scheme of new slots, because a version 2 binary computes the descriptor of the first version 3
  epoch. A scheme per slot would have changed the certified slot lists. So a market operation starts one more epoch, which reuses the slot ranges
  that descriptors already had. It works once: other sample counts would invalidate the responses to open challenges.
- **The default of `genesis`.** `provider index` runs before genesis and printed BLAKE3 digests. With `compact` as the default, the plain sequence
  of commands founded a network whose every slot was slashed. Changing the default of `index` would have done that to `--proof-scheme merkle`.
  Without a known scheme, `index` now prints both commitments. For rows with only one, `genesis` first warned, and now requires the scheme.
- **Small files.** Openings are public, so anybody can soon prove a file of a few kilobytes. Without a signature, that includes third parties.
