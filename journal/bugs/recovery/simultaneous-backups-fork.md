# A quorum on simultaneous backups certifies a second history

**Found by** a model that used only the docs, in [a newcomer's attempt](../../review-newcomer.md).

**How it showed.** Three of four validators started on cold backups of the same moment, while the fourth was off. They became ready, certified other checkpoints in the same generation, and slashed an honest provider.

**Cause.** Only a peer could reveal a stale disk, by showing an own block that it lacked. Backups of the same moment hold no such block. Each key's `.period` record named a later period, but only `recover` read it.

**Fix.** At start, a validly signed record of the directory's generation, with a later period than the replayed ledger, marks the disk as lost. The mark is stored, because a catch-up passes the record long before the recovery ends.

**Attempts and wrong guesses.**

- The comparison alone is wrong. The evaluator wrote the record while the commit that opens the period could still await the log's next sync. A crash of all validators in that interval would have halted the network. The evaluator now asks for a log sync, and waits for it, once per period.
- Tolerating one period of difference needs no sync, but misses every backup of the previous period. It is also unsound in a catch-up, which can evaluate several periods between two syncs.
- A record of a lower generation must not count, because a recovery reopens earlier periods. The `.restart` record already covers a higher one.

**What remains.** A backup from the recorded period, and one that is restored with its record, stay undetected. The fault model states both.

**Tests.** `quorum_on_simultaneous_backups_waits_for_recover`, `one_backup_rejoins_a_running_quorum` and `crash_directly_after_a_period_record_leaves_the_directory_current`.
