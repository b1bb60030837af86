# Faulty peers restarted or dripped a snapshot download

**Found in** the project's own records ([snapshot pins](../../snapshot-pins.md), [a review](../../review-consensus.md)).

**How it showed.** In a unit test, 33 peers pinned every new snapshot, and a download that lasts 48 saves needed 410. The lowest accepted rate, read from the code, halved with each abandoned download and never recovered.

**Cause.** A server kept four old snapshots whatever their size. That number was chosen when a snapshot had 216 MB; it now has about 30 MB.

**Fix.** The limit is 4 GiB, which holds one pin of each of 33 faulty peers and an honest one up to 120 MiB a snapshot. The lowest rate is restored after a minute without a download.

**Tests.** `faulty_peers_do_not_restart_a_long_download_by_pinning_other_snapshots` was an expected failure. `minimum_snapshot_rate_is_restored_for_a_later_catch_up` is new.
The storage test of pins expected the old count of files, and now expects one per pin. There is no script on real processes.

**Cost.** Faulty peers can occupy 33 snapshots of disk space instead of four: 1 GB for 2 million slots, and never more than 4 GiB or four snapshots.

## Snapshots above 120 MiB

Above that size, which is about 16 times the market, the random eviction applied again. A server cannot tell 33 faulty pins from 33 honest slow downloads, so keeping every one needs 34 snapshots of disk space,
and any lower limit must evict an honest one at times. That argument holds, but it does not justify a fixed 4 GiB on a disk that has room.

**Fix.** Each save measures the volume's free space, and pins may also take a third of it. The limit falls again as the log and the history grow.
Removing a large file takes 2 s of pauses, so 33 pins that are released at once would have held the archive thread for a minute. A save now removes at most five, as many as before with large snapshots.

**Tests.** With 102 GiB free, `faulty_peers_do_not_restart_a_long_download_of_a_gibibyte_if_the_volume_has_room` needs 49 saves, and 280 without the fix. `faulty_peers_pin_at_most_a_third_of_the_free_space` checks the limit,
and `snapshots_whose_pins_are_released_at_once_are_removed_over_several_saves` the removals. No test stores 4 GiB, so none reaches the new limit on a real volume.

**Cost.** Faulty peers can occupy a third of the free space, with at most one snapshot per key. A quota that the volume does not report is ignored.

**What remains.** A volume without that room, if most segments change between two snapshots (`known_issue_faulty_peers_restart_a_long_download_of_a_gibibyte_whose_segments_all_change`).

## A slow peer in a backfill (open)

While honest peers lack certificates or the slots of challenges, every responsive peer is asked for each batch in turn, and one that answers
just in time costs up to 10 s (`known_issue_peer_that_answers_just_in_time_slows_every_batch_of_a_backfill`). Two fixes were built and dropped. In that test one peer answers after 1.4 s.

| Attempt | Backfill without and with the slow peer | Why it was dropped |
| --- | --- | --- |
| None | 0.45 and 4.65 s | |
| End each search once a quorum has answered | The test passes | A slow honest peer can be the only holder. The evidence then had 37 successors instead of 0, and the slots of challenges would be lost. No test showed that, so `backfill_waits_for_a_slow_peer_that_alone_has_the_certificates` is new |
| Ask all remaining peers at once, for checkpoints only | 0.39 and 4.59 s | Each batch still waits for its slowest peer. It would only keep several faulty peers from adding up their delays, and for records it needs a buffer per peer |

So the earlier claim that concurrent downloads fix it was wrong. Until a peer has answered for a batch, it cannot be told from a slow sole holder of that batch.
A fix needs a new message in which a peer states once what it holds of a whole gap, or a second pass that improves the stored records after the validator is ready. Neither was built.
