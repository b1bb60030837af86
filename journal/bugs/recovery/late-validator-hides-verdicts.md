# A validator that returned after a recovery set aside the only copy of verdicts

**Found by** a model that wrote none of the product, on the real binaries.

**How it showed.** The survivors of a recovery lacked the first checkpoints. A validator that held them started without the bundle, moved them to `abandoned-1/`, and then waited for them for ever.

**Cause.** The move takes the whole history, although its records before the base are of the continued one. No command read it again.

**Fix.** While its own history has gaps, the node opens those histories read-only, and answers its peers' backfill from them, for checkpoints that no known restart has abandoned. It then gets the records back from the peers.

| Option | Why not |
| --- | --- |
| Leave the records before the base in place | A later recovery that the node does not yet know can have abandoned them, and they would be served until the backfill reached them |
| Import them into the gaps | The backfill's state in memory would need a second way to close a gap, or the node another restart |

Serving them adds no way into a history: the peers authenticate them like any answer.

**A related limit.** Below a range that nobody holds, a checkpoint needed more than 1/3 of stake, so records that fewer validators held were never copied. That rule dates from when a certificate could not show its history.
Since protocol version 5 it can, so one peer's certificate now suffices.

**Cost.** A node with an `abandoned-N/` reads that history once when it starts a backfill. Records that were only in the abandoned log are not served, so the node syncs its history before the move.

**Tests.** `archive_starts_after_a_lost_range_and_a_late_validator_returns_that_range` and `older_records_that_one_peer_holds_are_backfilled_below_a_lost_range`.
