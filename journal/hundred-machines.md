# The new flow control on 100 machines

## First question

The scale model is milder than 100 machines: its pause had a p99 of 3 s where they had 18 s. It has 9 connections per validator instead of 99, and no hosts that take CPU time unevenly.
With a congestion signal that measures only the link, one tick, copies on silence and attested key proofs, the model and the simulator no longer collapse. They cannot answer:

1. Does the collapse with 32% of stake paused end on 100 machines too, and what remains at the pause and at the resume?
2. What is the next limit at twice and three times the peak, where the CPU time of 99 connections and real links both matter?

The smallest cluster for that has the 100 validators of the workload and 15 generators.

## First answer

Commit d32f3542, before ticks by deadline, the new shedding and the balancing by bytes. One run each, with the timeline's logging on, for 130 core-hours in all.
The hosts took a median of 0.6 of each validator's 4 cores, 1.8 at 90% and 2.5 at worst, which is more than in [the runs before](time-breakdown.md). So the columns do not compare exactly with those.

| | 32% paused for 20 s | Three times the peak | Tenfold, 4 million slots, one sample |
| --- | --- | --- | --- |
| Receipt p50 / p99, ms | 272 / **1,892** (18,203 before) | 734 / **24,707** | 339 / **4,829** |
| Worst 5 s, p99, ms | 2,851 | 35,455 | 10,945 |
| Receipted / offered, per second | 14,072 / 15,408 | 22,098 / 37,036 | 98,343 / 132,948 |
| Challenges refused | 15% | 56% | 37% |
| Paused rounds | 97 | 310 | 225 |
| Rounds a second, at the worst | 2.2 | 3.6 | about 4 |
| Validator: cores, MiB | 0.71, 760 | 1.03, 1,082 | 1.42, 2,401 |
| Generator lag p99, ms | 16 | 54 | 3,926 |
| Verdicts | exact | exact | exact |
| Slowest 1%: in the mempool / in links and sockets / before the witness's sync, ms | 10 / **2,488** / 530 | **2,887** / 265 / 33 | **1,646** / 383 / 28 |
| The bare streams on the same machines, p50 / p99, ms | 164 / 387 at 27 MB/s, without a fault | 207 / 2,525 at 84 MB/s | 177 / 538 at 59 MB/s |

The last two runs do not count under the benchmark's own rules, because of the generator's lag and the rate.

- **The pause no longer blocks authors.** The slowest requests waited 10 ms at the author, instead of 11 s. They now wait for a witness that the quorum needs and whose host takes 2.2 of its 4 cores.
  Its sequencer ran for 0.4 core and waited for a core for another 0.35, and the tunnel shares what is left. Such a machine cannot read 99 connections every 20 ms in time, so fewer messages are the next step.
- **These machines barely carry three times the peak at all**: the bare streams have a p99 of 2.5 s there. The validators carried about 69 MB/s.
- **Wrong guess:** I took the uploads for balanced, because every validator showed at least 31 MB/s. The sampler reported the busiest interface, and the tunnel passes all ingress through loopback.
  In fact three of a region's twenty validators uploaded over 70 MB/s at the plain peak.

## Second question

Ticks by deadline apply only above 13 validators, so the scale model does not show them, and 100 validators overload one machine.

1. Do they lower the CPU time at the peak without raising the p99, against ad9a83b and the bare streams on the same machines?
2. With them, the token bucket for challenges and balanced uploads, what is left of the pause's 1.9 s?
3. Does catch-up after a partition complete for 100 validators at the peak? That has never been verified.

## Second answer

Commit f55d9b1b and ad9a83b on one new set of machines, one run each, for 144 core-hours. The hosts took a median of 0.53 core, 1.6 at 90% and 2.4 at worst. The timeline's logging was on, except for ad9a83b.

| | The peak, ad9a83b | The peak | 32% paused for 20 s | `possession-partition.toml` |
| --- | --- | --- | --- | --- |
| Receipt p50 / p99, ms | 212 / 435 | 241 / **412** | 281 / **908** | 328 / 10,846 |
| Worst 5 s, p99, ms | 493 | 495 | 1,235 | 13,255 |
| Challenges refused; paused rounds | 0 | 0; 0 | 0; 0 | 17%; 219 |
| Sends per submission | 1.09 | 1.17 | 1.20 | 1.40 |
| Validator: cores, MiB | 0.87, 470 | 0.74, 535 | 0.69, 747 | 0.61, 823 |
| Slowest catch-up, s | | | 20 | 39 |
| Verdicts | exact | exact | exact | exact |

