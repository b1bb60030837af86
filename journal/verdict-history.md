# Verdict history: chunks instead of rows

**Problem.** The history is permanent and has two very different loads. Each second adds a checkpoint with a few misses. Once in a while one checkpoint holds 2 million
misses of 20 million slots, and the next one holds their slashes. A verdict query must return a Merkle path in well under 10 ms in both cases.

**Rejected by arithmetic, not built.**

- One row per slash, plus one per index. That is 6 million inserts for the large case, against about 430,000 in the chosen layout.
- Storing the missing set and rebuilding its tree per query. That hashes 8 MB for one answer.
- Storing only the leaf digests. That is still 19,532 node hashes per query, a few milliseconds that any client could trigger.
- A Merkle path with every chunk of 1,024. The paths (480 bytes each) would be far larger than the chunks in a healthy period.

**Chosen.** One row holds a subtree of 16 chunks and the path from its root. A query hashes that row and nothing else. Empty rows are stored too, so "not missing" is read from
a checksummed row and never inferred from an absent one. Slashes go 180 to a row, which fills the 8 KiB that redb would allocate anyway, and both indexes hold lists.

| 20 million slots, 2 million misses, 400,000 providers | Time |
| --- | --- |
| Write the misses | 112 ms |
| Write the slashes | 1.15 s |
| Sync | 99 ms |
| Verdict with proof and slash | 51 µs |
| Slashes of one provider | 58 µs |
| Open after a crash (285 MB) | 5 ms |

One run, with optimized test code, on a machine with a load average of 16.

**Durability.** Commits are not synced, except the one before a snapshot is saved, which also stores redb's allocator state. Without that state redb reads the whole
file after a crash. redb does not verify pages when it reads them, so each value has its own CRC. Damage to redb's own tree pages is not covered by that CRC and is not tested.

**Gaps.** Checkpoints, periods, challenges and slashes are all identifier spaces of which each record decides one consecutive range. One function maps the stored runs of
records to "available up to here, then a gap" for any of the four. The first version derived gaps from the stored records alone. Right after a snapshot install there
is no later record yet, so a list of slashes would have ended as if it were complete. The snapshot's checkpoint now counts as the end of a gap. A verdict can also be stored while
its slash, one checkpoint later, is in the gap; that query fails too.
