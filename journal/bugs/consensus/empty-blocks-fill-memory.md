# Empty blocks were not counted against the retained bytes

**Found by** a model that wrote none of the product, as a side effect of [the oversized summary page](../storage/oversized-summary-page.md).

**How it showed.** While a coalition had 16,000 empty, conflicting blocks ordered per round, each honest validator held 910 to 1,040 MiB instead of 42.

**Cause.** The DAG keeps up to 100 rounds below the last leader to serve fetches, within 32 MiB. It counted only payloads, and such a block takes about 1.3 KB without one, mostly for its parents' digests.

**Fix.** A block counts with its structure, its encoding and its parent digests.

**Test.** `retained_blocks_without_a_payload_are_limited_in_bytes` failed before the fix.

**Result.** The peak in the original scenario fell to 528 MiB. The rest are the rounds above the shared floor, which must all be kept. Their size follows from the equivocation budget, which is per key.

**Cost.** None for honest traffic: 80 rounds of 100 blocks count as about 6 MiB.
