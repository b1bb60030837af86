# Oversized vote bitmaps cost CPU time that no budget covered

**Found by** a model that wrote none of the product, by reading the code. It was measured here in a unit test, not on real processes.

**How it showed.** A block of 5 KiB can set 40,000 bits in `held_committed`, or repeat a round 200 times. Each bit took a lookup, in the sequencer and again in the evaluator. A block is charged 60 µs.

| Votes of one block, with 100 validators | Before | After |
| --- | --- | --- |
| 33 rounds of 100 bits, the most of an honest one | 59 µs | 61 µs |
| One round of 40,000 bits | 853 µs | 8 µs |
| 200 entries of 100 bits | 349 µs | 58 µs |

**Fix.** The votes are first merged into one bitmap of the committee's size for each round that has an unordered list. The order is the same in every version.

**Test.** `repeated_and_oversized_votes_are_merged_into_one_bitmap_for_each_round` tests the new function, so it does not compile against the old code.

## Other suspicions of the same reader

| Suspicion | Result |
| --- | --- |
| `find_precommitted` costs unmetered time | By reading, it is quadratic in the conflicting blocks of two rounds. Their budget allows about 2,000 each, which is 32 MB to clear. Not measured, and not changed |
| Fragments that are dated 1,024 rounds ahead block the pruning of the log | By reading, they keep a segment for 1,024 more rounds, or 2.8 GB at the peak load. That matters only with a `max_log_bytes` far below the default of 16 GiB. Not changed |
| The Ed25519 code without AVX-512 may differ in edge cases | `small_order_and_non_canonical_points_agree_with_zip_215` and `corrupted_signatures_agree_with_zip_215` already compare both, alone and in batches |
| No hostile peer was tried during a recovery | Now [fuzzed](../testing/version-3-never-fuzzed.md) |
