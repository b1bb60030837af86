# A crash suspended an author for hours, and a short timeout delayed its retries

**Found by** a model that wrote none of the product, by reading the code. Neither was shown on real processes.

| | Suspension | Lead of a retry |
| --- | --- | --- |
| Trigger | An honest author crashes with megabytes of promised evidence, which the witnesses forward | `leader_timeout_ms` is far below the round interval, and a fragment expires twice |
| Effect | No certified receipts from that author for one round per 256 bytes: 100 minutes for 15 MB (computed) | The retry is dated up to 1,008 rounds ahead, and cannot be listed before |
| Cause | Forwarded bytes were punished like forged ones | The lead is 3 s divided by the measured round duration, whose samples are capped by the leader timeout |
| Fix | Forwarding suspends for at most 1,024 rounds | The duration counts as at least `min_round_interval_ms` |
| Test | `only_forgery_suspends_an_author_for_more_than_1024_rounds` | `tiny_leader_timeout_does_not_lengthen_the_lead_of_a_retry` |
| Cost | A Byzantine author can have one receive window forwarded every 1,024 rounds | None |
