# Catching up on an hour

**Targets.** A node that was down for an hour at 100 validators reaches the same state in 60 s by replay or 10 s by snapshot, and restarts in 5 s, within 512 MiB whatever the length of the history.

## The benchmark

`testing/catch-up-bench` signs every submission, vote and block, and passes them through the product's consensus, evaluator and storage. Slot ownership and challenges are Zipf-distributed,
and every 33rd provider is offline. The generator verifies every block signature and the client signatures of every 97th commit, and checks that the number of missing proofs equals the offline providers' slots.

- The first generator (3afdf27) waited for all threads after each round, and needed 231 s for 4,800 rounds on a machine with a load average above 100. Steps of five rounds took 56 s for 3,600 rounds, under less load.
  The price is that responses and votes come about 15 rounds later than on a live network, so more challenges are open and more checkpoints are unsettled. That makes the node's work harder, not easier.
- The peers stand still, so the benchmark does not show a node joining a moving head, nor what serving costs a live validator. That cost was not measured.
- The memory limit is enforced by polling the peak resident size. It does not count the page cache.
- Reusing a history after the reputation change (57a5c58) made the node stop at checkpoint 120, the first with a state digest, with the divergence error. Regenerating it removed the error.

## Results

No run had the machine to itself. The node ran at the lowest priority on 32 shared cores.

| Build | History | Load average | Replay: s, CPU s, MiB | Restart | Snapshot |
| --- | --- | --- | --- | --- | --- |
| 8780756 | an hour | 110 to 66 | 69.1, 94, 391 | 5.7, 3.5, 263 | 7.0, 6.0, 342 |
| 8780756, provider tree always on the thread pool | an hour | 61 at the start | 185.4, 114, 361 | 7.0, 4.6, 270 | |
| 141ef28 | an hour | 51 to 49 | 63.0, 87, 362 | 3.7, 3.6, 270 | 3.0, 4.8, 385 |
| 141ef28 | an hour | 61 to 31 | 56.6, 89, 361 | 3.7, 3.7, 268 | 3.9, 6.0, 367 |
| 141ef28 | an hour, 100 ms round trip | 49 to 61 | 76.9, 98, 382 | 4.4, 3.9, 272 | 3.9, 6.8, 338 |
| 141ef28 | a tenth of the rounds, all 2 million slots | 169 to 126 | 10.6, 12, 353 | 5.5, 4.5, 267 | 6.4, 6.0, 364 |

Memory does not depend on the length of the history. Snapshots meet their target. Restarts meet theirs except under the heaviest load, and replay is on both sides of 60 s.

## What limits replay

A 15 s profile of the node early in a replay, before the ledger's later speed-ups:

| Thread | Share of the node's CPU | Largest parts |
| --- | --- | --- |
| evaluator | 62% | BLAKE3 for tokens and provider statuses 12%, building status pages 7%, copying 4%, checking items 4%, challenge maps about 10% |
| sequencer | 28% | block digests 12%; about 2% was TLS key generation, apparently for dialing the 65 validators that do not run |
| log | 5% | |
| archive | 3% | |

The evaluator is one thread, and 62% of about 90 s is the whole wall time: 1.4 µs a submission. The disk and the sockets carry 85 MB/s and are not the limit.

- **Tried:** building the provider tree on the thread pool at every checkpoint. It cost 20% more CPU, and on a busy machine each of the 3,700 checkpoints waited for a descheduled thread, so the replay took 2.7 times as long.
  It was not tried on idle cores, where it may win.
- **Not built:** skipping the provider tree during replay. Its root is part of each checkpoint, so the node would have to fetch it from peers and would no longer check it. A node that is more than
  `snapshot_threshold_commits` behind installs a snapshot anyway.

With a round trip of 100 ms, the history after a snapshot was complete at 25 s. Backfill fetches 32 checkpoints in two round trips, one batch at a time, which is 226 round trips for the hour. The validator orders and votes meanwhile.

A known weakness: a record above 2 MiB is served in chunks, and each chunk request reads and encodes the whole record again. That is harmless for 60,000 slashes (2 chunks) and slow for 2 million (36).

## With fragments and real proofs

The figures above are for `token` proofs inside blocks. The benchmark now generates version 3 with `compact` proofs, and ends at the peak rate. An hour would have needed about
20 GB of a shared disk, so these runs have 11 minutes with all 2 million slots. They used 5 cores and `opt-level = 2`, one run each.

| Variant | Replay: s, MiB | Snapshot | Restart |
| --- | --- | --- | --- |
| First port (23fe2a6), a snapshot every 30 checkpoints | 81, 596 | 5.2, 473 | 6.8, 516 |
| [Reused segments](block-log.md#reusing-segments) | 65, 554 | 5.1, 461 | 7.3, 516 |
| 9610350: every 20 checkpoints; a restart streams its fragments; no cache of fetched payloads; the `proofledger` binary, which returns memory later | 72, 586 | 4.8, 502 | 6.4, 408 |
| The same with 3 commit ranges instead of 8 (not kept) | 63, 578 | 4.8, 468 | 5.3, 409 |
| 9610350 with a round trip of 100 ms | | 6.0, 467 | 5.0, 410 |
| The same with a backlog of 24 MiB instead of 48 (not kept) | 81, 558 | 8.2, 475 | 5.2, 411 |

A full replay exceeds 512 MiB. I guessed that downloaded commits and the backlog were the cause, and both guesses were wrong: memory reaches 540 MiB in the first quarter, when
only challenges and responses flow. The restored ledger alone takes 290 MiB. No heap profile was taken.

Replay is bound by CPU, at 85 commits or 230 MB a second at the peak rate. With challenges alone the evaluator is the limit, and with proofs the sequencer, which spends 40% of its time hashing
fragments. `PayloadOrder` runs in both and takes about 6% of the node's CPU.

The snapshot interval decides the rest. At 2.7 MB a round, 120 checkpoints are 14 s of CPU time and 39 s on a link of 1 Gbit/s that must also follow the network (computed). With 30 that link needs 10 s before
the start is counted, and with 20 it needs 6.5 s. A snapshot of 23 MB every 20 s adds 4% to the disk writes. Its effect on receipts was not measured here.

On 100 machines, validators that had been down for 20 s each replayed about 165 commits of 4 MB, just below the threshold of 200 commits, although the snapshot had 30 MB. They needed 15 to 38 s, and
loaded the links of a bare quorum. Catch-up now also compares bytes: the skipped commits times the recent mean payload, against the size in the snapshot's certified checkpoint.

## An hour with real proofs

A snapshot install needs only the end of the peers' log, so `--prune-log` keeps its last GiB, and an hour fits in 1.3 GB. It has 3.6 million blocks, 31 million submissions,
18.2 million challenges and 48,072 slashes. These are release builds, on six cores of a machine with a load average above 50. The first run predates the changes for
[starvation](one-machine.md#ticks-under-starvation), and the others include them.

| Round trip, ms | Snapshot: s to the ledger, s to the history, MiB | Restart |
| --- | --- | --- |
| 0 | 2.8, 3.9, 483 | 3.0, 4.3, 357 |
| 0 | 2.5, 4.4, 455 | 3.4, 4.7, 344 |
| 0 | 2.5, 3.5, 426 | 3.4, 4.7, 350 |
| 100 | 4.0, 26.4, 406 | 3.5, 27.8, 348 |

**A snapshot meets both targets, 10 s and 512 MiB**, and needed no further change. A replay of the whole hour was not run; that of 11 minutes exceeded 512 MiB.

The restart takes as long as the snapshot to complete the history. It probably backfills again, because the history is synced only before a snapshot is saved, and these peers stand still.
