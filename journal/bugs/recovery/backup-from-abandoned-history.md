# A ready validator served the verdicts of an abandoned history

**Found by** a model that wrote none of the product.

**How it showed.** After `recover`, a backup from before the loss was restored. The validator became ready and reported other missing slots than the rest, for good.

**Cause.** The backfill checked only the upper end of a gap. No insert compared a record with the stored ones.

**Fix.** Every insert checks both neighbors: by digest if they are adjacent, and otherwise by their counters, which keeps the rows of two histories apart. A contradiction below the snapshot ends all queries, renames the file and stops the node. The next start backfills everything. The full check of a database also follows the hash chain.

**Test.** `history_that_contradicts_a_snapshot_is_not_served_and_is_renamed` and `backup_of_an_abandoned_history_stops_its_validator_and_is_replaced`. In the original scenario the validator now stops with the cause, and the control passes.

**Cost.** Two header reads and digests per record. Until the backfill reaches the old records, they are still served, and `/health/ready` fails.

**Attempts and wrong guesses.** Deleting only the abandoned records was rejected: the fork point is unknown until the backfill has passed it. Withholding all records below a gap would make them unavailable for good behind a gap that nobody can fill.
