# Ten times the load, and the tail of the commit

On 100 machines, `possession-tenfold` was not carried, and the commit p99 at the headline load was 900 to 1,030 ms
([receipt-latency.md](receipt-latency.md)). Everything below was measured on five cores of one machine whose other cores were busy.
[performance.md](../docs/reference/performance.md) has the figures from separate machines.

## The receive window

A fragment occupies its author's window from its arrival until its evaluation, which took 1.5 s at p50 and 2.2 s at p95. The window and that time
bound the author's rate. These figures are computed, for 100 validators.

| All windows | One author's | Rate at 1.5 s and at 2.2 s | Close delayed by 33 hostile authors |
| --- | --- | --- | --- |
| 128 MiB | 1.34 MB | 0.89 and 0.61 MB/s | 320 rounds |
| 256 MiB (0c5c7a2) | 2.68 MB | 1.22 MB/s, the reopening rate, at both | 640 rounds |

The mean author needs 0.59 MB/s. The reopening rate is unchanged, because it equals what a gigabit link can send to 99 peers. So a hostile author
can still cause the same CPU time, and twice the memory. A larger window would only lengthen the last column.

## Evaluation

I had expected hashing to dominate. Most of the time went to cache misses: 2.6 million retained challenges and millions of slots fit in no cache.

```
MIMALLOC_PURGE_DELAY=10000 perf record measure_execution --providers 400000 --slots 4700000 --rounds 700 --proof-sample-count 1 \
    --challenges-per-commit 5000 --challenges-per-submission 4 --challenge-exponent 0.6 --verify-signatures
```

That is 70 s of the tenfold load, with simulated signatures, at `opt-level=3` without LTO. The same binary took 41 and 51 s in two runs, so the totals come from
builds that ran side by side, once. Every build produced the same checkpoint digest.

| | Before | After |
| --- | --- | --- |
| CPU time | 51.5 s | 38.5 s |
| An item, at the median commit | 3.6 µs | 2.5 µs |
| A snapshot of 216 MB | 1,000 ms | 430 ms |
| A checkpoint | 108 ms | 109 ms |

The changes touch different functions, so each one's gain is read from the profiles of two separate runs, which took 41 and 36 s.

| Change | Its own effect | Kept |
| --- | --- | --- |
| Load the openings, slots and accounts of 64 items before using them (eb0f4e5) | Those functions fell from 10.6 to about 6 s | Yes |
| Write an opening's children straight into the hash input (cd77f18) | `verify_lanes` fell from 2.5 to 0.9 s | Yes |
| Allocate a snapshot once, and sort copies of the requests instead of references (7348435) | 627 to 305 ms a snapshot | Yes |
| Load a fragment's bytes before parsing it (eb0f4e5) | 41.2 to 38.5 s, side by side, together with the last row | Yes |
| `foldhash` for the maps of openings and customers (eb0f4e5) | SipHash fell from 0.5 to 0.3 s, and the lookups still miss the cache. The replay set keeps SipHash, because customers choose its keys freely | Yes |
| Prefetch the accounts of a status page, and hash its leaves in batches | None on a checkpoint | No |
| Draw only the needed words of the sample stream | 1.0 to 0.9 s, which is noise | No |

The "After" build still had the last two rows. What remains is spread out: batched BLAKE3 has 11%, and no other function has 6%.
The evaluator still needs over half a core, and a snapshot still stops it. Challenges are refused when it is 600 ms late, so a slower machine will refuse some at each snapshot.
Most of a snapshot is retained challenges, and only a format that does not rewrite them each time would remove that stall.

## The sequencer

[ledger-execution.md](ledger-execution.md) says that `hash_many` cannot hash leaves, because it takes only whole blocks. It can hash all blocks but the last, and a
proof of one sample has eight. With four validators and about a million submissions, BLAKE3 on the sequencers fell from 3.2 to 1.0 s (d3e11f0). The digests are the same.
Leaves over 1,024 bytes, such as the headline's proofs, are still hashed one at a time.

With 20 validators and small fragments, the kernel has 37% of the sequencer, nearly half of that for wake-ups, and Ed25519 has about 10%. I found nothing cheap there.
Stream headers are decoded for the votes and again for the order. That is 0.2% of the thread, so they are not cached.

## The commit

