# Rows of `index` gave a founder on release 0.3.0 commitments that nobody could prove

**Found by** a model that wrote none of the product, by reading.

**How it showed.** Before founding, `provider index` printed the keyed commitment as `compact_commitment`. `genesis` of 0.3.0 puts that column into a chain of protocol version 3, which has no keys, so every such slot is slashed.

**Cause.** A released column had changed its meaning, and nothing in a commitment shows its kind.

**Fix.** `compact_commitment` is unkeyed again. The new column `keyed_commitment` replaces it for this release's `genesis` and `market assign`. Before founding, `--proof-scheme compact` prints both too.

**Tests.** `index_before_founding_gives_each_release_a_commitment_that_it_can_prove`. `genesis_defaults_to_compact_and_takes_the_commitment_that_the_owner_computes` shows that a new chain still gets the keyed one.

**Cost.** One column. A script that copies `compact_commitment` by name gets what 0.3.0 gave it, an unkeyed slot; the changelog says so.

**Rejected.** With only the new name, 0.3.0 advises `--proof-scheme compact`, and then takes the BLAKE3 digest.
