# A message waits as long as its receipt allows

**Problem.** Each of 100 validators wrote to every peer at every tick: 5,900 writes a second with the blocks, which were most of its 0.87 core. One exchange between two peers costs about 100 µs,
of which signatures are a fifth, so the gain lies in fewer messages, not cheaper ones. Only Tokyo's clients need the tick: every other region has over 100 ms to spare before the p99.

**Decision.** A message waits for the write of the next block, unless its receipt would miss `receipt_target_ms`. [docs/streams.md](../docs/streams.md#when-messages-are-written) has the rules.

## Options

| Option | Result |
| --- | --- |
| Only with blocks | 990 writes a second, but a modelled p99 of 379 ms, and 445 with 32% down. A slow round delays every receipt ([one-tick.md](one-tick.md)) |
| MACs instead of signatures; BLS; one signature per tick | No transferable receipt; 204 µs to sign; saves a tenth and triples a receipt |
| Fewer authors | Moves the cost to them, and high loads need most uplinks |
| After a missed target, write at every tick for 10 s | In the design, and not built. A lack of CPU time would cause more writes, which is the feedback that this work removes |
| The same waits in every committee | A network of four would take 150 ms instead of 25 for nothing. The wait is 1.5 ms per validator |
| **Deadlines from the least round trips** | Chosen |

A fragment that opens with a block is listed in that block. The listing delay of one tick would have cost a round: ticks with blocks had raised the commit p99 from 797 to 1,020 ms.

That exposed an older defect. A stalled author repeated all its unordered fragments in one list. If one of the original lists was ordered meanwhile, no witness could vote for the mixture, and after a partition
of 3 s the author stayed stalled for 2.6 s while it was ready. Each list is now repeated alone.

## The size at which nothing waits

The design said 8 KiB, for proofs a tenth of today's size. An author has 5.6 KB per tick at the peak. These are simulated runs of 20 validators at the peak's rate per connection, one each.
The writes include 79,000 for blocks and pongs. With a write at every tick there are about 310,000, scaled from the runs with 10 and 25 validators.

| Size | Tick, ms | Receipt p50 / p99, ms | Writes |
| --- | --- | --- | --- |
| **16 KiB** | 20 | 187 / 281 | 164,000 |
| 32 KiB | 20 | 225 / 283 | 145,000 |
| 64 KiB | 20 | 239 / 286 | 138,000 |
| 32 KiB | 10 | 228 / 282 | 155,000 |

Larger sizes save another 11 to 16%, but move most receipts close to the target, so that any noise of real machines enters the p99. A shorter tick gains nothing, because the slack that it frees is used up.

## Its own gain

Simulated, with the waits of a large committee. Cells have the receipt p50 / p99 in ms, and the writes.

| Scenario | Every tick | Deadlines |
| --- | --- | --- |
| 25 validators, healthy | 128 / 280; 490,000 | 190 / 281; 259,000 |
| 10, healthy | 128 / 281; 73,000 | 192 / 281; 40,000 |
| 10, 30% paused | 268 / 289; 51,000 | 269 / **377**; 33,000 |
| 10, also 17% starved | 286 / 600; 46,000 | 298 / 642; 32,000 |
| 10, twice the load, 36% starved | 202 / 494; 66,000 | 230 / 509; 45,000 |

The cost of a pause is its first second, in which the distant witnesses are not hurried yet. That second is 8% of these runs.
