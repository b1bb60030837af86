# A quorum on backups of the current period certified a second history

**Found by** the project's own records, as what [an earlier fix](simultaneous-backups-fork.md) had left.

**How it showed.** Three of four validators started on backups of their last period, or on backups with their key records, and signed again. The fourth installed a snapshot of that history, and set its own aside as damaged.

**Cause.** The only evidence was a record that changes once per period, and nothing linked a snapshot to the validator's own checkpoints before its installation.

**Fix.** A record of the log's position, a stamp that reveals a copy, and a query before each snapshot. A client logs a checkpoint whose index and commit time contradict its head, which needs no request, but misses a fork that has overtaken that head. [The design](../../detecting-backups.md) has the options, and the argument that images of whole machines must remain.

**Cost.** One write without a sync per log sync, one small synced file every 2 s, and one round trip per installed snapshot. A validator whose directory was moved by copying recovers for about 70 rounds, unless its operator deletes the stamp.

**Tests.** `quorum_on_backups_of_the_recorded_period_waits_for_recover`, `quorum_that_is_restored_with_its_records_or_without_any_waits_for_recover`, `validator_with_the_first_history_keeps_it_and_stops` and `daemon_reports_a_second_history`.
`moved_directories_continue_once_their_stamps_are_deleted` and `start_of_all_on_empty_mount_points_leaves_their_directories_current` guard against false alarms.
