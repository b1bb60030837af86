# Long runs, large committees and a grown market

Four targets had never been measured on the code of version 5. All runs here used the release build of d998935a, on three to five cores of a machine whose load average was 50 to 800.

## Three periods

The target is that memory and the log stay within 10% from the second period to the third. `tools/measure-growth.py` ran `workloads/three-periods.toml` once, with all 6,784 expected slashes.

| Range over four validators, MiB | First period | Second | Third | Change from the second |
| --- | --- | --- | --- | --- |
| Memory, mean | 312 to 333 | 327 to 358 | 335 to 362 | +1.0% to +6.0% |
| Memory, maximum | 325 to 370 | 341 to 370 | 359 to 375 | +1.2% to +7.4% |
| Log, mean; maximum | 432; 480 | 449; 480 | 446; 480 | -0.9% to 0% |
| History file, maximum | 9 | 18 | 36 | It is never pruned, and doubles when it is full |

The target is met. The means still rose in every period, by 4 to 25 MiB, so three periods do not exclude a slow leak.

I ran a compiler on the same cores during the third period. The generator then lagged by five minutes, so the latencies mean nothing. The validators postponed that deadline by 4,174 rounds and refused 73,011 challenges, and slashed no honest provider.

## Backfill

The target is 10,000 checkpoints a second at a round trip of 100 ms. The node and its two peers shared three cores, with the arguments in [storage.md](../docs/design/storage.md#catching-up).

| 30,000 checkpoints, three runs | Time, s | Checkpoints a second |
| --- | --- | --- |
| From the start of the process | 4.4, 4.5, 4.4 | 6,700 to 6,800 |
| From when the ledger is current | 3.1, 3.3, 3.1 | 9,100 to 9,700 |

**It is narrowly missed.** A year then takes about an hour. The node used 2.8 to 3.0 s of CPU time, which alone allows 10,500 a second on one thread. A fourth run, at a low priority beside builds, took 6.5 s.
[The earlier runs](backfill-pipeline.md) took 3.0 to 3.1 s in all, and I did not find out whether the code or the three busy cores explain the difference. The next step is to verify the certificates, a computed half of that time, on other threads.

## 250 validators

**The scale model** `committee-250` keeps each connection's rate and share of the link. It passed once with a receipt p50 / p99 of 140 / 288 ms, and once at 90% of that load with 137 / 285. It has no CPU cost of 250 peers, so it was unlikely to fail.

**Real processes.** 250 validators ran on [slowed clocks](slowed-clocks.md), with a factor of 60 on three cores. They had the load of `possession-local.toml`, but 4,000 providers, to save memory.
All 31,125 connections came up, certificates formed, and the network kept 10 rounds a second and counted every proof as it arrived. No limit had to change.

| Cores per validator | 100 validators, [measured earlier](fewer-messages.md) | 250, in the second to fourth second of the load |
| --- | --- | --- |
| The sequencer's thread | 0.135 to 0.147 | 0.357, 0.340, 0.374 |
| All threads | 0.27 to 0.29 | 0.49, 0.48, 0.53 |

The two columns are from different runs, which can differ by 40%. The sequencer's time is proportional to the committee, because each peer costs a block, a write and a read in every round. I had feared a quadratic term from the parents of 250 blocks, and none shows.

On 100 machines with 8 samples that thread took 0.32 core, so I expect 0.6 to 0.8 core of **one thread** at 250, and about 1.1 cores in all. Whether that keeps a p99 of 450 ms on machines with stolen cores is the question for separate machines.

The run stopped after four seconds of load, when the processes held 30 GB. So **no run of 250 processes has reached its verdicts**. A first attempt, with a factor of 25 at a low priority beside builds, was starved and gave no figure.

The simulator did not finish 256 validators at a hundredth of the peak. It was stopped after 17 minutes of CPU time and 9 GB, without a violation until then, so that test was not kept.

## Adding 18 million slots

The limit is no rule of the ledger. A validator admits a market operation only if its predecessor is applied or is in the same request, and the SDK puts 2,048 in a request. So the market adds 2,048 slots per commit latency:
about 2,000 a second in five regions, and 50,000 with one local validator. `bench` plans with 100 a round.

| Option | Slots a second on 100 machines (computed) | Why not |
| --- | --- | --- |
| Fill the request's 512 KiB | About 3,500 | It saves under half, and changes what the SDK and the command's journal call a batch |
| Admit the successors of a queued request | About 8,000, which is one author's window | Only one author keeps the order. An operation behind a rejected one [stays valid](commands-at-scale.md#bulk-market-operations) |
| One operation with many slots | About 24,000 | A new format |
| **Keep it, and measure with short rounds** | 1,000 to 2,000 | Chosen |

At 1,000 slots a second of 1.5 GB each, the providers receive 12 Tbit/s, and committing the files takes 13,000 cores. So the uploads limit a real market long before the ledger does. The price is that no run on 100 machines has a grown market.

`workloads/grown-market.toml` does that with one validator, rounds of 3 ms, `token` proofs and simulated signatures. It added 3.6 million slots in each of five periods, and passed in 17 minutes with all 20,292 expected slashes.

| One run, sampled every 5 s | Result |
| --- | --- |
| Memory with 20 million slots, under 224,000 items a second | 2,210 to 2,530 MiB |
| Peak memory, at the close that added the last 3.6 million | 3,002 MiB, against a target of 3,072 |
| The segments on disk | 760 MiB |
| New bytes of a snapshot: under load; at most while growing | 7 MiB; 64 MiB |
| The history file | 6.1 GiB, or 360 bytes for each added slot |
| Paused rounds, probably after the closes | 3,823 |

This market has 60 providers. With 400,000, the generator's sessions used its threads, and it added only 7,700 slots a second. Those providers and 99 peers take memory too, so **a validator of the tenfold workload would exceed 3 GiB** at such a close, and probably under load:
on 100 machines it took 3.0 GiB with only 4 million slots. A market that grows at a real rate has no such close.

## A handover at the peak

The target is a receipt p99 below 1.2 s in the worst 5 s. **It is missed.** The scenario `handover` replaces 30% of stake, with responses running through the close, and a stampede that starts with the new period.

| Run | p99 of the worst 5 s, ms | p99 of the whole run | Generator lag, ms |
| --- | --- | --- | --- |
| 1 | 1,403 | 573 | 14 |
| 2 | 1,754 | 613 | 53 |
| 3 | 2,277 | 741 | 73 |

All had exact verdicts, no refused challenge and no pause. Only the first counts, by its generator's lag. Clients reach the successors without an emulated delay, which flatters all three.

A temporary patch printed every slow submission of another run. Times are from the evaluation of the closing commit.

| Due at | Latency, p50 / maximum, ms | Why |
| --- | --- | --- |
| -5 s to -0.75 s | about 540 / 805 | No promise may reach past the epoch, so the answer waits for the commit |
| -0.5 s to -0.25 s | 1,615 / 2,224 | It misses the closing commit. The slowest are probably those that a leaving validator refuses, and that are sent again |
| -0.25 s to 0.25 s | 1,200 to 1,350 / 2,026 | It waits for the handover, which took up to 230 ms, and then for a commit of the new epoch |
| 0.25 s to 0.5 s | 961 / 1,380 | The same commit |

So most answers arrive together, about 1.2 s after the close. The commit limit of a new epoch starts at its first round, and rises only when a commit is evaluated, so nothing is promised until then. The successors also take 180 to 490 ms to confirm their disks.

| Option, none of them built | Expected p99 of the worst 5 s (computed from the trace) | Risk |
| --- | --- | --- |
| Start the commit limit at the new period's earliest deadline | About 1.1 s at a validator that stays, and 1.4 s at one that leaves | It is the bound that keeps a receipt from relying on a discarded fragment |
| Also let a leaving validator refuse evidence in its last rounds | About 1.2 s | A proposal that is not ready would idle those validators at every deadline |
| Let promises cross the handover | The usual 300 ms | The next committee would inherit promises of validators that have left |

The first two together only reach the target, and the third needs a new safety argument. The delay costs no verdict, because every open challenge gets a whole window again.

## The events of a checkpoint

[records.md](records.md#no-limit-on-the-events-of-a-checkpoint) chose no limit, and priced the most offers that can be accepted at once. But evictions, releases and customers change slots too, and no limit on offers bounds those.
The real bound is one `slot_changed` for each slot, one `withdrawal` for each provider, and one `operation` for each ordered item. It is now stated in the protocol, and tested.

That bound is also the bound on the known issue `slow-close`. An event's hash covers the time of the closing commit, so it cannot be computed ahead, and a fix must spread the events over several checkpoints. That is a new format.
So the expected failure counts the events that the closing commit hashes, and times nothing.
