# A download stored a truncated or zeroed file, and reported success

**Found by** a model that wrote none of the downloads.

**How it showed.** A slot had the customer's commitment with a smaller `size_bytes` of the same depth. `retrieve --manifest` stored 1,114,112 of 1,500,000 bytes, and with `--overwrite` replaced the intact copy.
Another slot had a tree of zeros under the true salt and mask key. With only the mask key, `retrieve` stored the zeros.

**Cause.** The client took a keyed commitment that matches the mask key as proof of the file. But a provider knows that key and the salt, and the root does not cover the size.
The author had assumed that the market takes both values from the customer, which nothing enforces.

**Fix.** Only the customer's own values count. With its commitment and size, the first extent authenticates the tree. Otherwise a whole file is hashed to the mask key before the rename.
A byte range cannot be hashed, so it needs the commitment, and the size if it reaches the end. A range with a bare mask key, which the design had allowed, is refused.

**Test.** `no_forged_slot_gives_an_output_that_differs_from_the_customers_file` crosses six forgeries with four ways to name the file and four ranges.
