# The download server sent one customer another's bytes

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. During a download of file A, the provider gave A's name to file B. A's customer unmasked up to 4.2 MB of B.

**Cause.** Only the first extent of a run was verified. Each later piece opened the path again.

| Option | Verdict |
| --- | --- |
| Compare inode, size and mtime, as suggested | It misses a copy with preserved times, and a case that its finder had not tried: a lost file whose stand-in shares its first extent |
| Keep the descriptor | It ties a worker to a slow client, and an overwrite in place still leaks |
| **Verify each part against the first extent's proof** | Chosen. The proof already has the top node of each part, and the client runs the same function |

A part that differs is sent as zeros, so released clients treat it as they treated damage. Cutting the body would have looked like a lost connection.

**Cost.** The daemon hashes what it sends, and a piece grew from 256 KiB to a part of up to 1 MiB, of which one is read at a time instead of two. See [the downloads of hung files](downloads-of-hung-files.md) for the rate.

**Test.** `download_has_no_byte_of_a_file_that_has_replaced_the_verified_one`, with a rename, an overwrite and a small file. A mutant removes the check.