The bare streams then had a p50 / p99 of 178 / 534 ms over 25 s, and 173 / 447 in the 4 s before. That is above the validators' p99, probably because the model loads every author equally, while the SDK avoids slow ones:
the four slowest validators uploaded 3 to 8 MB/s against a median of 31. So on such machines the bare streams are no lower bound, and 271 ms remains the limit to compare with.

**One request**, as in [the first table](time-breakdown.md). Cells are typical / slowest 1%, in ms.

| Part | The peak | 32% paused |
| --- | --- | --- |
| In the author's mempool | 36 / 1 | 12 / 17 |
| Opened, but not sent to that witness | 2 / 10 | 3 / 45 |
| The link's least round trip | 112 / 246 | 221 / 188 |
| Above that round trip | 22 / **142** | 16 / **396** |
| At the witness, before its sync | 46 / 5 | 16 / 157 |
| The witness's write and sync | 7 / 7 | 4 / 154 |
| Verifying the promises | 1 / 3 | 1 / 1 |
| Total | 225 / 414 | 274 / 958 |

1. **The peak is 1.5 times the limit, and not measurably faster than ad9a83b.** 23 ms between single runs is within their noise. The median is 29 ms higher, because fragments and promises wait for blocks.
   **Wrong guess:** ticks by deadline were computed to halve the CPU time. The sequencer still runs for 0.39 core, against 0.38 to 0.44 before, so the 0.13 core that was saved is probably that of the attested key proofs.
   Its writes fell only to 3,400 a second, not 1,725. In a profile of one validator, the sequencer had 47% of the samples: 28 in its own code, 15 in the kernel and 4 in libc. BLAKE3 took 6.6 and Ed25519 about 5, and nothing else over 1.3.
2. **The pause costs 2.7 times its limit of 335 ms, instead of 54 times.** The runs before and after differ in several changes and in their machines, so the step from 1,892 to 908 ms cannot be attributed to one.
   700 of the slowest requests' 958 ms pass in the sockets, the sequencer and the disk of a witness that has lost half of its machine.
   Only 51 rounds passed in the 20 s. The likely cause is that the quorum has 1.4% of stake to spare, so each round waits for the slowest survivors. The logs have no times per block to prove that.
3. **Catch-up completes.** All 100 validators were ready and had the same history after both partitions. The p99 of that run is the 10 s without a quorum. While 32% were cut off, the p99 of each 5 s was 908 to 2,378 ms, which is worse than the pause.

**What stands in the way** is in both cases the time that a machine with stolen cores takes to read a message, and so the number of wake-ups per validator. The next experiments are one run with `receipt_target_ms = 1`,
which shows whether the ticks by deadline are worth their higher median, and a count of the writes by the rule that caused each.

## Third question

Since then a validator reads its sockets in batches and hurries fewer witnesses, and the generator builds proofs on several tasks. The tenfold scale model passes with a p99 of 291 ms, and 100 validators on slowed clocks show the CPU time.
Neither has 99 real connections per validator at the full rate, or hosts that take CPU time unevenly.

1. What do the peak and the pause now cost, in CPU time and at p99?
2. Is tenfold carried with attested key proofs, and if not, which limit holds the batches?

## Third answer

Commit 74bf0d82 on new machines, one run each, for 167 core-hours. The hosts took a median of 0.47 core, 1.35 at 90% and 2.7 at worst. The timeline's logging was on, except at six times the peak.
The second column has one other constant: 48 KiB instead of 16 may wait for the next block. The last two have one sample per proof, and 400,000 providers with 4 and 2.4 million slots.

