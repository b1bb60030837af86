# `commitment` printed the commitment of no file

**Found by** a model that wrote none of the product, by reading.

**How it showed.** A `compact` commitment takes two reads. If the file changed between them, the command and the SDK's `compute_content` returned a commitment that no file has. No provider could have accepted that slot.

**Cause.** Only the daemon compared its two reads. The protocol crate had a second copy of the procedure.

**Fix.** Both use `compact::index_file`, which compares the digests of the reads.

**Test.** `file_that_changes_between_its_two_reads_gets_no_commitment`, which failed first.

**Cost.** One more BLAKE3 hash of the file.
