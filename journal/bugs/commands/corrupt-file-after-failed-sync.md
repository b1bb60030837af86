# After a failed sync, a repeated download left a corrupt file

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. On a thin-provisioned volume that was full, `retrieve` failed. The same command then exited with 0, and after a remount 16 of 48 MiB were wrong.

**Cause.** Linux reports a failed writeback once, and keeps the pages as clean. The second command hashed the page cache, wrote nothing, and its sync succeeded.

**Fix.** Bytes of an earlier process count only after `sync_and_drop_cache`, so they are read from the disk. That holds for a partial file and for an output that is reported as `present`.
A partial file whose final sync fails is deleted, because its records are gone by then. The directories that a manifest creates are now synced too, which nobody had reported.

Deleting the file alone, as first suggested, is not enough: a process that is killed between the writeback and its sync deletes nothing, and the error can be evicted with the inode.

**Cost.** Resuming, and `present`, read from the disk instead of the cache.

**Test.** `no_byte_is_resumed_after_a_failed_sync` fails a sync with a preloaded library. Only the reproducer, which needs a loop device, has a cache that really differs from the disk.
