# One damaged record made the only surviving directory useless

**Found by** [a review](../../review-restarts.md), and documented as a limit.

**How it showed.** `recover` refused a directory with any damaged log record in its last segments, or with a damaged newest snapshot. With no other survivor, the ledger was gone.

**Cause.** It read the directory with the node's strict code, which is right only while peers can supply the data.

**Fix.** It falls back to an earlier snapshot, the applied manifest or the first commit. After a damaged log record it scans all segments, and finds the next record by its checksum. Commits are read up to the first damaged one,
and the commit rule decides more from the intact blocks, so a damaged commit record costs nothing. The directory then counts as a survivor that was behind, and vouches for no migration.

**A wrong guess.** We expected the survivor's history to make `apply` ask for `--abandon-checkpoint`. The test showed that a crash loses the history after the snapshot too. The certificates in the intact later blocks now have that effect.

**Rejected.** Cutting the log at the damage would lose everything after a record that nothing needs, such as a block from before the snapshot.

**Cost.** A damaged directory is read whole. After a damaged length, records above 16 KiB are skipped until a smaller one is found, because otherwise most offsets of a payload would cost a checksum of the segment.

**What remains.** A damaged `identity` file, a damaged handover that the genesis file lacks, and a segment of state that both snapshots share once the log is pruned.

**Tests.** `sole_survivor_with_a_damaged_log_continues_the_chain`, `log_replaces_damaged_snapshots_unless_it_is_lost_too` and `damaged_file_is_named_and_left_unchanged`, which replaces a test that asserted the refusal. A second model found that a damaged handover file still had that effect: `genesis_file_replaces_a_damaged_handover_of_the_only_survivor`.
