# Snapshots in segments

**Decision:** from protocol version 5, `state_digest` is a Merkle root over the segments of the state's encoding. A validator encodes, hashes, writes and downloads only the segments that it does not have yet.
[formats.md](../docs/reference/formats.md#snapshots) has the cuts, and [catch-up.md](../docs/design/catch-up.md#snapshots) the download.

## Problem

Every snapshot encoded and hashed the whole state on the evaluating thread, and wrote it. The workloads hid most of that cost, because their slots are in genesis, which a snapshot leaves out. A market that *grows*
to 20 million slots would add 880 MB to every snapshot, every 20 s. And a download was of one snapshot from one peer, so faulty peers could [evict its pin](snapshot-pins.md) and make it start again from nothing.

## Options

| Option | Why not |
| --- | --- |
| Encode a copy of the state on another thread | The checkpoint states the digest, so its certificate would wait. The 880 MB would still be written and downloaded |
| A persistent Merkle map of every collection | Hashing at each commit instead of each snapshot, and a pointer per entry |
| Cut the encoding by a rolling hash | Shares the bytes, but must still encode and scan all of them |
| A typed segment per collection, each decoded on its own | A second decoder beside that of the earlier formats, which `migrate` needs |
| **One encoding, cut where a range of keys starts or ends** | The decoder reads the concatenation, as before. A new collection needs no segment of its own until it is large |

The first three were rejected on paper. A part has 32,768 keys and not the planned 65,536, so that a segment of added slots fits one catch-up message. `Limits::segment_items` scales every cut down, so that
the simulator's small markets have many segments.

## The risk is a stale cache

A change that does not invalidate its part gives a digest that differs from that of a validator that has just restarted. Builds with debug assertions therefore encode every small cached part again and compare.
That covers each ledger test and simulator run. `answered_opening_keeps_its_cached_segment` is the mutant.

Added slots need no cache: their full parts are kept in their encoding, which the ledger reads and every snapshot shares. So a snapshot does not double their memory.

## Downloads

An abandoned download keeps its segments, and the next one reuses them with those of the validator's own last snapshot. An eviction now wastes only what changes between two snapshots.
`download_that_every_snapshot_restarts_still_ends` replaced the expected failure.

A server can no longer tell when a download ends, because the last segment may come from another peer. So a pin ends only when it expires, or when its peer asks for another snapshot. It costs only the segments that
newer snapshots lack.

## Growing a market in `bench`

`market.added_slot_fraction` adds slots by real offers and acceptances, in periods before the load. The ledger takes about 100 slots per round that way, so 18 million would take five hours, and
`possession-tenfold.toml` does not set it. `measure_execution --added-slots` grows a ledger without a network instead.

Three ways to grow faster were rejected on paper. Admitting a market operation before its predecessor is applied would pipeline the requests, but lets anyone who has seen an operation behind a gap fill the market's queue with it.
An operation with many assignments is a new format that only the benchmark needs. Starting the network from a restart manifest of a ledger that was grown offline costs each of 100 machines about ten minutes of CPU time,
and `bench` checks every history from checkpoint 0.

## Gain

On an idle 32-core machine, in three alternating runs, with an executor of four threads. The market has 400,000 providers and adds 3.5 million slots in each period of 1,000 commits, which is 35 times the rate of a live network:

```sh
measure_execution --token --providers 400000 --slots 20000000 --added-slots 18000000 --rounds 1000 --threads 4 \
    --challenges-per-commit 5000 --challenges-per-submission 4 --challenge-exponent 0.6
```

| While growing from 5.5 to 9 million slots | Whole snapshots | Segments |
| --- | --- | --- |
| What a snapshot adds to its checkpoint, median, ms | 987, 886, 917 | 92, 102, 115 |
| The longest commit with a snapshot, ms | 2,300, 1,400, 1,400 | 422, 386, 482 |
| The longest commit with another checkpoint, ms | 450, 458, 420 | 489, 461, 523 |
| Most new bytes in a snapshot, MB | 587 | 49 |
| Peak memory with the generator's 0.32 GiB, GiB | 3.39 in each | 2.54, 2.51, 2.52 |
| The commit that closes the period, s | 10.8, 9.1, 9.3 | 11.1, 11.0, 9.7 |

Offers were first encoded by provider, which read 400,000 small trees and took 0.5 to 1.1 s on a busy machine. They are now encoded by slot, from one index that repeats two fields.

The last row is a cost that nothing had measured: about 3 µs for each slot that changes its owner. In a profile of that one commit, 60% removed the accepted offers one by one, in the order of their providers,
which searched the index by slot and the pending owners at random. Another 10% searched a tree of providers for each slot. Both now sort first and traverse each tree in its own order.
With 2 million acceptances and one thread on a busy machine, the close took 1.3 s instead of 5.1, of which 0.3 is that of any period. What remains is mostly building and hashing one event per slot.

Those runs were stopped there. One run to the end had three threads, on a busy machine. The goals were 100 ms for a snapshot and 3 GiB for a validator. In its last period, with 18 million added slots and 300,000 items a second:

| Measure | Result |
| --- | --- |
| New bytes in a snapshot | 40 of 920 MB |
| What a snapshot adds to its checkpoint, median | 68 ms |
| The longest commit with a snapshot; with another checkpoint | 174 ms; 284 ms |
| Memory without the generator's 0.32 GiB, at the end; at most while growing | 2.62 GiB; 2.91 GiB |
| Installing the snapshot | 7.7 s |

So a snapshot's own cost meets the goal, but the whole commit does not. The memory is the ledger's alone, and a node's buffers come on top of it.

## Evaluation at ten times the peak

With `--providers 400000 --slots 4700000 --rounds 700 --proof-sample-count 1 --verify-signatures --attested` and the same challenges, one thread evaluates 70 s of load, 167,000 items a second.
It took 36.5, 34.5 and 35.0 s, or 0.5 core. The roofline's estimate was 0.66. A checkpoint takes about 80 ms on that thread, and a snapshot 160 to 230 ms more, because 31 of its 72 MB are new.

A profile on a busy machine had 21% in hash maps that nothing prefetched. Prefetching them gave 36.8, 34.0 and 35.0 s, so it was dropped.

## Three whole periods

`workloads/three-periods.toml` passed in one run, with all 6,797 expected slashes. Its four validators shared three cores with the generator, which lagged by 38 s at p99, so its latencies mean nothing.

| Per validator, sampled every 20 s | First period | Second | Third |
| --- | --- | --- | --- |
| Resident memory, mean and maximum, MiB | 305, 331 | 323, 342 | 332, 344 |
| Log, mean, with a limit of 512 MiB | 436 | 449 | 451 |
