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

## Reaching version 3 from both releases

**Storing a network that depends on a promise.** A receipt of version 2 can rest on witnesses alone, which forward the evidence 16 rounds later. The
sending side of that mechanism is deleted, so only stored files can show that the promises are still kept. Killing the validators at the first receipt was not enough: the
author signs its block within one 50 ms round, and the block then carries the evidence. The script now pauses the next leader. The other three still acknowledge fragments, but sign
no block until the leader timeout. It then restarts the old binary and checks that the proofs have not counted 8 rounds later, so the test cannot pass through a block.

**Runs with the old binaries.** Four validators, five providers with 60 `merkle` files each and four customers, all of the old release, ran until the validators got SIGKILL: at the
first receipt of a period, and 3, 50 or 97 rounds into its 100. One provider was always offline. Another was killed too and stayed down for the rest of the period, so nothing
could resend what it had receipts for. Each run then followed the manual to version 3 and moved a slot to `compact`.

**What failed: a slot of b134e3c could not move to `compact`.** All three runs from version 1 ended with an offer that stayed pending, and none of the four from version 2 did.
That release names files and trees by slot, so the daemon proves them without ever hashing them. To keep one lost file from causing a hash of every other, the search skips a file that is named
after an owed slot. The replacement slot needs exactly that file. Its `compact` key follows from the old slot's digest and size, so the search now makes an exception for the one file whose key is missing.
The existing test of the move began with a new state directory, and could not see this.

After the fix, seven runs passed with no broken receipt and no slash of a running provider. Three of them also killed every validator within two rounds of each version's last deadline.
In two, one validator stayed down from the old release until `compact` was adopted, and then caught up from its old files. One went through all three binaries, and killed 3e8063d
as version 2 began. Each run had about 3,000 receipted obligations, so these runs check correctness and say nothing about speed.
