# A quorum on simultaneous backups certifies a second history

**Found by** a model that used only the docs, in [a newcomer's attempt](../../review-newcomer.md).

**How it showed.** Three of four validators started on cold backups of the same moment, while the fourth was off. They became ready, certified other checkpoints in the same generation, and slashed an honest provider.

**Cause.** Only a peer could reveal a stale disk, by showing an own block that it lacked. Backups of the same moment hold no such block. Each key's `.period` record named a later period, but only `recover` read it.

**Fix.** At start, a validly signed record of the directory's generation, with a later period than the replayed ledger, marks the disk as lost. The mark is stored, because a catch-up passes the record long before the recovery ends.

**Attempts and wrong guesses.**

- The comparison alone is wrong. The evaluator wrote the record while the commit that opens the period could still await the log's next sync. A crash of all validators in that interval would have halted the network. The evaluator now asks for a log sync, and waits for it, once per period.
- Tolerating one period of difference needs no sync, but misses every backup of the previous period. It is also unsound in a catch-up, which can evaluate several periods between two syncs.
- A record of a lower generation must not count, because a recovery reopens earlier periods. The `.restart` record already covers a higher one.

**Review.** A second model read the change, and found two faults. Each test failed first.

| Fault | Fix | Test |
| --- | --- | --- |
| A start replays the log, and sends the votes of that replay, but only live checkpoints updated the record. After a crash between the log's sync and the record's, the validator voted for the close of a period beyond its signed statement, until the next checkpoint, or for good on a halted chain. A `recover` in that state could waive too little. The fault is older than this change | The start records the last replayed checkpoint before any message | `record_covers_the_votes_that_a_start_replays` |
| A record of a later generation was ignored, on the assumption that `.restart` covers it. A validator that joins a recovery without the bundle has no such file | Positions are compared as a whole | `period_record_alone_reveals_backups_of_an_earlier_generation` |

It found no false alarm: a snapshot, a handover, a commit and its fragments all enter the log before the evaluator sees them, and opening the log syncs it.

**What remained**, until [a later fix](recent-backups-fork.md). A backup from the recorded period, and one that is restored with its record, stay undetected. The fault model states both, and each has an expected failure.
A record per block would reveal the first, at the cost of a second sync in each round. One per checkpoint would shorten the hour to a second, but it needs the same log sync before each vote, and was not tried.

**Tests.** `quorum_on_simultaneous_backups_waits_for_recover`, `one_backup_rejoins_a_running_quorum` and `crash_directly_after_a_period_record_leaves_the_directory_current`.
