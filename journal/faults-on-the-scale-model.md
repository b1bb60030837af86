# Faults, starvation and overload on the scale model

**Problem.** `starved-pause` had become slower than its target of 800 ms, `slow` missed its 600 ms, and the other faults had not been run with separate clients since the flow control changed.

**Result.** The regression came from the SDK's avoidance of slow validators, and is fixed. With 1,000 separate clients, seven of eight faults meet the target, and `slow` has 642 ms. With 4,000 on eight cores none did, but [32 cores](#beside-release-040) ended the collapse.

## Method

The runs used `tools/scale-model/measure.py` on a virtual machine with 32 idle AMD EPYC cores, five or six side by side, with their data on tmpfs. Latencies are the receipt's p99 in ms, and each value is one run with exact verdicts.
74bf0d82 and d998935a are release builds, and ran side by side in `starved-pause`. The others are release builds without LTO from later batches, so they did not alternate with those two.
L marks a generator lag of 25 ms or more, which makes a run invalid. One batch lost 277 s of CPU time to its host: it had 874 L and 951 L in `starved-pause` and about 2,000 L in `starved-double`, with no avoidance and with rule 3.

## The regression

**Wrong guess:** responses had begun to wait for endorsements at the same time, so those were the suspect. A temporary trace of every receipt refuted that: in each 5 s of the stampede, proofs and responses had the same median within 35 ms, except in its last seconds.

