# A backfill was late in random schedules

**Found by** the same 22,500 schedules as the [late upgrade](upgrade-late-in-random-schedules.md).

**Symptom.** With seeds 7001711, 7003280 and 7014453, a validator took part in consensus, but still lacked 162 to 419 checkpoints after 60 to 147 s.

**Cause.** A regression from the [backfill of customers](../storage/backfill-loses-customers.md). In all three, overlapping disk losses or an earlier protocol version had left too few holders of the customers. Each failed group was then requested one checkpoint after another, at a round trip each.

**Fix.** The checkpoints of a failed group are requested concurrently, so the group costs one more round trip. Each waits for an absent peer by itself. That replaces the list of silent peers, which outlasted a peer's return and so could drop customers that it held.

**Second fix.** Seed 8045851, with batches of 7 checkpoints, was still late, because the next batch waited for the customers of the last. Both are now fetched concurrently, within the same 8 MiB. That seed takes half of its limit.

**Test.** `backfill_without_attested_customers_ends_in_time` runs the four seeds, which failed before. No script showed it on a real node.

**Cost.** Up to 32 small requests to each peer at once. A group is split as soon as a quorum has answered without an agreement, even if a later answer would have completed it.

**Wrong guess.** The [search below a lost range](../storage/lost-range-blocks-older-records.md) had no part in these schedules.
