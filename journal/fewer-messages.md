# What a validator pays per message

**Problem.** [Deadlines for writes](deadline-ticks.md) were computed to give 1,725 writes a second and 0.34 core. On 100 machines they gave 3,400 and 0.74 core, and 100 validators on 32 cores still collapsed. Nobody knew why.

**Method.** `tools/slowed-clocks` ran 100 real validators on eight cores, with `perf`. A temporary patch counted each write by its cause, and read its constants from a file, so that one run could alternate between settings.
CPU times are per validator. They compare only within a run, because builds on the other cores changed them by up to 40%. Counts are per validator and second.

## Why the computation was wrong

| Cause of a write | The peak, target 300 ms | One sample, target 350 ms |
| --- | --- | --- |
| A block | 958 | 977 |
| 16 KiB of fragments are waiting | 973 | 4 |
| The rest of such a fragment, because one call took at most 16 KiB | about 1,100 | 0 |
| A fragment's deadline | 221 | 136 |
| An acknowledgement's deadline | 239 | 232 |
| A floor that no block accompanied | about 160 | about 160 |
| A pong | 83 | 86 |
| **All writes** | **3,707** | **about 1,600** |
| Reads; wake-ups of the sequencer | 2,372; about as many | 1,553; 1,436 |
| Log syncs | 39 | 30 |
| Promises signed; verified | 2,142; 1,445 | 1,333; 894 |
| Bytes hashed, MB | 28 | 6.5 |

1. **The model had short proofs**, with which the size limit never acts. At the real peak it sent 17 fragments a second to every peer, and each took two calls, being just over 16 KiB.
2. **The prototype saved wake-ups, and the writes got the credit.** It forced the mode for CPU starvation, which also read the sockets only every 12 ms. The deadlines kept one wake-up per message.
   A wake-up took about 70 µs, of which the kernel's scheduler had half, and the rest was spread over cold caches. That is why the profile was flat.

## Each change

| Change | Its own gain | Cost |
| --- | --- | --- |
| **Read every 5 ms**, not at each message | The sequencer: 0.228 to 0.163–0.169 core; wake-ups 1,034 to 260 | Up to 5 ms for the last promise |
| **Every 10 ms**, while the receipts have slack | 0.145 core. At the peak: 0.339 to 0.229 core against no interval | The same at each hop, inside the target's margin |
| Every 20 ms | None: 0.152 core | Rejected |
| **Hurry the witnesses with the most stake per write** | At 300 ms: reads 1,906 to 1,465, syncs 46 to 33, 0.198 to 0.183 core. At 350 ms: 1,395 to 1,185, 34 to 19, 0.175 to 0.165 | Tokyo has 13% of stake to spare instead of 33%, like the other regions. In the simulator, the p99 of a pause rose from 364 to 393 ms |
| **The floor travels with the next block** | About 160 writes | It is up to a round later |
| **One call for up to 64 KiB of fragments** | About 1,000 calls at the peak, by the table above | A block can wait behind 64 KiB instead of 16 |
| **A block counts as a tick** | At 300 ms: fragments 1,724 to 1,577, reads 1,465 to 1,400. No gain in CPU time could be told from the noise | |
| A batch's wait counts from its admission, not from the last tick | Not measured alone. It should let Tokyo open at every second tick with a target of 350 ms | |
| Scan only the unordered lists; batch the floors | 2% of the profile; not timed alone | |