| | The peak | The peak, 48 KiB | 32% paused for 20 s | Tenfold | Sixfold |
| --- | --- | --- | --- | --- | --- |
| Receipt p50 / p99, ms | 244 / **364** | 262 / 388 | 310 / **2,372** | 416 / **8,389** | 259 / **616** |
| Worst 5 s, p99, ms | 434 | 475 | 4,706 | 10,945 | 828 |
| Receipted / offered, per second | 16,659 / 16,697 | 16,670 / 16,703 | 16,527 / 16,623 | 112,809 / 140,697 | 99,067 / 99,794 |
| Challenges refused; paused rounds | 0; 0 | 0; 0 | 0.4%; 31 | 28%; 219 | 1.0%; 21 |
| Validator: cores, MiB | 0.66, 661 | 0.64, 610 | 0.63, 798 | 1.51, 2,615 | 1.30, 1,861 |
| Generator lag p99, ms | 13 | 12 | 10 | 113 | 24 |
| Violations | none | none | none | none | 3 of `late_certificate` |

1. **The peak gained 48 ms and 0.08 core, on other machines, so neither is certain.** On slowed clocks the same changes had saved 0.17 core. Waiting for more bytes saved 0.02 core and cost 18 ms at the median, so it was rejected.
   Between admission and receipt, the slowest 1% now take 323 ms, of which 232 are the link. The other 40 ms of the p99 pass in the generator and on the client's link.
2. **The pause was worse than before**, with its worst 5 s after the resume. The slowest requests again waited at their authors, 1,371 ms, mostly for receive windows.
3. **Tenfold is not carried, and the links are not the limit.** Rounds fell to 3 to 4.5 a second, so a fragment took 2 to 3 s until its evaluation, which is what reopens its author's receive window.
   In the first 25 s, under a tenth of the fragments were attested in time, so every validator verified every signature. The verifier's threads waited for a core for 0.88 core, and ran for 0.36.
4. **Six times the peak is carried**, with 1% of the challenges refused. Its violations came after the last verdict: fourteen generators had ended their sessions, which validators rightly took for an outage, and which the check could not explain.

**A mistake:** I recorded profiles on two machines, with their kernel symbols, into the output directory. That exceeded the limit on fetched files, so both profiles and those machines' later logs were lost.

## Fourth question

Since then late attesters are replaced, a starved validator limits the catch-up that it serves, the SDK avoids slow authors, a response's receipt is final, and tuple proofs need no signature.
Each change was measured only on slowed clocks or on ten validators, where no host takes CPU time and no tunnel shares the cores.

1. Is tenfold carried with tuple proofs, which remove the signatures that stopped it?
2. Do the peak and the pause improve, and is the confirmation now as fast as the receipt?

## Fourth answer

Commit 8158ef57 on new machines, one run each, for 106 core-hours. The hosts took a median of 0.3 to 0.4 core, 0.8 to 1.15 at 90% and 2.3 at worst, which is less than in the third set. The timeline's logging was on, except at the peak.

| | The peak | 32% paused for 20 s | Tenfold with tuple proofs, 4 million slots |
| --- | --- | --- | --- |
| Receipt p50 / p99, ms | 224 / **338** | 279 / **582** | 479 / **2,779** |
| Worst 5 s, p99, ms | 388 | 889 | 4,260 |
| Confirmation p99; challenge latency p99, ms | 338; 2,783 | 582; 4,362 | 2,800; over 1% refused |
| Receipted / offered, per second | 16,680 / 16,708 | 16,675 / 16,704 | 157,684 / 162,757 |
| Challenges refused; paused rounds | 0; 0 | 0; 0 | 3%; 93 |
| Rounds a second, mean | 9.8 | 8.0 | 6.3 |
| Validator: cores, MiB, MB/s sent | 0.60, 435, 29 | 0.58, 758, 29 | 1.57, 3,099, 78 |
| Generator lag p99, ms | 8 | 9 | 168 |
| Verdicts | exact | exact | exact |

1. **Tuples carry 97% of tenfold, at today's detection, but slowly.** The run does not count, because of that rate and the generator's lag. 98% of the fragments were attested in time. The slowest requests waited 1.5 s in their author's mempool,
   again for receive windows (410 ticks per validator, against 44 for congestion). A fragment takes 1.6 s until half of the validators have evaluated it, and the window is sized for less.
   The median machine had 1.3 idle cores, although its verifier threads waited for a core for 0.8, so the work comes in bursts. The next experiments are a receive window that grows with the time to evaluation, and evaluation without the thread pool.
