# The restart after a failed sync corrupted the log

**Found by** a model that wrote none of the product, on ext4 over a thin-provisioned loop device whose pool was full for a moment. Release 0.3.0 has it too.

**How it showed.** One `fdatasync` failed, and the node stopped as documented. Every later start failed, first with an I/O error and after a remount with "is corrupt".
`recover` refused the directory. With four validators on one pool, no procedure continued the chain.

**Cause.** Linux keeps the pages of a failed writeback in its cache, and marks them clean. The start read the failed batch from the cache, synced nothing, and durably recorded
the batch as synced. A torn tail had become damage to synced data.

**Fix.** Opening a directory syncs its files and drops their cache. If the log is unreadable after
its recorded synced end, that tail is discarded.

**Test.** `every_file_is_read_from_the_disk_after_a_restart` failed first. `only_an_unreadable_tail_after_a_known_synced_end_is_discarded` injects the read error, and was written
after the fix. A real failed sync needs a loop device and root, so only the finder's script has one. It passes with four victims and with its control. A variant in which the history's sync fails passes too:
its commits have two phases, so the header stays old, and the start copies the intact records to a new file.

**Cost.** One sync per file at each start, and a cold cache.

**Failed attempt.** Dropping the cache alone prevented the corruption, but the node still could not start. We expected zeros in the failed range. On Linux 7.3, ext4 answers `EIO` there until the next mount, also with `O_DIRECT`.

**Rejected.** Always truncating to the synced end would lose what an earlier release has appended after a rollback, because it does not update that file. Writing the cached tail again works, but only while the kernel has not evicted it.
