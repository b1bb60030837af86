# Isolating the provider's disks

The charges, stall detection and threads described here were replaced by [worker processes](provider-workers.md).

## Problem

The SDK built 256 proofs in sequence on each of 16 threads, and responses on an unbounded pool, with no deadlines. One hung file
cost 255 other slots a period, and all of them after 16 periods. Under `merkle` the session also admitted only 4,096 obligations
at a time, so 4,096 hung files, or as many open challenges, kept every other proof from starting. No scheduler below that
interface could have helped.

## Decision

An `EvidenceScheduler` receives every obligation at once, with its deadline and a cancellation check. The memory bound moved
behind the disk: `complete` blocks while 8,192 openings have no receipt.

The daemon keeps its tasks in a tree of path components. Options that were rejected on paper:

| Option | Why not |
| --- | --- |
| A queue per `st_dev` | `stat` is one of the calls that hang, and one directory can hang while its device works |
| A thread limit per directory | A mount with one subdirectory per file has 30,000 limits |
| Strict earliest deadline first | Challenges to a slow disk always precede the proofs of a fast one, and hold every thread |
| `O_NONBLOCK` | It covers leases and pipes, but not a hard NFS mount |
| A fixed stall timeout | On a slow disk, added threads raise the latency, which adds more threads |

A running task is charged at the root and at each ancestor with a sibling, and starts only while the charges on its path are below
the limit. One of two directories therefore stops at 512 of 1,024 threads, however it is subdivided.

**The first version failed its own test**: 524 of 600 intact slots were slashed. It counted charges from the current shape of the
tree. When a directory scan added a sibling *above* both directories, their common ancestor was charged for the 512 hung tasks
too, which left nothing. A task is now charged only where there was a sibling when it started.

Tree builds are not cancelled: a file that takes longer to hash than one response window would never get its tree.

At first a task read its tree itself, so a hung state disk stopped every proof, and the log blamed the slot files. The state
directory now has its own threads. Its timeout is long (15 s by default), because giving up on a tree means reading 1.5 GB.

## Finding files

A link named by slot made the provider guess identifiers. Now a name is only a hint, beside a catalog of hashed files, and a proof
verifies either. The daemon scans only while something is missing, and hashes only unknown files of a missing size. A file named
by an owed slot is presumed to hold it; otherwise one lost file would make an upgraded daemon hash 90 TB.

The catalog is a JSON log and not a database, because `provider index` and the daemon write it concurrently, and a lost line costs
one hash.

## Results

The figures and their command are in [docs/guides/providers.md](../docs/reference/provider.md#capacity). Not tried: `io_uring`, a real hung NFS
mount, and rotating disks. The faults were injected with `LD_PRELOAD`, on one device.

Isolation has a price for small files. Without a state directory, `provider index` of 60,000 files of 32 KiB takes 2.2 s instead of
0.5 s, much of it in context switches; with one it takes 5.4 s as before. Waking the collector once per millisecond instead of once
per file was expected to remove that cost, and gained nothing measurable (2.3 s). The scheduler's one lock is the next suspect.
