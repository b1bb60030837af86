# The daemon never repeated a failed write of its committee file

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. The state volume was full while the validators moved. The file kept 0 bytes, and after the next restart the daemon reached nobody and lost every slot.

**Cause.** A write was started once per change, truncated the old contents first, and was not synced.

**Fix.** One task per state file keeps it equal to the newest value: it compares them every 5 s, and replaces the file atomically if they differ. That covers a full disk, a recreated directory and a deleted file with one rule, where a retry after an error would cover only the first.

**Cost.** Up to three small reads every 5 s, and two syncs per change.

**Test.** `value_is_stored_after_a_failed_write_and_in_a_recreated_directory` failed first.