The trace showed the signers instead. Validators 3 and 8 are all of Dallas, and 2 and 7 are Washington. With 3 and 8 paused and the starved 7 avoided, validator 2 signed up to 2,787 receipts in 5 s, which is 45% of all.
That is about 8 of its link's 11 MB/s once it has nine peers again (computed). After the resume its own p90 rose to 1,128 ms. So the avoidance turned a delay of 100 ms into a full uplink.
An [earlier run without it](fewer-messages.md#slow-authors) had seemed no better, but its generator lagged.

| Rule for a slow validator | `starved-pause` | `starved-double` | `slow` |
| --- | --- | --- | --- |
| None (74bf0d82) | 630; 635; 656 | | |
| 1. 80 ms over the lower quartile (d998935a) | 827; 836; 987 | 797 to 1,185 by region | 782, on a busy machine |
| 2. Rule 1, and a slow validator's own queue does not end the avoidance | | | 815 |
| 3. Rule 2 with 80 ms over the upper quartile, or 350 ms over the lower | 670; 682 | 766; 837; 873 L | 724 |
| 4. Rule 3, and a copy that wins counts as a slow receipt of the first validator | 684 | 635 | 685 |
| None, on the later code | 672 | 689 | |
| **5. 80 ms over the upper quartile, and at most a quarter avoided in total** | **642; 678; 681** | **612; 655; 682** | 708 |

Rules 3 to 5 also have the check of a second region, which is described below. No run refused more than one challenge. [The patch](../experiments/slow-validator-rules.patch) has rules 3 and 4, and applies to d998935a.

- **Rule 2 is harmful.** A neighbor that is slow because it has taken over the evidence is avoided in turn, and its queue no longer stops that. In both valid runs of `starved-double` with rule 3, even Frankfurt's p99 rose from about 300 to over 700 ms.
- **A limit per window is not enough.** An avoided validator is no longer measured, so the next window finds another. Rule 5 limits the total, so the others carry at most a third more on average.
- A client of the scale model seldom uses four validators, so rule 5 is nearly the same as none there. It keeps the case that the avoidance was built for, a few slow machines among a region's twenty. That was not measured with rule 5.
- Without the block as a tick and the starved validator's longer input interval, `starved-double` had 758 with rule 3, and 593 without avoidance. Single runs cannot tell that from noise, so both stay.

## A slow region

A late batch asked only the nearest other validator for its load table, and then random ones after 100 and 200 ms. In `slow`, Dallas's other validator is as slow as the first. The check now also asks the nearest one that is further away.
With shared clients, the p99 fell from 782 and 815 to 724 and 708 ms, and the worst 5 s from 1,121 to 854 ms. It costs one more table for each late batch.
The next check omits those two. Without that, `second_check_exposes_a_false_overload_of_the_whole_network` failed, because it could draw one of them again.

## Separate clients

The target is a p99 of 600 ms, every 5 s below 1,200 ms, under 0.1% of the challenges refused and no paused round. These are single runs with `--separate-clients`, and none of the first pair of columns refused a challenge or paused a round.

| Scenario | 1,000 providers, rule 5: p99 | Worst 5 s | 4,000 providers, rule 3: p99 | Worst 5 s | Paused rounds |
| --- | --- | --- | --- | --- | --- |
| `kill` | 358 | 711 | 6,427 L | 9,060 | 111 |
| `pause` | 572 | 771 | 22,462 L | 29,000 | 460 |
| `partition` | 373 | 1,012 | Not finished in 165 s | | |
| `flapping-region` | 339 | 985 | 602 | 1,296 | 119 |
| `slow` | **642** | 945 | 1,408 | 2,445 | 155 |
| `slow-cpu` | 596 | 1,098 | 974 | 1,942 | 123 |
| `slow-disk` | 333 | 765 | 820 | 1,861 | 119 |
| `byzantine` | 297 | 781 | Not finished in 165 s | | |

The load is the same in both. 4,000 is the peak's number of providers per validator, and 1,000 flatters the result, because a quarter as many daemons must each discover the fault.

**What stops `slow`.** Its p99 is 705 ms in London and 723 ms in Dallas, and at most 340 ms elsewhere. A daemon learns of the fault only by a late submission. That costs the timeout of at least 350 ms, a new connection with a table, and a receipt from further away, which is 600 to 750 ms (computed).
Waiting is no better, because the slow validator needs 630 ms. So the p99 is above 600 ms whenever those first submissions are over 1% of all. A shorter timeout would expire in a healthy Tokyo. Only a validator that refuses at once could do better,
and it has [no safe signal](fewer-messages.md#slow-authors) for being slower than the others. The slow validator's own windows also take its new round trip for a queue, until ten pings have passed. That was not changed, because the queue that it then reports sends its clients away.

**The runs with 4,000 providers do not separate the product from the model.** Each had eight cores, of which the generator took 3.1 to 4.1 and the validators 3.3 to 4.0.

- Connecting took 15 to 29 s instead of 4. On a busy machine, a validator reported saturation and a pause during it, so about 110 paused rounds of each run probably precede the load.
- Without any fault, the p99 was already 360 to 540 ms instead of 280. The likely cause is that clients chose their validator by pings from that start.
- In `kill` and `pause`, the collapse began when the validators returned, and the generator lagged by 194 and 287 ms. With ten cores, `pause` had no collapse on d998935a: its p99 was 942 ms, in a run whose fault began with the load.
  A profile of the start was flat, with no function above 2%. Whether the return itself creates load was not traced. It needs a generator on its own machine.
- All clients of the model have one address, whose limit displaced about 1,800 connections at one validator. With that, and the workload's early stampede, five runs on six cores each did not finish. `--separate-clients` raises that limit and delays the stampede.

## Overload

These are single runs of `healthy` with `--link-mbit 33` and rule 3, in the batch that lost CPU time, so the last two had a generator lag of 157 and 308 ms. The rates are the proofs that counted and the challenges that were filed, while proofs were arriving.

| `--load-factor` | Proofs + challenges a second | Share of the first | The backlog of proofs ended at | First 5 s with a normal p99 | Paused rounds |
| --- | --- | --- | --- | --- | --- |
| 0.9 | 610 + 447 | | No backlog | All, at 286 ms | 0 |
| 1.8 | 810 + 294 | 104% | 60 to 65 s | From about 66 s, 315 ms | 279 |
| 4.5 | 805 + 249 | 100% | 140 to 145 s | From about 146 s, 318 ms | 550 |

So both keep the rate, and recover within the 5 s that these figures resolve. The [earlier run](cost-per-byte.md#overload-and-pauses-on-the-scale-model) at 4.5 took 25 s more, on three cores. No change was made for this, and the difference was not traced.
A factor of 1.0 was not tried, so 0.9 may be slightly below the highest sustained load.

## Beside release 0.4.0

ad9a83b and 625ca75e, a [development build](hundred-machines.md#seventh-question) after 0.5.0, alternated three times on 32 cores, with five or six scenarios side by side on 4 to 10 cores each, on a tmpfs. All 40 runs had exact verdicts. The [manual](../docs/reference/performance.md#faults-on-the-scale-model) has the later build's latencies, and the [earlier figures](earlier-figures.md#release-040-beside-a-development-build) those of 0.4.0.
ad9a83b refused about 8,000 challenges in `starved-pause` and 10,000 to 20,000 in `starved-double`. Its first batch waited for the host's CPU, and its first `starved-double` had a generator lag of 34 ms.

| Load, on links of 33 Mbit/s | Receipted / offered per second, ad9a83b | 625ca75e | p99, ms | Refused | Normal again from |
| --- | --- | --- | --- | --- | --- |
| 0.9 | 1,496 / 1,499 | 1,500 / 1,502 | 293 and 286 | 0 | |
| 1.8 | 1,430 / 2,427 | 1,554 / 2,470 | 36,405 and 37,388 | 31,479 and 32,080 | 60 to 65 s, and 60 s |
| 4.5 | 1,621 / 5,733 | 1,794 / 5,804 | 107,282 and 116,392 | 252,019 and 277,441 | 135 s and 140 s |

These count receipts, not counted proofs, and the end of the backlog was not measured. The old release does not collapse on this model either, so it shows little about overload.

With all 32 cores for one scenario, 4,000 separate clients had a p99 of 313 ms in `kill`, and 667 and 666 in `pause`, with nothing refused and a generator lag of 2 ms. ad9a83b with shared clients had 315, 337 and 337.
So the earlier collapse was probably the generator's lack of CPU time, although the rule for avoided validators differed too. In `pause`, the clients of London and Dallas stay at 650 to 700 ms for the whole fault; we did not find out why.
