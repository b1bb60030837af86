# After a directory was renamed, challenges waited for a read of every file

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** 5,000 files of one size on a hard disk. Their directory was renamed, and challenges were missed. Release 0.3.0 answered them.

**Cause.** Since [an inode proves nothing](bug-reused-inode-names-another-file.md), the search read four chunks of each file before it used any hint, in the order of the listing. That takes 160 s there.

**Fix.** A file without a record becomes a last candidate of the content that had its inode, or its size and name, as soon as its metadata is read. That also holds for content that is not missing yet, and for copies on another disk.
The request's own sample decides, and nothing is recorded. Metadata goes before the reads of chunks.

**Test.** `moved_file_is_tried_before_any_file_of_its_size_is_read`. The script passes.

**Cost.** About 200 bytes of memory per file. A wrong hint costs one sample, and then a hash of that file.

**Left.** Files of one size that get new inodes and new names at once must all be read.
