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
