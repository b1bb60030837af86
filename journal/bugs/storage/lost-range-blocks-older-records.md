# A range that no peer held blocked the backfill of all older verdicts

**Found by** a model that wrote none of the product, as a variant of [an earlier bug](unfillable-gap-blocks-backfill.md).

**Symptom.** One flipped bit in the only surviving history cost one period. After `recover`, a validator with a replaced disk got periods 10 and 11,
but not 0 to 8, which every peer served. Replacing all disks in turn would have lost them.

**Cause.** The backfill walks the hash chain backward from its snapshot, and had no trusted digest below the lost range.

**Fix.** When no peer serves even the last checkpoint of a gap, the validator asks for single checkpoints below it, 32 per turn of that gap. The first one that
peers with more than 1/3 of stake send splits the gap. It uses the existing request, so 0.3.0 peers answer it.

**Not chosen.** One peer's certificate would suffice without `recover`. With it, a Byzantine peer could send a certified checkpoint of an abandoned history,
and nothing above would contradict it.

**Tests.** `range_that_no_peer_holds_does_not_block_the_backfill_of_older_records`, and `one_peer_cannot_invent_the_checkpoint_below_a_lost_range`, which timed out before the fix. The original scenario passes: the replaced disk gets periods 0 to 8, 10 and 11, as every peer has. Its control passes with all twelve.

**Second fix.** That scan took 0.3 s for each lost checkpoint, and started again with the process. A binary search for the end of the oldest held range now precedes it: at most 200 requests for a million checkpoints (`search_below_a_long_lost_range_takes_a_logarithmic_number_of_probes`).

**Cost.** Records between two lost ranges still take one search of all peers for each lost checkpoint above them. Older records that at most 1/3 of stake holds are still not fetched.
