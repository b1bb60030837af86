# Deleting every disk before its backfill has ended loses verdicts (open)

**Found by** the project's own records.

**How it showed.** Each disk is deleted as soon as the previous validator takes part in consensus again. No disk then holds the oldest verdicts.

**Cause.** The operator deletes the last copy. A snapshot has a bounded size and the history does not, so some time passes in which a new disk lacks it.

**Why no fix is possible.** A stopped program cannot refuse the deletion of its directory, and no transfer is faster than every operator. What remains is the signal: `/health/ready` fails until the whole history is synced. Withholding blocks until then was considered. It does not stop a deletion either, keeps a validator out of the quorum for a time that grows with the chain's age, and for ever behind a gap that nobody can fill.

A second model checked this argument, and found no opening. In the limit, every directory is deleted before any new one has received a byte, and then no program holds the verdicts. Refusing to start or to stop does not prevent `rm`.

**Test.** `verdicts_survive_disk_replacements_that_do_not_wait_for_the_backfill` is an expected failure.
