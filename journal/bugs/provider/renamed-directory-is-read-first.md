# After a directory was renamed, challenges waited for a read of every file

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** 5,000 files of one size on a hard disk. Their directory was renamed, and challenges were missed. Release 0.3.0 answered them.

**Cause.** Since [an inode proves nothing](reused-inode-names-another-file.md), the search read four chunks of each file before it used any hint, in the order of the listing. That takes 160 s there.

**Fix.** A file without a record becomes a last candidate of the content that had its inode, or its size and name, as soon as its metadata is read. That also holds for content that is not missing yet, and for copies on another disk.
The request's own sample decides, and nothing is recorded. Metadata goes before the reads of chunks.

**Test.** `moved_file_is_tried_before_any_file_of_its_size_is_read`. The script passes.

**Cost.** About 200 bytes of memory per file. A wrong hint costs one sample, and then a hash of that file.

## During a backlog of proofs

Another such model renamed 10 of 2,000 files while their directory's proofs took 2 minutes, and all 10 challenges were missed. Every job of the search ranked after the proofs.

**Fix.** After a response has failed, the next scan examines the files that the catalog lacks just ahead of the proofs, and so after the responses that are due earlier. That happens at most every eighth of a response window, for the metadata of 4,096
files and for 64 reads, so that challenges to a lost file cannot starve the proofs.

**Test.** `search_for_a_challenged_file_overtakes_a_backlog_of_proofs`. The script passes, with and without its control.

A third model then showed that this missed a renamed directory of 12,000 files, where each scan examined the same 4,096, and files that take cataloged names. So a listing now reports inodes, and an entry with that of a challenged file
always has this rank. The test covers a cataloged name too.

A model then noticed by reading that the 4,096 can all be unrelated files, or other copies, so that a copy which had kept its name still waited for the proofs. Entries now count against separate limits, by
how many trailing path components (0 to 3) they share with a challenged file. `challenged_copy_with_its_old_name_is_found_among_many_uncataloged_files` failed first. At worst, where thousands of files share a name, a scan examines four times as many.
Another model showed the same with 20,000 files that were moved to another disk under their names, where 8 of 10 challenges were missed. Its script now misses none, whether the originals go before or during the proofs.

**Rejected.** Each scan could take the next 4,096. Challenges to one lost file would then put the metadata of every uncataloged file ahead of the proofs. With the challenge's own deadline, thousands of reads would delay later challenges to intact files.

**Still open.** Files of one size that get new inodes and new names at once differ only in their contents, so a challenge can wait for a read of each (`copy_with_a_new_name_is_a_candidate_before_it_is_read`). Beyond the limits above, those
reads also wait for the proofs of their directory.
