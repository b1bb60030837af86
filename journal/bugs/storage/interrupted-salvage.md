# An interrupted salvage lost the rest of a damaged history

**Found by** a model that reviewed the salvage, by reading.

**How it showed.** After a crash or a full disk during the copy, the next start found a valid, partly filled database. It deleted the old checksums, without which the remaining records cannot be copied.

**Cause.** The damaged file was renamed before its records were copied.

**Fix.** The copy is built under a temporary name. The damaged file then gets a second name by a hard link, and the copy replaces it in one rename.

**Test.** `interrupted_salvage_is_repeated`. It fails with the earlier order of the steps, which the mutant `damaged_history_is_renamed_before_its_salvage` restores. No script showed it on a real node.

**Cost.** The file system needs hard links. A crash between the link and the rename leaves one more `damaged-N` name for the same file.
