# The restart after a failed sync corrupted the log

**Found by** a model that wrote none of the product, on ext4 over a thin-provisioned loop device whose pool was full for a moment. Release 0.3.0 has it too.

**How it showed.** One `fdatasync` failed, and the node stopped as documented. Every later start failed, first with an I/O error and after a remount with "is corrupt".
`recover` refused the directory. With four validators on one pool, no procedure continued the chain.

**Cause.** Linux keeps the pages of a failed writeback in its cache, and marks them clean. The start read the failed batch from the cache, synced nothing, and durably recorded
the batch as synced. A torn tail had become damage to synced data.

**Fix.** Opening a directory syncs its files and drops their cache. A writer whose sync fails truncates its file to the last durable record.

**Test.** `every_file_is_read_from_the_disk_after_a_restart` failed first. So did `failed_sync_truncates_the_file_to_its_durable_records`.
A real failed sync needs a loop device and root, so only the finder's script has one. It passes with four victims and with its control. A variant in which the history's sync fails passes too:
its commits have two phases, so the header stays old, and the start copies the intact records to a new file.

**Cost.** One sync per file at each start, and a cold cache.

**Failed attempt.** Dropping the cache alone prevented the corruption, but the node still could not start. We expected zeros in the failed range. On Linux 7.3, ext4 answers `EIO` there until the next mount, also with `O_DIRECT`.

**Second failed attempt.** The start then discarded an unreadable tail after the recorded synced end. We knew that release 0.3.0 does not update that record, and judged a rollback plus a read error too rare.
Another model showed it within ten minutes: one transient `EIO` silently deleted all that 0.3.0 had synced. Only the writer that fails knows what was never acknowledged, so it truncates, and a start deletes nothing because of a read error.

**A regression.** The same model restarted the node while the pool was still full, as a service manager does. That start truncated and rewrote the file with the synced end, its sync failed, and the next one evicted the page and got `EIO`.
That file now keeps its block (`start_that_fails_before_its_sync_keeps_the_synced_end`). A start whose own first sync fails writes the file's cached pages again, so that the next one really syncs them.

**Limit.** If the kernel evicts the pages of a failed writeback before any process has seen the error, starts fail with `EIO` until the volume is mounted again. Nothing acknowledged is lost.
The error advises that, and `log_that_is_unreadable_after_the_synced_end_costs_only_a_new_mount` checks that the failed start changes nothing. A preloaded library gives the reads that we measured on a real volume in that state: short before the range, and `EIO` within it. There the node failed twice with the same message as in the test, and was ready after a new mount.
