# A market file never completed on a slow uplink

**Found by** a model that wrote none of the product: 2,048 rows, with 4 validators at 256 kbit/s or 10 at 512.

**Symptom.** Every attempt ended with an unknown result. The journal then held a batch that could be neither resent nor cancelled, so even a single deposit failed.
The same rows in files of 256 took 25 s.

**Cause.** A batch was one request of up to 230 KB, which must reach more than 1/3 of stake within 10 s. Each delay added a copy to the same link. With 100 validators, that is 8 MB at once.

**Fix.** The journal's batch is sent in consecutive requests. They start at 32 operations, double while a request takes at most 1 s longer than the fastest, and halve beyond 3 s.
Resuming and cancelling use the same path.

**Not chosen.** Smaller batches in the journal would leave a large one stuck if the link slows down before it is resumed.

**Tests.** `market_file_is_applied_over_a_slow_uplink` failed before the fix with the same error. `window_follows_the_link_and_not_the_time_until_a_commit` covers the rule.

**Cost.** A file of over 2,048 rows waits for six more commits.

**Script.** All 2,048 rows apply in 21 s, and a later deposit succeeds. The control passes.