2. **The pause meets its target for the first time**, with no dip after the resume. The three pause runs since the new flow control had 908, 2,372 and 582 ms, each on other machines. So the limit on served catch-up is the likely cause, and quieter hosts are the other candidate.
3. **The confirmation equals the receipt**, instead of 4,300 ms, and the challenge latency rose by 70 ms.
4. **The peak is 1.25 times its limit of 271 ms.** Part of the 0.06 core that it saved is the timeline's logging.

No run repeated an earlier commit on the same machines, so only the third point is certainly due to the code.

## Fifth question

Two causes of the tenfold's delay were found and reproduced in the simulator. A saturated mempool held back new submissions as copies if their last 16 bytes matched, which they do for all tuple evidence of one file. And receive windows did not grow when rounds slowed.
The scale model passes with and without the fixes, because its validators never saturate.

1. With both fixes, what is the p99 of tenfold with tuple proofs, and what limits it next?
2. Do they also carry three times the peak?

## Fifth answer

Commit 415cfe7e of the branch that became the fixes, on new machines with quiet hosts, one run each, for 88 core-hours. The hosts took a median of 0.09 core, 0.25 at 90% and 1.7 at worst. The timeline's logging was on.
The first run showed a new limit, so the second removed the cap on the links instead of trying three times the peak.

| Tenfold with tuple proofs, 4 million slots | 1 Gbit/s | No cap |
| --- | --- | --- |
| Receipt p50 / p99, ms | 383 / **2,335** | 201 / **337** |
| Worst 5 s, p99, ms | 3,265 | 541 |
| Receipted / offered, per second | 155,730 / 161,894 | 162,964 / 165,520 |
| Challenges refused; paused rounds | 143,165; 42 | 74,151; 0 |
| Sends per submission | 1.26 | 1.09 |
| Ticks per validator that waited for the receive window / the congestion window | 0.5 / 243 | 0 / 0.9 |
| Time until half of the validators have evaluated a fragment, ms | 1,390 | 617 |
| Generator lag p99, ms | 6 | 3 |
| Verdicts | exact | exact |

1. **The CPU carries tenfold at 1.25 times the bare streams' limit, and the uplinks do not.** The receive windows no longer bind. **Wrong guess:** the fourth answer blamed bursts of evaluation. Evaluation was late only because rounds were, behind full uplinks.
2. **The overload sustains itself.** The offered bytes were a constant 73 MB/s. For 15 s the capped run had a p99 of about 400. Then, per 5 s:

   | Seconds of load | 10 | 15 | 20 | 25 | 40 | 55 |
   | --- | --- | --- | --- | --- | --- | --- |
   | Mean upload, MB/s | 76 | 75 | 80 | 98 | 112 | 119 |
   | Highest upload | 94 | 119 | 135 | 156 | 165 | 164 |
   | Median download | 73 | 72 | 75 | 84 | 91 | 94 |

   The region of the largest provider has 1.2 times its share, and its busiest validators filled their links first. Uploads above the cap of 125 are packets that the link dropped. The downloads grew by copies and fetches.
   Clients had meanwhile come to avoid 18 validators as slow, which filled the links of their neighbors.

## Sixth question

A validator now reports a queue before its uplink is full, so that clients move earlier and only as far as needed. No model on one machine has shown the collapse. Does that keep tenfold stable on 1 Gbit/s, and does it carry three times the peak?

## Sixth answer

The product of 1791f865, without the limit on avoided validators, on new machines, in one run for 52 core-hours. The hosts took a median of 0.21 core, 0.64 at 90% and 1.9 at worst. Three times the peak was left for the seventh question.

Tenfold had a receipt p50 / p99 of 334 / **1,012** ms, a worst 5 s of 1,507, no paused round and exact verdicts. The downloads stayed at 72 to 77 MB/s, so the overload no longer sustains itself. [What remains](tenfold-tail.md) is that a fifth of the validators
evaluate too late and shed their clients, so that the median upload is 90 MB/s, and the slowest 1% spend 540 ms in links and sockets.

## Seventh question

The manual's figures should be those of the latest product. The peak, its faults and the higher loads need separate machines, and so do 250 validators, whose scale model passes.

We measured 625ca75e, and took it for release 0.5.0. That was wrong: the release is d998935a, which lacks the changes of the fifth and sixth questions. 625ca75e is a development build between 0.5.0 and 0.6.0.
It is not in this repository's history, nor are the commits of the fifth and sixth answers. Their changes were merged as ac663442 to 2c3840f8, but 71e4d857 removed the growth of the receive windows again before 0.6.0.

