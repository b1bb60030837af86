# A quorum on backups of the current period certified a second history

**Found by** the project's own records, as what [an earlier fix](simultaneous-backups-fork.md) had left.

**How it showed.** Three of four validators started on backups of their last period, or on backups with their key records, and signed again. The fourth installed a snapshot of that history, and set its own aside as damaged.

**Cause.** The only evidence was a record that changes once per period, and nothing linked a snapshot to the validator's own checkpoints before its installation.

**Fix.** A record of the log's position, a stamp that reveals a copy, and a query before each snapshot. A client logs a checkpoint whose index and commit time contradict its head, which needs no request, but misses a fork that has overtaken that head. [The design](../../detecting-backups.md) has the options, and the argument that images of whole machines must remain.

**Cost.** One write without a sync per log sync, one small synced file every 2 s, and one round trip per installed snapshot. A validator whose directory was moved by copying recovers for about 70 rounds, unless its operator deletes the stamp.

**Tests.** `quorum_on_backups_of_the_recorded_period_waits_for_recover`, `quorum_that_is_restored_with_its_records_or_without_any_waits_for_recover`, `validator_with_the_first_history_keeps_it_and_stops` and `daemon_reports_a_second_history`.
`moved_directories_continue_once_their_stamps_are_deleted` and `start_of_all_on_empty_mount_points_leaves_their_directories_current` guard against false alarms.

**Review.** A second model attacked the fix on the real binaries. It saw no false alarm in 430 kills and 29 power cuts, and found these:

| Fault | Fix | Test |
| --- | --- | --- |
| The intact validator stored the second history's handover before it exited, and `recover` then refused its directory | `recover` leaves out a handover that the directory's own replay contradicts. The node cannot always tell when it stores one | `handover_of_a_second_history_is_left_out` |
| A candidate on a copied directory never became ready, because it runs no recovery | It is trusted once it has caught up without finding its key in a handover | `candidate_on_a_copied_directory_joins_without_a_recovery` |
| A crash within 2 s of a copy's recovery made it a copy again | The log thread writes the stamp before that recovery's sync completes | `moved_directories_continue_once_their_stamps_are_deleted` |
| A new network whose directories were copied after `init` waits | Kept. Without that stamp, backups from before the first start would begin a second chain. The log names the remedy | |