A Tokyo fragment was evaluated after 774 ms at p50 and 1,183 ms at p99. The gap is four rounds, which is what a list loses when it misses the votes
of its children and has to be voted for by position, after its commit.

A block cites only the newest block of each author. When two blocks from Tokyo arrive between two proposals, the earlier one is never a parent, so it got no early vote.
Now a block also votes for each parent's *predecessor*: the block of the same author that the parent cites in the previous round (ea7d171). That costs one bitmap.

**Safety.** A vote by author must not count for another block at the same position. The predecessor is resolved by the parent's own reference, so it is in the voter's history.
If it is above the floor, it is therefore committed no later than the vote, and its position holds either its list or the mark of a conflict. Votes for conflicting positions,
and for those at or below the floor, are dropped, exactly as for parents.

These runs have 15 validators in five emulated regions, with 1,700 submissions a second and unlimited links. Each figure is the commit p99 of one 20 s run, in ms.

| Rounds, jitter | Votes for parents | Also for predecessors | Also listing at once |
| --- | --- | --- | --- |
| 100 ms, 8 ms | 732, 758 | 751, 738 | 710, 751, 740 |
| 100 ms, 60 ms | 894, 824 | 821, 771 | 732 |
| 70 ms, 8 ms | 740 | | |
| 50 ms, 8 ms | 1,046, 721, 727, 740 | 621, 630 | |

**Shorter rounds** alone lowered the p50 from 585 to about 470 ms and left the p99, probably because more of Tokyo's blocks were skipped. With the new votes they lower both.
The round trips allow 14.5 rounds a second. The receipt p99 and the CPU time did not change here, but 100 validators pay more for each round. The default stays at 100 ms,
for the reason in [round-interval.md](round-interval.md).

**Listing at once**, instead of one tick after sending, gained about 25 ms at p50, and nothing clear at p99 with the usual jitter. Unlimited links favor it, because a block
cannot overtake its fragments there. It was not kept.

## On 100 machines

Commit ef60cc2 has all of the above. Each row is one run on 100 machines with 4 vCPUs and 1 Gbit/s links, with ten load generators.

| Workload | Offered/s | Receipted/s | Receipt p50 / p99 | Cores | MiB | Verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| `possession` | 16,700 | all | 163 / 296 | 0.80 | 347 | exact |
| `possession-tenfold`, cut to a 30 s stampede and 1.94 million slots | 135,039 | 104,215 | 314 / 3,095 | 1.27 | 1,644 | exact |

The commit p99 of `possession` was 1,051 ms, against 899 to 1,034 before the votes for predecessors. The gain seen with 15 validators did not appear, and the target of 750 is missed.
Rounds of 50 ms, which gave 625 ms locally, have not been tried there.

The tenfold load is still not carried: 1,131,436 challenges were refused, and rounds fell to 7.3 a second. A validator used 1.27 of its 4 cores, so total CPU is not the limit.
No profile was taken of this run. Whether one thread, the links or the ten generators stopped it is not known.

## Saving a snapshot

A background save synced each 256 KiB and paused for eight times as long, which was tuned for 10 MiB ([block-log.md](block-log.md)). At ten times the market
a snapshot has 216 MB, which made 824 steps, and one is due every 14 s. The archive thread neither prunes the log nor writes the history meanwhile,
and the evaluator waits once 256 groups of commands are queued.

`measure_sync_latency_with_fragments_and_pruning` logs 59 MB/s and now saves 216 MB every 10 s. Each row is one run of 60 s on a shared disk, beside other work.

| Steps and pauses of one file | Longest archive call | Directory after 40, 50 and 60 s | Sync p99 in each 10 s |
| --- | --- | --- | --- |
| Unlimited | 31 s; the archive finished over two minutes late | 2,713, 3,441 and 3,589 MB | 19 to 82 ms |
| **At most 128 steps and 2 s of pauses** | 4.9 s | 2,009 MB each time | 8 to 59 ms |

The other work differed between the runs, so the last column shows only that the longer steps did no visible harm. The limit also shortens the pauses of small
snapshots on a slow disk; 100 validators on one disk were not measured again. Whether this defect stopped the run on 100 machines is not known.

Two validators and the generator on six cores did not reproduce the tenfold load: the generator took 4.5 cores and lagged by 5 s, even with simulated signatures.
`tools/measure-threads.py proofledger bench ...` prints the CPU use of each thread on a machine that is large enough.
