# A moved file got the commitment of the file whose inode it reused

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** Shards of one size and mtime were moved by `cp -p` and `rm`, or copied to a new file system. Two or three of eight were slashed in every period, `scrub` called them intact, and `index` printed the commitments of other files.

**Cause.** The search identified an unknown path by size, inode and mtime, wrote that guess to the catalog, and never read the file. This was the third batch of bugs in which a shortcut *excluded* a file.

**Fix.** The search has one rule now: a hint only orders it. `prover/identify.rs` sorts each file of a missing size into unknown, unneeded or presumably needed, and that decides only when it is hashed. Only a hash writes a record. The inode chooses among contents that have the file's fingerprint, and nothing else. The special cases for wrong names, unique names and replaced files are gone.

Catalogs may already hold false records. New records have `is_hashed`. An old one is trusted for an acceptance or by `index` only if no earlier path had its inode, size and mtime, which the old bug needed. `index` also compares each known file with a short read: all of a small file, or the fingerprint of a large one.

**Tests.** `moved_files_with_equal_inodes_sizes_and_times_are_proved_and_indexed`, `record_with_the_commitment_of_another_file_misleads_neither_index_nor_the_daemon`, and the seeded `random_file_operations_cost_no_*_slot`. A preloaded library gives every file one inode number. Without the fix, the seeded test fails under `merkle`, and its default seed passes under `compact`. Five longer runs with three other seeds, of 489 operations in all, pass with it. Both scripts pass, with and without their controls.

**Cost.** While an owed file is lost, the other files of its size are read too, one at a time. A renamed small file is hashed again. `index` reads a renamed large file once more, and every small file on each run. Earlier releases ignore the new field.

**Rejected.** Distrusting every old record is simpler, but the first `index` after the upgrade would read the whole store.
