# 100 validators of version 3 on one machine

**Problem.** Version 3 had been measured with 100 validators only on separate machines. `possession-local.toml` should pass on one machine with
32 cores, at a receipt p99 of 450 ms, or 1 s without AVX-512 IFMA. **It does not: no run below carried the load.**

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
