# The cost of executing commits

**Decision:** dense arrays, a status tree in shared pages of 64 providers, SIMD hashing of tree levels,
and signature batches of up to 4,096 grouped by key.

## Problem

An hour of history has 38 million submissions and 3,600 checkpoints, and should replay in well under
40 s. That needs under 0.5 µs per submission and a few milliseconds per checkpoint. A replay cannot skip
the provider tree, because each checkpoint digest covers its root.

## Method

```
RAYON_NUM_THREADS=1 cargo run --release -p proofledger-bench --example measure_execution -- --token
```

The defaults are 2 million slots, 40,000 providers (zipf 0.9), 1,665 submissions per commit and 10 commits per
checkpoint, with `token` proofs and no signature checks. The 32-vCPU AMD EPYC was busy throughout (load
average 20 to 200), and identical code varied by 1.7 times in its median. So variants ran side by side,
three times, and the tables give the lowest 5th percentile. Differences under 5% are noise.

## Options, each alone

The first version (78a49bc) spent 31% of all samples, the generator's included, in single BLAKE3
compressions. Next among its own functions came those that first touch a slot or an account.

| Change to 78a49bc | Submission | Checkpoint | Outcome |
| --- | --- | --- | --- |
| None | 408 ns | 7.69 ms | |
| Hash 16 tree nodes at once (861154e) | not affected | **3.86 ms** | kept |
| Load a block's slot records before checking them (326103a) | **358 ns** | 7.71 ms | kept; a second series gave 468 to 415 ns |
| Stack buffer instead of `encode` in `compute_token` | 401 ns | 7.64 ms | dropped |
| Scalar instead of AVX-512 compression for tokens and leaves | 409 ns | 7.76 ms | dropped |
| Replay set as an index outside the snapshot, with a faster hasher | 395 ns | 7.68 ms | dropped: snapshots grew from 10.1 to 14.1 MB |

`blake3::platform::hash_many` is not a stable API, so the crate is pinned, and a test compares trees of up
to 130 leaves with `hash_node`. It takes only whole 64-byte blocks, so it cannot hash tokens or leaves.

Two later changes gained nothing and were dropped: applying all proofs of a commit before its other
items (535 to 562 ns), and reserving the per-block vectors (733 to 702 ns with simulated signatures, 396 to 393 ns without).

### Wrong guesses

- The allocation in `compute_token` looked like the first thing to fix. With mimalloc, removing it changed nothing measurable.
- Snapshots took up to 70 ms, and sorting the replay set looked responsible. Without the sort they took 5 to 77 ms, and with it 10 to 40 ms in the same series. Page faults on the fresh buffer are the likely cause.
- Pages first stored only leaves, on the guess that rehashing 63 nodes per status proof was cheaper than storing them. A
  profile of 100 validators showed 0.18 core in that hashing. Storing each tree in one allocation (1a3152d) cut a
  proof from 1.44 to 0.12 µs with warm caches, and a checkpoint at 404,000 slots from 3.22 to 2.73 ms, for 1.3 MB more per view.

## Signature batches

The verifier merges the terms of one key within a batch, and real traffic repeats keys. Total time per
submission, with `--verify-signatures --real-signatures`:

| Batches | 2,160 per commit | 15,000 per commit |
| --- | --- | --- |
| up to 2,048 | 4.43 µs | 3.99 µs |
| up to 4,096 (92cec4d) | 4.13 µs | 3.77 µs |
| up to 4,096, sorted by the first byte of the key (c59b657) | one batch, not sorted | 3.49 µs |

## Results

CPU time on one thread, at a load average of 90. Ranges are from the 5th percentile to the median.

| | One hour, `--rounds 36000` | Ten times the market |
| --- | --- | --- |
| Total | 39 s for 38 million | 52 s for 40 million |
| Submission | 416 to 672 ns | 737 to 927 ns |
| Checkpoint | 2.9 to 3.8 ms | 39 to 49 ms |
| Closing commit, which opens the next period | 46 ms | 115 ms |
| Taking a snapshot | 11 to 16 ms, 10 MB | 116 to 466 ms, 68 MB |
| Installing it | 0.5 s | 5 s |
| Peak memory, with the registry and the generator's keys | 223 MiB | 1,833 MiB |

The second column is `--slots 20000000 --providers 400000 --challenges-per-commit 3300`.

The hour is only just under 40 s; its 5th percentiles add up to 26 s. No run had an idle machine.
Commits of 49,000 submissions over 10 million slots, with simulated signatures verified, cost 1.2 to
1.4 µs each, so 1,000,000 a second needs more than one core.

At 404,000 slots, with mimalloc's huge pages and purge delay off, the ledger adds 36 MiB to the 20 MiB
registry, and 47 MiB at its peak. With the default settings, an earlier build added 60 MiB.
