# 100 validators of version 3 on one machine

**Problem.** Version 3 had been measured with 100 validators only on separate machines. `possession-local.toml` should pass on one machine with
32 cores, at a receipt p99 of 450 ms, or 1 s without AVX-512 IFMA. **It [passes without a violation](#ticks-under-starvation), but misses the latency: no run below carried the load.**

## Old and new without IFMA

Commits b134e3c (version 1) and 60819a2 (version 3) ran `stampede.toml` alternately on 32 otherwise idle vCPUs. Each run was stopped after 200 s.

| Three runs each | Version 1 | Version 3 |
| --- | --- | --- |
| Result | All three were stopped | Two passed, and one was stopped |
| Receipt p50, s | 3.5, 1.3, 2.2 | 41.9, 36.6, 34.3 |
| Receipt p99, s | 39.3, 23.7, 55.7 | 81.1, 60.1, 81.1 |
| Generator's lag at p99, s | 2.3, 1.1, 1.0 | 75.5, 57.3, 77.1 |
| Refused challenges | 613,654; 431,996; 690,257 | 143; 1; 748 |
| Sends per submission | 7.8, 6.0, 9.5 | 2.1, 2.6, 1.9 |

Both overload this machine. In version 3, nearly all the latency is the generator's own lag. `possession-local.toml` had a p99 of 38 and 21 s there, and was stopped too.

## The generator starved

On 32 vCPUs with IFMA, of which builds took about a quarter, `possession-local.toml` **slashed honest providers**: 59,375 slashes when it was stopped,
where about a thousand were due. The generator, which runs all 40,000 providers, got 1.7 cores and lagged by 23 s, against a response window of 300 rounds.
A smaller copy with 80 validators on 21 shared cores failed in the same way.

The generator had used about 1.7 cores in five runs, so I suspected a lock or a single task. But in a copy with 50 validators each of its threads
was runnable and got 11 to 20% of a core, and its profile was flat. The kernel shares cores by thread, and the validators have far more threads.
The backlog is then at clients that lack CPU, which moves no challenge's deadline.

Local validators now run at a higher nice value. These runs have a 25 s stampede, 32 idle vCPUs without IFMA, and were stopped after 70 s,
so they checked no verdict. Each row is one run. A temporary patch fixed the tick, and a script set the nice value.

| Validators' nice value | Tick, ms | Generator's cores | Its lag at p99, s | Receipt p50, s | Refused challenges |
| --- | --- | --- | --- | --- | --- |
| 0 | 20, or 100 under overload | 2.5 | 11.9 | 7.0 | 10,814 |
| 0 | 100 | 2.5 | 10.5 | 4.9 | 129,470 |
| **9** | **20, or 100 under overload** | 5.6 | 0.35 | 1.5 | 193,206 |
| 9 | 50 | 4.0 | 3.6 | 3.3 | 160,089 |
| 9 | 100 | 4.6 | 3.9 | 3.5 | 174,905 |
| 9 | 200 | 4.4 | 1.3 | 2.3 | 179,040 |

The overload moves to the validators, which shed challenges as designed. I had expected longer ticks to help, because they save messages and promises. They did not.

The starved generator sent each submission 7 and 23 times, and recovered only slowly after the load had ended.
[client-local-delay.md](client-local-delay.md) has the cause and the fix.

## What the validators need

In the third row, evaluators had 43% of the machine and sequencers 32%. Ed25519 in the evaluators alone had 29%, because all 100 validators verify every
customer's signature. Verifying challenges by a subset of validators removed most of that [later](#with-attestations).

| Microseconds per signature, on one core | Single | Batch of 50 | Batch of 256 |
| --- | --- | --- | --- |
| With IFMA | 16 | 7.2 | 5.6 |
| IFMA disabled | 37 | 39 | 28 |
| **IFMA disabled, `codegen-units = 1`** | 37 | 28 | 18 |
| `ed25519-zebra` | 36 | 20 to 23 | 17 to 19 |

The profile showed array helpers of the portable backend that were not inlined. Release builds now have one code generation unit, which changes nothing with IFMA.
A clean build takes 216 s instead of 90. A second library would gain another 10 to 30% on batches, which would not make the load fit, so it was not added.

## With attestations

[Attestations](signature-attestations.md) cut client signatures from 11% to 2% of the CPU time. **The row is still missed.** These runs have 100 validators on five cores with
[slowed clocks](slowed-clocks.md). Each was profiled a few seconds into the load and then stopped, so it includes the first use of much memory.

| Cores that the five stand for | IFMA | Tick, ms | Rounds a second | Idle | Sequencers | Evaluators | Generator | API | Log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | No | Default | 3 | 0% | 59% | 14% | 14% | 6% | 4% |
| 32 | Yes | Fixed at 100 | 3.7 | 0% | 50% | 20% | 14% | 9% | 5% |
| 70 | Yes | Default | 10 | 4% | 56% | 14% | 12% | 8% | 4% |
| 110 | No | Default | 10 | 1% | 60% | 11% | 15% | 6% | 4% |

Spare CPU time goes into smaller batches and more wake-ups, so the last two rows are upper bounds on the need.

**What stops it is the cost of messages, not of submissions.** With a tick of 20 ms, 100 authors send 500,000 fragments a second of about three submissions each, and each is answered by a signed promise.
At 25 µs for one write and its read, and 8 µs for a promise, that is 16 cores. Blocks add 4 and the generator 5, before any evaluation. The sequencers took 39 cores in the third row:
38% in the kernel, 16% in Ed25519, and no function of ours above 1.2%. A tick of 100 ms would leave little of the 450 ms, and did not carry the load either.

The emulation drew a jitter for each frame, so a tick's fragment and acknowledgement took two writes. They now share one (ea9e565). In two runs without IFMA, the kernel's time in the sequencers
did not fall, because the machine stayed saturated. It is kept because a real link does the same.

**Disk.** A validator wrote 7.4 MB/s for about 6 MB/s of submissions; the rest is blocks, records and the padding of each sync. A restart needs the last snapshot interval and
the rounds before it whatever `max_log_bytes` says, and 100 copies of a 60 s stampede are 36 GB. So the 39 GB of a full run are the payload itself.

## Ticks under starvation

Unless stated, runs in this section had a separate machine with 32 vCPUs and no IFMA, and the builds of one comparison alternated, three runs each.
These two ran `possession-local.toml` and were stopped at 170 s, so they were not checked to their verdicts. Both had 3.8 to 4.2 rounds a second.

| Commit | Receipt p50 / p99, ms | Refused challenges |
| --- | --- | --- |
| d333c95 | 4,243 / unfinished; 1,738 / 25,674; 1,727 / 25,903 | 429,000 to 470,000 |
| 76bdb12 | 1,159 / 8,081; 1,073 / 7,356; 915 / 6,283 | 555,000 to 615,000 |

Ticks became slow only when evaluation was late. With attestations it keeps up while the sequencers wait for a core, so ticks of 20 ms filled the CPU.
A sequencer now measures how late its timer is, and [ticks only with its blocks](../docs/design/streams.md#cpu-starvation) while it is starved.

These runs shorten the stampede to 20 s with 134,700 slots, and stop at 50 s without a verdict. Requests in flight then make the p99 infinite, so the table has that of the worst complete 5 s.
The two comparisons had different machines, and their rows cannot be compared with each other.

| Comparison | Build | Receipt p50, ms | Worst p99, s | Refused challenges, thousands |
| --- | --- | --- | --- | --- |
| First | One threshold of 10 ms, inputs every 4 ms, a tick after 200 ms without a block | 3,322; 1,392; 1,094 | 19.8; 12.6; 9.7 | 152; 129; 115 |
| First | Also 3 s below 3 ms to end starvation, and inputs every 12 ms | 1,160; 782; 879 | 9.5; 5.5; 6.9 | 109; 79; 86 |
| Second | 53be735, which has none of this | 2,891; 2,101; 3,774 | 18.6; 17.1; 20.0 | 142; 150; 150 |
| Second | The documented rules, and each fragment encoded once | 1,165; 986; 1,373 | 9.3; 6.9; 15.6 | 67; 90; 128 |
| Second | **Also `ed25519-zebra` without IFMA** | 1,015; 933; 1,346 | 8.5; 9.3; 14.4 | 56; 119; 109 |

The documented rules differ from the second row in three ways, whose own gains are not known. Local runs with 44 validators on six cores varied more between repeats than between settings.

- A tick follows after 500 ms without a block. Starved rounds take about 280 ms, so 200 ms gave two ticks a round.
- Starvation ends below 5 ms, so that a busy validator with its own cores does not stay in it.
- The evaluator keeps the normal priority, because it holds the ledger's lock while it waits for a core.

An author encoded each fragment once per peer. `encode_frame` had 0.45% of a local profile, which bounds the gain of encoding it once.
Inputs every 30 ms and `SCHED_BATCH` showed no clear gain in the same local runs, and were not kept.

**A second Ed25519 library** had been rejected above by its speed on large batches. But blocks and requests come in small ones, where the portable backend is no faster than single verification.
It lowered the p50 by 2 to 13%, which is less than the spread between runs. Signing is unchanged; `aws-lc` would take 11 µs instead of 23.

| Least µs per signature, on a busy machine | Single | Batch of 5 | 10 | 20 | 60 |
| --- | --- | --- | --- | --- | --- |
| With IFMA | 17 | 25 | 18 | 12 | 8 |
| IFMA disabled | 56 | 58 | 42 | 49 | 30 |
| `ed25519-zebra`, IFMA disabled | 42 | 27 | 25 | 22 | 25 |

**Without saturation** nothing should change. Ten validators in five emulated regions, with a tenth of the load on six cores of a busy machine, had a receipt p99 of 281, 282 and 283 ms without these
changes, and of 283, 312 and 281 with them. No validator logged starvation, in the run with 312 either.

### The whole workload

The last build ran the unchanged `possession-local.toml` three times, to its verdicts. **All three passed without a violation, and all miss the target of 1 s.**

| Receipt p50 / p99, ms | Refused challenges | Postponed rounds | Slashes, observed and expected | Rounds a second | Time that the vCPUs waited for the host, with the two short runs |
| --- | --- | --- | --- | --- | --- |
| 778 / 19,644 | 324,420 | 96 | 1,396 | 4.5 | 8 s |
| 1,143 / 24,231 | 691,791 | 96 | 1,212 | 3.7 | 745 s |
| 964 / 18,186 | 334,481 | 0 | 1,305 | 4.3 | 122 s |

That p99 is above the 6 to 8 s of 76bdb12, which refused more challenges in less time and on another machine. The two were not alternated, so whether the tail of a long stampede has regressed is not known.

### What stops it

The first comparison had about 4.8 rounds a second at 8,000 ordered submissions a second, and 3.5 at 11,000. A linear fit to these two points gives 1.7 ms of the machine's CPU time per submission,
and 3.9 s per round, or 390 µs per pair of validators. So the peak needs about 28 cores before any round, and 48 with the five rounds a second that a p99 of 1 s needs. This is a rough estimate.

A profile of 40 validators with 40% of the load on six cores, with IFMA, is flat: Ed25519 has 16%, the sequencers' socket reads and writes with TLS 10%, allocation 8%, BLS about 8% and BLAKE3 5%.
That copy had a receipt p50 / p99 of 383 / 876 ms in one run. The full size has not been measured with IFMA since these changes.