1. What are they, beside 0.4.0 on the same machines?
2. Do 40,000 separate clients with TLS change the peak or the pause? On one machine 4,000 of them collapsed after a pause, but there the generator lacked CPU time.

## Seventh answer

Commit 625ca75e, one run each and in this order on one set of machines, for 300 core-hours. The 250 validators took another set, and 124. The [manual](../docs/reference/performance.md) has the other columns, and the [earlier figures](earlier-figures.md#release-040-beside-a-development-build) those of ad9a83b.

| Run | Steal: median / 90% / worst, cores | Receipt p50 / p99, ms | Rounds a second | Counts |
| --- | --- | --- | --- | --- |
| The peak | 0.19 / 0.63 / 2.1 | 220 / 326 | 9.8 | Yes |
| 32% paused, with 40,000 separate TLS clients | | None | 10 | No: the load never started |
| 32% paused | 0.26 / 1.08 / 2.3 | 341 / 3,131 | 6.1 | No: 3.3 sends each, and late starts |
| 32% paused, again | 0.34 / 1.25 / 2.2 | 281 / 657 | 7.9 | Yes |
| The peak on ad9a83b | 0.44 / 1.42 / 2.3 | 197 / 465 | 9.3 | No: a lag of 48 ms |
| Tenfold with tuple proofs | 0.35 / 1.16 / 2.5 | 414 / 1,385 | 6.0 | No: 97% of the rate, and a lag of 112 ms |
| Three times the peak | 0.38 / 1.26 / 2.6 | 425 / 1,780 | 6.4 | No: 98% of the rate |
| The Byzantine mix | 0.56 / 1.44 / 2.6 | 244 / 378 | 8.7 | Yes |
| The peak, again | 0.49 / 1.61 / 2.7 | 252 / 381 | 9.6 | No: a lag of 28 ms |
| 250 validators | 0.52 / 1.25 / 2.2 | 298 / 864 | 8.5 | No: a lag of 164 ms |

1. **The hosts matter as much as the code.** The same commit had 326 and 381 ms as the steal rose. At a similar steal, ad9a83b had 465 and 0.2 core more, but a median that is 55 ms lower, because it does not wait for blocks.
2. **Three times the peak is carried for the first time** (24,707 ms before). Like tenfold, it slows the rounds to 6 a second. These runs had no timeline, so that full uplinks are again the limit is inferred from the sixth answer.
3. **The question of separate clients is still open.** Each generator had 2,667 clients behind one process of the virtual network, which took a whole core and delivered no handshake. The clients then held 80,000 connection attempts per machine, which was its limit on open files, for the five minutes that we waited.
   Two things are the product's own. A client whose packets all vanish keeps about 30 attempts open, which sustains such a jam when thousands share a path. And the validators took it for an outage and moved the deadline, so nobody was slashed.
   **A mistake:** we started the generators 10 s before the validators, as for shared clients, and did not try fewer clients first. That cost 55 core-hours, and probably the next run too.
4. **In the next run, only a sixth of the load arrived for 40 s**, even before the fault. We infer that those processes were still draining the closed connections, and did not prove it. It then slowed to three rounds a second at the deadline, and proofs that had started in the last 20 rounds caused 4,731 slashes, which the benchmark allows.
5. **250 validators work**, with exact verdicts at 0.78 core. **A mistake:** we used one generator per region to save machines, and it lagged. Three regions had a p99 of 390 to 407, and Frankfurt, which has the largest provider, 1,228.

Not run on this build: a kill, a partition, a flapping region and the slow faults, tenfold with one sample or with 20 million slots, and the bare streams.

## One machine

`possession-local.toml` with `receipt_target_ms = 350` on a tmpfs had a p99 of 521 and 643 ms on 452f329c, on 32 idle cores with IFMA, at 0.27 core per validator. On another such machine, 625ca75e made 3.1 rounds a second, refused 242,596 challenges and had a p99 of 9,601 ms when we stopped it after 215 s.
The product of 452f329c made 3.0 rounds a second there in a run of 60 s, so the machine differs, and not the code. Its 32 processors may be the two threads of 16 cores, or its host may be busy; we checked neither. Without IFMA the p99 is [27 to 30 s](fewer-messages.md).
