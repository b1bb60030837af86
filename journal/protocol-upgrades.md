# Scheduling a version on a chain that knows none

**Problem.** Release 0.1.0 ignores a block with an unknown tag, and records an offense in its snapshots. If the new binary simply parsed a
new operation, a Byzantine validator could order one before the restart. Nodes that had evaluated that commit and nodes that had only logged it
would then sign different checkpoints.

| Option | Result |
| --- | --- |
| Operators configure a switch round | One more step, and one typing error forks a node |
| Encode the schedule as an operation that version 1 always rejects, and honor it only in a commit with enough announcements | No state before the schedule, so a return to 0.1.0 stays possible. But two operations share one encoding for ever, and one can be lost in a small commit |
| **Announce with a vote for checkpoint 0, and unlock at the first commit with more than 1/3 of stake** | 0.1.0 drops that vote. Such a commit holds a block of an honest, upgraded validator, so 0.1.0 never saw it. Costs 7 bytes of state and the way back |

An announcement is 88 bytes in every block, or 88 KB/s at 100 validators, but only while a later version exists. Announcing once would
be cheaper, but could not show a downgrade or a crash: with three of four supporters and one of them dead, the new epoch would halt.

**Support and cancellation are checked at the close.** The design fixed a change one period ahead. Receipts only need to know that the epoch *may* end,
and not ending is always safe. So nothing is fixed early, and the market can cancel in the closing commit.

**64 rounds of notice.** A witness of 0.1.0 promises a block up to 20 rounds above its DAG. With 8-round periods, the close of `p + 1` can precede that.

**The closing certificate is not ordered.** Every block of the new epoch is made after it, so the first commit stands for it. The
ledger then never needs the previous committee's keys.

**What failed.**
- The ledger first capped each item's deadline at the earliest end of the epoch. The simulator showed that this expires batches that wait at the
  close, so admission now keeps the two rounds apart.
- The simulator's reference also showed that the old epoch's last misses were slashed by the new amount.
- A merge dropped one `#[borsh(skip)]`, which added 7 bytes to every version 1 snapshot. Only the digests computed by 0.1.0 noticed it.
