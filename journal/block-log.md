# Block log: making an append durable

**Problem.** A validator syncs its log before it sends each own block, so the sync is part of every receipt's latency. The hard case is 100 validators on one disk: each
writes about 130 KB 15 times a second, 200 MB/s and 1,500 syncs/s in all. They receive the same blocks, so they also fill their segments and save their snapshots at the same moment.

All figures are from a 32-core virtual machine (ext4 without a journal) on which other builds and tests were running, with load averages from 3 to 190.

## Sync modes

`crates/storage/examples/sync_modes.rs` in commit bb2215d: 100 threads, four runs of 4 s per mode. In runs 1 and 3 the writers are spread over the round. In runs 2 and 4 they all start within 10 ms.

| Mode | File | p50, ms | p99, ms | CPU per sync, µs |
| --- | --- | --- | --- | --- |
| buffered, `fdatasync` | growing | 1.5, 7.6, 1.8, 3.3 | 34, 274, 8.5, 13 | 580, 566, 405, 386 |
| | `fallocate` | 1.8, 2.0, 2.0, 1.9 | 9.3, 9.7, 8.2, 6.5 | 633, 243, 387, 234 |
| | pre-written | 2.1, 0.8, 0.3, 1.0 | 14, 5.8, 0.5, 2.0 | 337, 236, 188, 244 |
| `O_DIRECT`, `O_DSYNC` | growing | 1.9, 5.2, 0.4, 6.3 | 28, 10, 1.1, 12 | 291, 227, 171, 235 |
| | `fallocate` | 1.7, 2.3, 0.3, 5.6 | 10, 6.9, 0.5, 9.5 | 262, 186, 119, 198 |
| | pre-written | 1.3, 1.2, 0.4, 1.7 | 8.5, 6.4, 4.0, 5.1 | 254, 178, 161, 197 |

- A growing file has the worst tail.
- Pre-written files save about 1 ms of a receipt that takes hundreds. Writing zeros would double the disk traffic, and recycling old segments helps only once the log has reached its limit.
- Direct I/O is no faster, but takes 15 to 70% less CPU. It needs aligned buffers and a file system that supports it, and it does not mix well with the buffered reads that serve catch-up.

Buffered writes to `fallocate`d segments won, with the page cache dropped to recover some of the CPU.

## The page cache, and a wrong guess

The first version (4052e1c) dropped a segment's pages with `fadvise` when it rolled. The guess was 1 ms. The test `measure_sync_latency_of_a_hundred_validators` showed a spike
in the second of the roll, and timers around each step found the cause: creating and allocating the next file took 0.6 ms (median) and syncing the directory 0.1 ms, but `fadvise` took 32 ms, and up to 101.

| Variant, two runs each | p99 in the second before the roll, ms | p99 in the second of the roll, ms | Kernel CPU for 20 s of load |
| --- | --- | --- | --- |
| Drop at the roll | 1.6, 1.5 | 123, 76 | not measured |
| Never drop | 9.6, 13 | 13, 14 | 23.5 s, 25.5 s |
| Drop at each sync (chosen) | 15, 8.5 | 39, 7.0 | 16.1 s, 13.9 s |

The last two rows ran under much heavier outside load than the first. Dropping at each sync saves half a core at 100 validators. The price is that catch-up is served from the disk, so the blocks of
a commit are fetched with one read where they are close together.

## Snapshots and pruning

100 snapshots of 10 MiB are a second of the disk's whole throughput. A background save syncs each 256 KiB and then pauses for eight times as long as that took, so it slows down by
itself when the disk is shared.

The second wrong guess was that deleting a segment is harmless once it is off the log thread. It stalled every log on the disk for half a second, probably because the file system is mounted
with `discard`. A file is now renamed, then truncated 1 MiB at a time with the same pauses. Recycling segments would avoid the deletion too, but not that of old snapshots, so it was not built.

| All 100 validators at once | Worst one-second p99 of the log sync, ms | The second before, ms |
| --- | --- | --- |
| Save a 10 MiB snapshot at full speed | 145, 299 | 9, 9 |
| Save it with pauses | 28, 61, 9, 130 | 9, 12, 8, 6 |
| Unlink a 32 MiB segment | 549, 426, 743 | 13, 9, 27 |
| Truncate it with pauses | 20, 191 | 5, 50 |

The last figure in each paced row is from a run at a load average of 190, in which seconds without background work also had a p99 of 40 to 50 ms.

## A torn tail or corruption

After a power loss, any unsynced sector may be missing while later ones are present, so "a valid record follows" does not show corruption. After each sync the writer
appends a marker that says how far the segment is durable, and flushes it to the page cache at once. An invalid record below a marker is corrupt; any other is the tail. This costs one 17-byte write
and no second sync. Markers are aligned to 4 KiB, so they can be found after damage, and a later write never touches a synced sector.

## Opening

A segment begins with the index of its predecessor, which is complete and synced by then. So there is no index file to keep consistent with the log, opening reads one small record per
segment, and memory holds 64 bytes per segment.

## Reusing segments

With fragments the log takes 27 to 59 MB/s, so a full log prunes up to two segments a second. `measure_sync_latency_with_fragments_and_pruning` writes 59 MB/s with a
sync every 20 ms and a limit of 1,611 MB. Paced deletion could not keep up. It also occupied the archive thread, and in a catch-up that stopped the evaluator for up to 8 s.

| Variant | Directory after 60 s | One archive call: median, longest | Sync p99 in each 10 s |
| --- | --- | --- | --- |
| Delete in paced steps (8db5845), two runs | 2,194 and 2,533 MB, growing | idle; 16 and 19 s | 9 to 66 ms |
| Reuse, and keep one spare file (728cf50), two runs | 1,631 MB | 0.37 and 0.65 s; 2.0 s | 15 to 23 ms |
| **Reuse, and keep up to 8**, three runs | 1,497 to 1,598 MB | 1 to 2 ms; 1.3 s | 4 to 13 ms, but see below |

The last row ran on cores of its own, so its syncs are not comparable with the others. In its first run, two intervals had a p99 of 83 and 731 ms and one sync took 2 s.
The cause is unknown. The next two runs had a control that synced an unrelated file. Their worst sync, 172 ms, came in the interval in which the control took 121 ms, so the shared disk does stall.

A reused file needs no erasing, because its old records have another checksum seed. It needs two other things. Writes are padded to whole sectors, or the kernel
would first read the old contents. And the search for a sync marker checks only 17 bytes, since an old payload can look like the header of a 32 MiB record in every sector.
