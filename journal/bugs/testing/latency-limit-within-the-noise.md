# A latency limit lay within the noise of the chain id

**Found by** a model that ran all scenarios after protocol version 6. `uneven_disks_in_a_bare_quorum_add_only_their_syncs` measured a p50 of 306 ms, where it had been 302, against a limit of 305.

**Cause.** The version is part of the chain id, which seeds the leaders and the witnesses' draws. To tell that from a slower rule, the same code ran under the rules of version 5 with other names in genesis:

| Chain | p50 of seeds 0 to 3, ms | Mean |
| --- | --- | --- |
| Version 5, as before | 302, 288, 287, 283 | 290 |
| Version 5, second name | 293, 281, 288, 281 | 286 |
| Version 5, third name | 304, 288, 285, 295 | 293 |
| Version 5, fourth name | 308, 284, 284, 287 | 291 |
| Version 6 | 306, 287, 290, 286 | 292 |

So a mere renaming failed the old test. Over 12 seeds, version 6 had a mean of 295 against 291, which is about two standard errors, so a slowdown of a few milliseconds is not excluded. No rule of version 6 runs in this schedule.

**Fix.** The test runs those four seeds, with the same faults and load. Their mean p50 must be at most 297 ms, which is 7 above the earlier mean, and each p99 at most 750 as before. A second model read the change, and had a limit of 315 ms put on each p50. The old limit was 3 above a value that varies by 15.

**Cost.** The test takes four times as long.
