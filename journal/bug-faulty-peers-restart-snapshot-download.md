# Faulty peers restarted or dripped a snapshot download

**Found in** the project's own records ([snapshot pins](snapshot-pins.md), [a review](review-consensus.md)).

**How it showed.** In a unit test, 33 peers pinned every new snapshot, and a download that lasts 48 saves needed 410. The lowest accepted rate, read from the code, halved with each abandoned download and never recovered.

**Cause.** A server kept four old snapshots whatever their size. That number was chosen when a snapshot had 216 MB; it now has about 30 MB.

**Fix.** The limit is 4 GiB, which holds one pin of each of 33 faulty peers and an honest one up to 120 MiB a snapshot. The lowest rate is restored after a minute without a download.

**Tests.** `faulty_peers_do_not_restart_a_long_download_by_pinning_other_snapshots` was an expected failure. `minimum_snapshot_rate_is_restored_for_a_later_catch_up` is new.
The storage test of pins expected the old count of files, and now expects one per pin. There is no script on real processes.

**Cost.** Faulty peers can occupy 33 snapshots of disk space instead of four: 1 GB for 2 million slots, and never more than 4 GiB or four snapshots.

**What remains.** Above 120 MiB, which is about 16 times the market, the random eviction applies again (`known_issue_faulty_peers_restart_a_long_download_of_a_gibibyte`).

A faulty peer can also slow a backfill. While honest peers lack certificates or the slots of challenges, every responsive peer is asked for each batch in turn, and one that answers
just in time costs up to 10 s (`known_issue_peer_that_answers_just_in_time_slows_every_batch_of_a_backfill`). Skipping slow peers was rejected on paper: a distant honest one
can be the only holder, so a delay would become a loss. Asking all of them at once would fix it, but the downloader has one download per blob.

A second model reviewed both, and built no fix. A server cannot tell 33 faulty pins from 33 honest slow downloads, so keeping every one needs 34 snapshots of disk space, and any lower limit must evict an honest one at times. The delay of the backfill can be fixed, by concurrent downloads of one blob.
