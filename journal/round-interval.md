# The round interval

**Problem.** Shorter rounds should give faster receipts, for more blocks, messages and syncs. The interval is a genesis
parameter, so both sides ran on the same build: a 17 s stampede at 100 validators on an idle machine, one run each.

| Interval | Rounds/s | Receipt p50 / p99, ms | Commit p50 / p99, ms | Cores | Sent, MB/s | Written, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 50 ms, receipts from the DAG only | 14.2 | 219 / 366 | 376 / 570 | 0.25 | 2.14 | 2.18 |
| 50 ms (median of the 60 s runs) | 14.1 | 215 / 298 | 383 / 575 | 0.26 | 2.59 | 2.62 |
| 100 ms | 9.9 | 234 / 297 | 498 / 699 | 0.26 | 2.81 | 2.83 |

The expected trade-off is gone. With direct acknowledgements the receipt p99 does not depend on the interval. Longer rounds
save no CPU either, because more validators then need witnesses. What remains is 120 ms of commit latency.

With 10 validators at 300,000 a second, 100 ms rounds gave a p99 of 273 ms against 1,188 ms ([throughput.md](throughput.md)).

**Decision.** Production defaults to 100 ms and 36,000 rounds a period. The network then keeps its pace: 9.9 rounds a
second make a period of 60.6 minutes. At 50 ms the round trips set the rate, so the length of a period would depend on where
the validators are: 14 rounds a second on five regions and 19 without delay.
