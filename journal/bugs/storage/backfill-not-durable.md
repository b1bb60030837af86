# A backfill was lost at the next restart

**Found by** a model that wrote none of the product.

**How it showed.** Four disks were replaced in turn, each after `/health/ready` succeeded. After a restart of all, even by SIGTERM, no validator held any old verdict. For the same reason `recover` refused a certificate that the node had just served.

**Cause.** The history was synced only with a snapshot, because a restart replays the log. A backfill is not in the log.

**Fix.** Each group of backfilled records ends with `ArchiveCommand::Sync`, in the transaction that makes it visible, and counts as missing until the host reports that sync. The records wait until the installed snapshot is durable. A clean stop syncs too, for at most 10 s.

**Test.** `records_count_as_missing_until_they_survive_a_crash` and `crash_keeps_the_history_before_a_sync`. The original scenario now passes, like its control.

**Cost.** One history sync per batch of a backfill, and up to 400 ms before its first record is stored.

**Attempts and wrong guesses.** Forcing a log sync at the snapshot install removed the crash window that `laggard_crosses_two_boundaries_by_commits_or_by_a_snapshot` tests, so the install only makes the next idle sync due.
