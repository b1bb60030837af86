# Proving from any intact copy, under two schemes

## Problem

Eight files of 48 MiB were copied to another disk that reads 16 MiB/s. The daemon had every tree, but hashed each copy before it tried
one, and lost all eight slots for three periods. A damaged first copy or a damaged tree had the same effect. The rule behind all three was
that a file had to be identified before it was sampled. But a sample verifies itself, so any guess is safe.

## Finding the tree of a copy

| Option | Result |
| --- | --- |
| Try each tree of that size on each unknown file | Slots have one size, so 60,000 moved files need 1.8 billion samples on average |
| Match by file name | Fails for a renamed copy |
| A fingerprint in the catalog | Catalogs of 3e8063d have none |
| **A fingerprint of four chunk hashes, which a Bao tree already contains** | Four reads per file, and it works on old state |

Files can share a fingerprint, so the old file name breaks ties, a file is tried for four contents at most, and then it is hashed. The
eight files now cost no slot and no hashed byte.

A request tries every copy before it starts a hash, and never waits for only that hash: a newly found copy restarts it.

## Damaged trees

The summary in memory was loaded from the tree, so after a restart a damaged tree meant reading the whole file. The summary is now a file
too, of at most 32 KB. For `compact` it was first a whole second copy of the index (0.1% of the file), because keeping only the stored upper levels
would make each sample read 8 MiB. [The check](#independent-check) replaced that. Only the loss of both costs a full read. `provider index` verifies every node of every stored tree, which takes
0.15 s per 1.5 GB.

Summaries in memory no longer get coarser as the owed bytes grow. Above 11,000 large files, the rest are only on
disk, and a hung state disk then costs their hash.

## One catalog for both schemes

A slot's scheme differs from its neighbour's, and one file can serve both. A catalog entry per scheme would have made one `compact` offer
hash all the files of a `merkle` provider. But the first half of a `compact` commitment is a salt that follows from the file's BLAKE3
digest, which the catalog has. So the catalog's format is unchanged, and content is looked up by digest or by salt. An acceptance and
`scrub` still compute the whole commitment.

The first test with both schemes failed twice: `index` printed `merkle` commitments after the move to `compact`. A new client knows only the
genesis epoch, and verifying a certificate first was not enough, probably because certificates lag at the boundary. It now takes the
scheme from the validator's status. A false answer only leaves an offer pending.

## Downloads

A preallocated download of 128 MiB was hashed 184 times and left 543 MiB of trees. Now a hash ends at the first read after a change, a
tree is stored only for content that is owed or offered, and a file must stay unchanged for a growing time after each useless hash. It is
hashed twice, and leaves one tree.

## Building Bao trees

The `bao` encoder hashes one chunk at a time, and rewrites the tree at the end, so trees were built in memory. Knowing the size, `outboard.rs`
hashes 16 chunks per SIMD call and writes each node once. A property test compares it with `bao`.

| | Before | Now |
| --- | --- | --- |
| `provider index` of two files of 1.5 GB, cached | 3.9 s (cb5c250, 4 cores) | 0.87 s (5 cores) |
| Peak memory for eight such files on one core | 927 MiB | 20 MiB in the largest process that was measured, the command itself |

The worst gap on small files was not hashing. A second `index` of 30,000 numbered files took 54 s in 3e8063d and 61 s here, on a busy
disk, because it replaced every link in `trees-v1`. It now keeps the links that are right. With that and
[groups of files](provider-workers.md#results), which were later removed, 60,000 files took 3.2 s.

## Independent check

A model that had written none of this read the code, and ran variants under both schemes: six files of 12 MiB, periods of 7 s, and one
disk of 4 MiB/s that all workers share. Sharing matters: a throttle in a static variable of a preloaded library gives each forked worker a
disk of its own. Each figure is a single run on a busy machine.

| Variant | Intact slots slashed in three periods, of 6 | Cause | Change, after which none is slashed |
| --- | --- | --- | --- |
| `compact`, summaries lost, files moved | 6, 6, 6 | Only the summary had the fingerprint, and the unit test skipped this combination | The stored index ends with the fingerprint |
| `merkle`, trees damaged, files moved | 0, 4, 4 | Each read of a sample waited behind 256 KiB of each of two rebuilds | Hashes read 64 KiB at a time |
| Three damaged copies and an intact one | 5, 5, 5 under `merkle`; 5, 2, 2 under `compact` | Hashes of the damaged copies, which only name the cause, took the disk from the search | The smaller reads, and such a hash first waits for the search. They were not measured apart |
| Two files of 48 MiB swap names after their proofs, then a challenge | The challenge was missed | The search skipped the file that it believed to serve the other slot | Once a known file has proved wrong, scans at growing intervals examine serving files too |

Plain moves, a lost catalog, lost trees, and trees and summaries that are damaged while the daemon runs cost nothing before the changes to hashing either. Nor
does a lost file beside twelve unknown ones, which was run only afterwards.

- **A wrong guess.** A rotation of names, and a swap of small files, were answered before the change too: identifying one file frees the other.
- **A regression.** The first version of the full scan also started for requests that were only queued, and the test of a hung directory
  then found 2,350 queued jobs, above its limit of 1,820. That cause is by reading. Four runs after the correction had at most 1,783.
- **The `compact` summary is now one level of the tree**, eleven below the root, which is computed from the index because the index does
  not store it. It has at most 32 KiB, and a sample reads 1 MiB of a 1.5 GB file. So memory holds 11,000 such summaries instead of 180. The
  price is that a lost index of a file above 32 MiB is rebuilt by reading the file, in the background, as a Bao tree is.
- **The daemon still proves from cataloged files outside its directories.** Refusing would slash intact slots. It warns, and `scrub` does not count them.
- A file that returns after the original deadline of a postponed period is proved. That now has a test.

Still open: if both the tree and the summary are lost, or the state disk hangs with more than 11,000 large files, a proof needs a full hash.
