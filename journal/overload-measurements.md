# Overload on real processes

**Problem.** At ten times the capacity, the targets are no wrong verdict, a goodput of 80%, at most 1.5 sends per submission and flat memory.
Only the simulator had tested limited links and disks, and we had not counted the remaining sends by cause.

Every figure is one run on a busy, shared machine, in the dev profile unless stated.

| Limit | Workload | Method |
| --- | --- | --- |
| Links | Ten validators, 2,000 providers, and 28,000 `compact` proofs in the 4 s that end 20 rounds before the deadline | Each validator is in a network namespace, with `tbf` at 20 Mbit/s each way |
| Disk | The same | A preloaded library delays each sync by its written bytes at 2.5 MB/s |
| CPU | 400,000 `token` proofs in 5 s, about seven times the capacity | Ten validators share one core |

## Results

These runs used d5e0ca6 or later, on 6 cores. Each had exactly the expected slashes, and those with ten times the load had no late start.

| Target | Run | Result | Met |
| --- | --- | --- | --- |
| Links: goodput of 80%, 1.5 sends, flat memory | As above; 6,645 proofs a second offered | 574 a second, which is 83% of the link at 3.6 KB each. 1.09 sends. 129 to 145 MiB from the third 5 s window on | Yes |
| Disk: the same | As above; 5,523 offered, which is nine times the capacity | 633 a second, or 91%. 1.10 sends. 118 to 128 MiB | Yes |
| CPU: the same | 16 validators on one core, 40,000 `compact` proofs; 9,929 offered | 510 a second. That core does not sustain 400 without a queue, because short ticks cost more. 1.11 sends | Yes |
| | | Memory rose from 94 to 139 MiB over 70 s while the queues shrank. With only 399 offered, it rose to 118 MiB | [Flat after 40 s in a longer run](connection-window.md#memory-under-a-cpu-overload) |
| The others keep their speed while a quarter is slow | Eight validators and 400 `compact` proofs a second, about 12 Mbit/s. Two have 5 Mbit/s, against a run with 1 Gbit/s | 9.9 rounds a second in both. Receipt p50 / p99 of 41 / 194 against 37 / 137 ms; commit 525 / 1,256 against 510 / 627. Nothing postponed | Yes |
| The slow ones catch up | The same, with the limit still in place | About 30 s after the load | Yes |
| Postponement within its bound | Of ten validators, three censor, withhold and vote wrongly. 15 of 60 providers and 20 strangers are hostile | Nothing postponed, and no late close. The Byzantine binary cannot claim saturation, so only the simulator's `overload.rs` reaches the bounds | Yes |
| Commits resume within 2 s | [A quarter of `partition-backlog.toml`](partition-backlog.md) | 0.1 to 0.7 s in three runs | Yes |
| The backlog clears within 10 s | The same | 10.9 to 13.7 s in five runs, and [later](partition-backlog.md#a-regression-and-three-fixes) 9.4 to 11.5 s in three | **No** |

[overload-onset.md](overload-onset.md) has the simulator's figures, which are lower.

## The cause of repeated sends

A temporary trace recorded each send's call site and the batch's last answer. With limited links or disks, about 90% of the repeats followed `undecided`.
2,000 sessions with their smallest windows still queue more than 8 s of proofs. The validator answered at `submit_timeout_ms` but kept the
evidence, and the session sent it to a second validator, so both could send it on. [Sessions wait 60 s](client-fallback.md), but the validator did not.

| Option | Sends per submission: links | Disk | CPU | Peak MiB: links; disk; CPU |
| --- | --- | --- | --- | --- |
| A timeout of 8 s (60819a2) | 2.03 | 1.61 | 1.76 | 168; 133; 341 |
| `submit_timeout_ms = 55000` | 1.09 | 1.04 | Not run | 139; 121 |
| With `certified=true`, the 8 s restart up to six times while the validator is saturated | 1.11 | 1.03 | 1.17 | 129; 122; 244 |

The second option is no default, because clients other than sessions give up after 10 s. In the first row, the runs with limited links
and disks had the trace on and shared their cores with other clusters.

The third option is in use (73900ec).

All eight runs had exactly the expected slashes. With the third option, memory stopped growing by 30 s, and proofs counted at these rates:

| Limit | Proofs a second: first option | Third option | Share of 2.5 MB/s, at 3.6 KB a proof |
| --- | --- | --- | --- |
| Links | 400 | 520 | 75%, before packet headers and the clients' uploads |
| Disk | 550 | 630 | 91% |
| CPU | 8,300 | 12,200 | |

In that run with limited links the generator lagged, and offered only five times the capacity.

## Each mechanism

No build lacks exactly one mechanism, so each row compares commits that differ in more.

| Mechanism | Gain | Cost |
| --- | --- | --- |
| [Isolation](client-isolation.md) | Three attacks slashed 200 of 200 honest slots, and now none | The bound on a connection's memory raised a request from 63 to 73 µs |
| [Postponement](overload-drain.md) | With limited links, under 5,000 of 27,900 honest proofs had counted by the original deadline. All counted in the end | Cheaters were slashed 122 to 374 rounds later. The CPU-limited run refused 37,505 challenges |
| [Streams with flow control](payload-streams.md) | `partition-backlog.toml` recovers at 40 Mbit/s, and never did before | Modeled queues of up to 201 ms ([sender.md](sender.md)) |
| [The client's congestion model](client-policy.md) | 76 MB of proofs through 20 Mbit/s take 89 MB (60819a2, release), against 131 MB at 3e8063d | About 1,100 more lines of policy |

## Failures that remain

| Run | Failure | What is known |
| --- | --- | --- |
| `partition-backlog.toml` at 40 Mbit/s, with 40 validators and the generator on the same 7 cores (60819a2, release) | 7,623 slashes, of which 257 were expected | The generator lagged 43 s at p99, several response windows |
| Random workload 338 | Two honest responses missed | The generator lagged 3.2 s at p99, against a response window of at least 3 s |
| Random workload 381 | Two certificates came 11 and 23 rounds after their close | Not diagnosed. 30% of stake sent bad votes, so a quorum needed every other validator, four of which had restarted 13 s earlier |

Those two are among 202 random workloads that ran with the third option, 18 at once on 7 cores, at a load average above 100.
At 60819a2, 99 of 99 passed, 8 or 16 at once. Both batches started at seed 210.
