# `market assign` ignored `compact_commitment`

A model that wrote none of the product found it on the real system. On a `compact` network, the output of `provider index` without a genesis
file was assigned with its BLAKE3 digests, so no slot could be accepted.

**Cause.** Only `genesis` read the column.

**Fix.** Both commands share one parser, and `market` takes the scheme of new slots from more than 1/3 of stake.

**Test.** `market::resume::assign_reads_the_compact_column_and_ignores_a_validator_that_hides_offers`. The script that showed the bug now
passes, with and without its control.

**Cost.** None.
