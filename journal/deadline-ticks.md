# A message waits as long as its receipt allows

**Problem.** Each of 100 validators wrote to every peer at every tick: 5,900 writes a second with the blocks, which the design took for most of its 0.87 core. One exchange between two peers costs about 100 µs,
of which signatures are a fifth, so the gain lies in fewer messages, not cheaper ones. Only Tokyo's clients need the tick: every other region has over 100 ms to spare before the p99.

**Decision.** A message waits for the write of the next block, unless its receipt would miss `receipt_target_ms`. [docs/design/streams.md](../docs/design/streams.md#when-messages-are-written) has the rules.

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

With real processes, 11bc4c8a and f282a28c ran alternately on an idle machine with 32 vCPUs without IFMA, built without LTO. The workload was `possession-local.toml` on tmpfs, with its stampede cut to 200 rounds.
Every run was stopped after 90 s, so none reached its verdicts. The offered rate was about 13,500 a second.

| Three runs each | Every tick | Deadlines |
| --- | --- | --- |
| Receipt p50, ms | 6,898; 1,916; 1,329 | 1,186; 1,067; 781 |
| Receipt p99, s | 32.0; 24.3; 21.4 | 22.9; 20.6; 18.2 |
| Receipts a second in the stampede | 3,474; 5,093; 6,086 | 6,137; 5,957; 7,048 |
| Rounds a second | 3.5; 3.3; 3.4 | 3.8; 4.0; 4.0 |

**So 100 validators on one such machine still do not carry the peak.** The machine was saturated in every run: 0.26 core per validator, and 6 cores for the generator. With slow rounds, the limit of 150 ms still writes to
every peer seven times a second. No profile was taken.

## On 100 machines the gain did not appear

These are single runs at the peak, on hosts that took 0.5 to 0.6 core from the median machine. The commits also differ in other changes, and ran on different machines.

| Commit | Healthy: p50 / p99, ms | The sequencer, cores | 32% paused: p99, ms |
| --- | --- | --- | --- |
| b9b6e7f7, before this work | 175 / 377 | 0.44 | 18,203 |
| d32f3542, with the new signal and one tick | Not run | 0.38, with the pause | 1,892 |
| f55d9b1b, also with deadlines | 241 / 412 | 0.39 | 908 |

The sequencer made 3,400 write calls a second. The simulator predicts 2,800 socket writes, against 5,900 at every tick, so the writes probably fell as planned, but nobody counted them before the change.
**The wrong guess was that they are most of the CPU time at the peak.** That came from runs with short evidence. In the profile, the kernel has a third of the sequencer's time, BLAKE3 a seventh and Ed25519 a tenth, and the rest is flat.
A validator took 0.74 core against the target of 0.45, and the median receipt pays about 65 ms. Bare streams had a p99 of 387 ms on similar machines that day.

`receipt_target_ms = 1` hurries every needed witness to the time of the farthest one. Alternating it with the default on the same machines would show whether the default is worth its latency, and has not been done.

## Not built

- **Serving the witnesses that promise first, under a backlog.** In the design's model, 41 validators that acknowledge and never promise raise the p99 at ten times the peak to 780 ms without it.
- **TLS and hashing on a second thread.** On 100 machines the sequencer ran for under half a core at three and at ten times the peak, so that thread was not the limit at the median validator.
  It was at the few whose hosts took over half of their CPU time, and there a second thread would have no core either.

[A later count](fewer-messages.md) found why the gain did not appear.
