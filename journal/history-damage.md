# A damaged history page

**Problem.** redb does not verify pages when it reads them, and the release build aborts on a panic. Row checksums cover
values, but not the tree that leads to them.

**Evidence.** 500 faults in a history of 24 checkpoints: for each used page a zeroed page, a misdirected write and two bit
flips, and a bit flip in each byte of the header.

| Outcome | Before | After |
| --- | --- | --- |
| Panic at start, or in a query | 14, 34 | 0 |
| Wrong answer without an error | 26 | 0 |
| The node cannot start | 160 | 0 |
| Queries fail, and nothing repairs them | 62 | 0 |
| Right answers, at once or after the backfill | 204 | 500 |

The wrong answers were not expected: the earlier assumption was that row checksums ruled them out.

**Options.**

| Option | Why not |
| --- | --- |
| Unwind and catch the panic | It leaves the wrong answers |
| redb's integrity check at every start | With the row check it takes 1.1 s per 400 MB from the page cache, on a file that is never pruned, and it misses damage while the node runs |
| A checksum inside each page | It changes the file format |

**Chosen.** A redb storage backend keeps a CRC-32 of each page in a second file. That file can be recomputed, so removing it is also how
a node tells its next start to run the full check. A crash between the two writes of the header, or a copy of only one
file, costs that check and no data. The repair is the existing backfill: an empty history is one gap that ends at the snapshot.

| 2 million slashes; two runs each, dev profile, load average about 25 | Plain file | With checksums |
| --- | --- | --- |
| Write | 2.31 s, 2.53 s | 2.31 s, 2.74 s |
| Sync | 170 ms, 212 ms | 192 ms, 227 ms |
| A verdict with its slash | 59 µs, 79 µs | 56 µs, 76 µs |

With 3 million slashes and 18 damaged places in 411 MB, a query found the damage and the node exited with code 1. After the restart it had the whole history in 10 s.

**Not built.** Repair without a restart, because redb closes the database at the first read error. Copying the intact records out of the damaged
file, because that would delay the start in proportion to the history, while backfill runs in the background.
