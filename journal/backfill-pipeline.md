# Backfilling a year of history

**Problem.** An empty disk fetched 32 checkpoints, then their records, and only then the next 32: 154 a second at a round trip of 100 ms, or 57 hours for a year. Since a replaced disk
[signs only after its backfill](bugs/storage/disks-deleted-before-backfill.md), that time is also spent outside the quorum.

## Roofline for 10,000 a second

| Resource | Before | Now |
| --- | --- | --- |
| Round trips | 2 per 32 checkpoints | 2 per 8 batches of 511, so 20,000 a second (computed) |
| Pairings of 1.5 ms, on the sequencer's thread | 2 per 32, which would be 0.94 core | 1 per 33, which is 0.45 core |
| Customers of challenges | 2 round trips per batch, in turn | All pending batches at once |

## Options

| Option | Result |
| --- | --- |
| Larger batches alone | 2,500 a second (computed) |
| Independent ranges, each from a certificate | A certificate of an abandoned history is valid too, and a crash would leave many gaps without a trusted digest |
| Independent ranges, each from a digest that more than 1/3 of stake sends | It asks every peer for each range, and needs one search with its fallback per range |
| **Request the next ranges by index, and verify them when the hash chain arrives** | Chosen. The search for a better answer, the probe below a lost range and the order of writes stay as they were. A bad answer costs one round trip |

With `proofledger-catch-up-bench`, 30,000 checkpoints with ten challenges each come from two peers at a round trip of 100 ms. The times include the start and the snapshot, in the dev profile on a busy machine.

| Code | Time, s | CPU time, s |
| --- | --- | --- |
| Before, one run | 201 | 13.5 |
| Pipelined | 3.1; 3.0; 3.1 | 2.7; 2.7; 2.9 |

In those runs the ledger was current only when the history was, instead of after 0.9 s: the prefetches kept both peers too busy to be asked for commits. They now wait for those.

The limit is now CPU time, of which the pairings are half (computed). The changes were not measured apart. Records at the peak load are larger, and then the link's spare capacity is the limit.

## A peer that answers just in time

While no honest peer has the certificates of a range, every peer is asked for them, and a faulty one added up to 10 s to each batch. It cannot be cut off at once, because a slow honest peer may be the only one that has them.

| Option | Result |
| --- | --- |
| Ask all peers at once | Each batch still waits for the slowest, and arrives 99 times |
| Stop at a quorum | Faulty peers and honest ones without the certificates can be that quorum |
| **Skip a peer that was slow and no better, for that time divided by its fraction of the stake** | Chosen. It is the rule for fragments. After one wait for each key, a faulty third wastes a third of the time |

`peer_that_answers_just_in_time_does_not_slow_every_batch_of_a_backfill` was an expected failure.
