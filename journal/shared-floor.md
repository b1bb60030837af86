# The floor below which a parent may be missing

**Problem.** A block was accepted without its parents at or below the own floor. One Byzantine validator gave a minority the last certificate
of a leader, and then a block whose invented parent lay exactly at that minority's new floor. The minority cited it. The majority
could not accept their blocks, so it had no quorum, so it never made the commit that would have excused the parent. The halt survived a
restart of everyone. The general fault: acceptance depended on state that peers had no way to obtain.

| Option | Assessment |
| --- | --- |
| On a stall, fetch every block above the own last leader | Passes the trace. Fails if the withheld certificate is a twin, unless any peer may push twins. Not built |
| Send the evidence of each commit | Needs direct commits, direct skips of each rank and anchors, rebuilt after a restart, and a twin allowance for them. Not built |
| A fixed margin below the own floor | One private anchor can commit a whole stall, so no margin is enough unless stalls are bounded. Kept only as the outer limit of 256 rounds |
| Accept provisionally, and wait for parents only when ordering | Honest validators would cite invented history, and the commit would wait for ever |
| **The floor that a quorum has announced** (62d95c7) | Independent of twins. The block is never cited, so the attack causes no stall at all |

Announcements follow the sync of the commits. Otherwise a power cut of the announcers recreates the private floor. They are rounded
to 10 rounds at the default `gc_depth`, which costs one 10-byte message per ten blocks.

**Bounding a stall.** A hard cap on uncommitted rounds would turn a long enough asynchronous period into a permanent halt, since only new rounds
can decide old ones. Doubling the round interval instead makes the DAG logarithmic in the stall's duration. With a doubling every 8 rounds,
the three rounds that end a stall take about 30% of its length.

**What the simulator then found**, once it shrank the limits and played fetch sources:

- 1% of schedules halted when `retained_bytes` was small. Blocks are stored without parent digests, and eviction removed the nodes from which
  a server derives them. b134e3c has the same fault once `gc_depth` rounds exceed 32 MiB. References now outlive payloads by `gc_depth` rounds.
- k Byzantine sources that never answer cost k timeouts, 14 s with 14 of them, because a history request marked the honest source as
  failed. The number of peers asked now doubles during a stall: under 4 s for 33. The price is duplicate blocks when the stall is congestion.
  Each further peer is asked once, and only up to 1/3 of stake.
