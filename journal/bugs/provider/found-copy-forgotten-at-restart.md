# A restart forgot where the daemon had found its files

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** 4,000 files of one size were copied to new names on a hard disk, and all were proved from there. After a restart, 7 of 10 challenges were missed.

**Cause.** Since [a guess became a false commitment](reused-inode-names-another-file.md), only a hash wrote a catalog record. A copy that its fingerprint identifies is never hashed, so every start repeated the whole search, and only after a request had failed.

**Fix.** When a file without a record, which the search has examined, gives evidence, the catalog gets a *location record*. Its mtime has negative nanoseconds, so it equals the version of no file: `index`, an acceptance and earlier releases
all use it as a path to try, and none as a hash. If the catalog was lost, the digest of a `compact` file is unknown, and the record has the content's key instead.

**Test.** `copy_that_has_given_evidence_needs_no_search_after_a_restart`, for every scheme, with and without a catalog. The script passes, with and without its control.

**Three regressions**, which another model showed with scripts. The first version treated a location record as the path's catalog record.

| How it showed | Cause |
| --- | --- |
| After a rotation of names, 3 of 5 challenges were missed | It replaced the record with the inode of the path's former file |
| After a lost catalog was rebuilt, copies were not recognized by name | The key and the digest counted as two contents with one name |
| An offer was never accepted, whose file had once given evidence for similar content | The file was presumed to be needed, and never hashed |

It now only adds a candidate after the cataloged ones, and the search treats the file as unknown (`location_record_displaces_no_inode_and_no_name`). The three scripts pass.

**Cost.** One more line in the catalog for each moved file. A file that was proved from its inode or name before any content of its size was missing gets no record; a scan finds it again without a read.

**Rejected.** A record with only `is_hashed: false` is trusted for the first path of an inode, and by earlier releases. Hashing each copy in the background takes hours, in which a restart still loses the rest.

**A regression of that repair,** found by a further model. As a mere candidate, a located file had no record at all. So after a restart every search read all such files:
3 of 10 challenges were slashed after renames among 3,000, and an offer waited while 100 copies were hashed.
A location record now also makes ordinary scans skip its file while that content is owed and not missing, and its inode is a hint for a rename. It still replaces no other record.
The finder's rename script then misses nothing, with and without its control, and the five earlier scripts still pass. The offer of a near-copy takes two or three periods instead of one.

**Two failed attempts.** The first skipped a file only after it had given evidence in this process. That repaired the offer, but a restart after the period's proofs still cost 4 to 6 of 10 challenges.
The second added the inode to the urgent scan, and changed nothing: every scan still read all 3,000 files.
`copy_that_serves_from_its_location_record_is_skipped_by_a_scan` failed before the first attempt. Its assertions for the final fix were not run on the faulty code.