The fixed interval replaced two rules with three constants: one followed the evaluation delay, and one the starvation. Both acted only once the CPU time was already missing. Deleting the second [was a mistake](#the-resume), and a starved validator now takes the longest interval.

With one sample, the sum took a validator from 0.41 to 0.27–0.29 core, and its sequencer from 0.26 to 0.135–0.147.

## 48 KiB instead of 16

With that limit, a round's 28 KB wait for the block. It is the constant `MAX_WAITING_BYTES`.

| | 16 KiB | 32 KiB | 48 KiB |
| --- | --- | --- | --- |
| Slowed clocks, the peak: reads; cores | 2,059; 0.449 | 1,603; 0.447 | 1,479; 0.421 |
| Simulator, 20 validators: p50 / p99, ms | 193 / 282 | | 243 / 290 |
| The same at three times the peak | 178 / 308 | | 233 / 332 |
| Simulator, 30% paused: p99 | 396 | | 456 |
| 100 machines, one run each: p50 / p99; cores | **244 / 364; 0.66** | | 262 / 388; 0.64 |

I had expected fewer packets to shorten the tail on machines with stolen cores. They did not, so the limit stays at 16 KiB.

## Against the targets

**100 machines**, commit 74bf0d82, with the timeline's logging: a p99 of 364 ms and 0.66 core, against 412 and 0.74 on other machines before. The targets are 300 and 0.45. The sequencer took 0.32 core, evaluation 0.13, the API 0.08 and the log 0.05.
That is 1.3 to 1.8 times their cost on slowed clocks. No profile survived from those machines, so I do not know how much of that is older processors, and how much the hosts.

Commit 8158ef57 has all changes of this entry, and others. On another set of machines, with one run each, it had a p99 of **338 ms and 0.61 core**, and **582 ms** with 32% paused, with at most 889 in any 5 s.

**One machine.** An idle one with 32 Zen 3 cores, which lack AVX-512, ran `possession-local.toml` on tmpfs with a target of 350 ms and a stampede of 250 rounds. The runs alternated, and ended at a timeout of 55 s.

| Three runs each | Before, 0ba0a2e4 | After |
| --- | --- | --- |
| Receipts a second, of 13,300 | 5,314; 6,135; 6,225 | 6,143; 6,559; 6,944 |
| Receipt p99, s | 31.5; 26.1; 25.6 | 30.4; 28.7; 27.2 |
| Sends per submission | 1.58; 1.36; 1.42 | 1.62; 1.62; 1.66 |

**It still collapses.** A saturated machine batches its input by itself, so both sequencers took 0.08 core. Evaluation took 0.12 at half the load, probably because late attestations leave every validator to verify every signature.
I did not find out why the sends rose. The commits also differ in the SDK's final receipts and in its avoidance of slow authors, which then still acted under overload.
With AVX-512, slowed clocks give 27 to 29 cores for the validators and 5.3 for the generator, which is still over 32. That was not run in real time.

## What failed, and wrong guesses

- I expected a few hot functions. None had over 2% of the samples, and an inclusive profile with frame pointers was needed to see anything.
- A build without LTO took 0.52 core instead of 0.43, and its profile blamed iterators that the release inlines.
- With a block as a tick, one request after a pause of 2.5 s got no certified receipt in `return_after_a_short_pause_disturbs_no_client`. The next change of timing hid that again. It is not traced, and may be an older race.
- A plain `sleep` between reads also delayed each finished sync. The waker now ends it.

## The remaining cost

With one sample, in cores per validator: evaluation 0.07, the API 0.04, the log and the attester 0.012 each, and this in the sequencer:

| Part | Cores | What would lower it |
| --- | --- | --- |
| Signing 1,400 promises, verifying 900 and 990 blocks | 0.033 | Sharing one inversion among several signatures saves a sixth, but needs our own Ed25519 |
| 1,150 writes and reads, with TLS | 0.035 | 990 are blocks. Pongs that carry their wait would save 85 |
| Decoding and hashing | 0.02 | |
| 170 wake-ups | 0.008 | |
| Consensus, the witness, ordering | 0.045 | No part has over 0.004 |

The API's time is also flat: a quarter is signatures, and the rest is HTTP/2 on cold caches, for about 100 requests a second.

## Why rounds fell to 2.5 a second in a pause

The logs of [that run](hundred-machines.md#second-answer) have the times of each sampled fragment and of each sync. The quorum could spare 1.4% of stake, and these four survivors had 3.4%.

| Validator | Receives later than its region, p50 / p90, ms | Mean sync, ms |
| --- | --- | --- |
| 67 | 139 / 600 | 59 |
| 72 | 84 / 303 | 33 |
| 96 | 54 / 300 | 45 |
| 8 | 58 / 263 | 31 |

The window of those figures includes some seconds after the pause. Each round waits for the slowest of several such machines: about 120 ms of distance, 200 until it has read its parents, and one or two syncs. That is the 400 ms, and needs no pacing rule,
so none was deleted. All four already read every 12 ms, and their timers were late by a mean of 10 to 13 ms when they reported starvation. So I infer that the messages waited below the process, in the cluster's tunnel, which took about as much CPU time as the validator.
I expected fewer packets to help there, which the comparison above does not support.

### The resume

With 74bf0d82, on other machines, the pause itself had 3.3 rounds a second and a p99 of 0.9 to 1.1 s per 5 s. But the 12 s after it had up to 4.7 s, and the whole run 2,372 ms instead of 908.

1. The quorum needs every survivor until the others have caught up, and the survivors serve that catch-up. Three starved ones then received fragments 100 to 300 ms late at the median.
2. Rounds fell to 1.3 a second, against 1.8 in the earlier run.
3. A fragment stays in the receive windows until it is evaluated, which then took seconds. Up to 55 authors had full windows, and the slowest requests waited 1.4 s in a mempool.

So **a delay still reduces throughput, once rounds take most of a second.** One run each cannot separate the machines from the code, but reading found two contributions, both fixed without a measurement.
No author has slack in a pause, so a starved validator read every 5 ms instead of every 12. And a starved validator whose own fragments did not measure its uplink served a catch-up without any limit.

It still gives each returning peer one answer a second, which is up to 15 MB/s. Refusing those requests would need a rule for the case that every validator is starved, and was not built.

## Slow authors

In the healthy run on 100 machines, four authors had 97 of the 120 sampled batches that took over 330 ms. The scale model's `slow` is the same case: its p99 stayed at 1.0 to 1.3 s for the whole fault, not only at its start.
Such a validator answers pings and reports no queue, and each of thousands of sessions had to lose a race against a copy before it left.

| Option | Result |
| --- | --- |
| The validator refuses clients while its blocks are committed late | Tokyo's usual lag is too near that of a slow validator, and faulty leaders could cause it |
| A moving average per validator | After a stall of the whole quorum it blames those that answer first |
| **The client compares the means of the same half second**, and avoids a validator that is 80 ms slower twice | Chosen. It ends when over a quarter report a queue, because avoiding some would overload the rest. A daemon that uses one validator cannot compare, and still needs the race |

Receipt p99 in ms on the scale model, on a busy machine. The first and the last column alternated, and the last also has the final receipts.

| Scenario | baa5eea5 | 74bf0d82 | 34f574a3 |
| --- | --- | --- | --- |
| `slow` | 831; 785; 819 | Not run | 792; 786; 796 |
| `starved-pause` | 653; 720; 674 | 621; 624 | **891; 743; 861** |
| Its last 25 s, with three starved validators and no fault, per 5 s | 330 to 420 | 280 to 420 | 280 to 320, with single windows up to 435 |

- **It does not fix `slow`**, which I built it for too. Two of that scenario's three victims are all of Dallas, so their clients have little to compare with, but I did not trace it.
- It does help with starved authors, by the last row.
- **`starved-pause` got worse**, mostly in the 10 s after the resume, and its offered rate fell by 1 to 2%. With the avoidance switched off it was no better: 904 to 1,214 ms, in three runs whose generator lagged by 35 ms.
  A build from before the block as a tick and the later changes here had 834 ms. That leaves the final receipts, whose terms travel in blocks, or the shorter scans. It is not bisected further.

## One machine in real time

Slowed clocks had predicted 32 to 34 cores, so a miss. On an idle Zen 5 machine with 32 cores, 452f329c carried `possession-local.toml` in a tmpfs with `receipt_target_ms = 350`, at 0.27 core per validator.
In two runs, the receipt's p50 / p99 was 309 / 521 and 326 / 643 ms. The target is 450 ms. No earlier commit ran on that machine beside it.
