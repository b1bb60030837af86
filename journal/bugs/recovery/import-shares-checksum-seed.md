# `recover` gave every validator the same checksum seed (partly open)

**Found by** a model that wrote none of the product, by reading.

**How it showed.** A test puts a `Synced` record, made with the seed of the survivor's copy, after the end of an imported log, where a torn write can leave a part of a peer's fragment. The log was then refused as corrupt.
No script showed it on real nodes, where the peer must also guess the offset.

**Cause.** The import copied `identity` with its seed, so everybody with the copy knew the seed of every recovered validator. The seed also draws which snapshots stay pinned.

**Fix.** The staged copy gets a random seed, and each valid record a new checksum. That precedes the verification, so a record that the copy misses causes a refusal, and damage keeps its offset.

**Tests.** `record_with_the_seed_of_a_shared_copy_is_invalid` fails without the fix. `staged_copy_has_the_damage_of_its_source` and `staged_copy_has_the_records_of_reused_files` compare the copy with its source.

**Cost.** `recover` holds one file in memory while it copies, and computes each checksum twice more. The format is unchanged.

**What remains.** The survivor keeps the seed that it has handed out, which the first test shows as an expected failure. It runs no command that could change it, and a seed that depends on the validator's key would make its directory unreadable to the others and to earlier releases.
