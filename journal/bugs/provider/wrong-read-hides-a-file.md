# One wrong read during the first hash hid a file until a restart

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** A disk returned zeros once. The slot was slashed in every period, while `scrub` called it intact.

**Cause.** The search trusted every digest that this process had computed. By reading, a wrong read in the *second* pass of a `compact` hash was worse: the summary was stored under the right key with a wrong commitment, and survived a restart.

**Fix.** A file whose hash yielded nothing needed is hashed again, with the delays of a download. For an offer, two equal digests postpone that by a period. The second pass computes the digest too, and fails if it differs. A stored summary with another commitment causes one hash, and full scans read fingerprints again.

**Tests.** `wrong_read_during_the_first_hash_hides_no_file`, for both passes, and the seeded random operations. The script passes, with and without its control.

**Cost.** A `compact` hash computes BLAKE3 twice. Under `merkle`, `index` reads a file once, so it cannot notice a wrong read.
