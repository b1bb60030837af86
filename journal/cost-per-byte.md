# What limits ten times the peak

**Problem.** On [100 machines](hundred-machines.md), tenfold had a receipt p99 of 4.8 s and three times the peak 24.7 s. The guesses were TLS and hashing on the sequencer's thread, and 0.9 ms of promises per submission in the generator.

## What the old logs showed

We split the samples of those two runs by machine, over 35 s of the stampede.

| | Tenfold | Three times the peak |
| --- | --- | --- |
| Ingress of a validator that kept up | 53 to 54 MB/s | 82 MB/s |
| Validators that installed a snapshot in the run | 5, all with 1.3 cores or more stolen | 20, of which 18 with 1.3 or more |
| Mean wait in an author's mempool | 3 to 60 ms at most authors | 100 to 500 ms at most authors |
| Highest uploads | 91 to 101 MB/s | 100 to 110 MB/s |

- **Three times the peak filled the uplinks.** The tunnel takes about 1.5 of a machine's 4 cores at that rate, so a fifth of the validators fell behind and lost their clients. The other 80 then needed 104 MB/s each, and the largest also served the catch-ups.
- **Tenfold measured the generator.** One task per generator started all proofs, and a session builds and signs in the task that calls it. That is 4,500 proofs a second at over 100 µs, on machines that lost up to half of their time, while 1 to 4 cores were idle.
  Tasks now take turns, with the same arrival times.

## The profile at the full rate

Ten validators carried 167,000 submissions a second on [slowed clocks](slowed-clocks.md), with 400,000 providers and real signatures. This is one run on eight cores of a busy machine, with ThinLTO within each crate.
A validator of 100 has a tenth of this API and mempool time, and the messages of 99 peers.

| Thread | Cores | Largest parts |
| --- | --- | --- |
| Evaluation | 0.48 | Status tree 31%, applying items 27%, openings 21%. No function has over 8% |
| Sequencer | 0.36 | Kernel 23%, mempool about 20%, hashing fragments 8%, decoding them 5%, **TLS 3%** |
| API | 0.52 | |
| Attestation, mean of all ten | 0.12 | |
| Log | 0.07 | |
| The generator | 13.5 | Signing key proofs 14%, verifying them again 12%, signing submissions 9%, kernel 7% |

**Wrong guess: TLS and hashing stay on the sequencer's thread.** Together they are 0.04 core, and a second thread would add a wake-up to each read.

**Wrong guess: promises are 18% of the generator** at the peak with 100 validators, or 1.1 of 6.0 cores. The runtime, HTTP/2, the kernel and the proxies that emulate distance take about 45%, because a request has little more than one submission.

| Option for the generator | Why it was not built |
| --- | --- |
| Verify the promises of several receipts in one batch | It saves at most a tenth, and delays each receipt |
| Verify the session's own key proofs once per request | About 7% at tenfold, where generators have cores to spare, and nothing at the peak |
| Skip the plain receipt beside a certified one | 3% |
| Pause for the whole `batch_interval` after a small request | A third fewer requests (computed), but up to 8 ms more for a receipt whose target is 29 ms above its floor |

A build without any LTO took 2.26 cores per validator instead of 1.55, mostly because the Ed25519 library's field operations were not inlined. Its profile blamed the attesters for a whole core each.

**The workloads flatter attesters.** All slots share three files, so a batch of key proofs has three keys, which the library merges. Distinct keys cost about 6 µs each instead of at most 3.7.

## The second run on 100 machines

Commit 74bf0d82 had the attested key proofs and the generator's tasks. The timeline now also names the limit that holds batches back. Each column is one run.

| | Tenfold | Six times the peak |
| --- | --- | --- |
| Receipted / offered, per second | 112,809 / 140,697 | 99,067 / 99,794 |
| Receipt p50 / p99, ms | 416 / 8,389 | 259 / 616 |
| Challenges refused | 28% | 1% |
| Rounds a second in the stampede | 3.2 to 5 | 8.4 |
| Generator lag p99, ms | 113 | |
| Ticks per validator that the receive, evaluation and congestion windows blocked | 701, 342, 43 | |

**The attestations failed first.** For the first 25 s of the stampede, about a tenth of the fragments were attested before their commit, so every validator verified every signature. The attesters are the largest validators, which every quorum needs, and they had
0.3 to 0.8 core idle. They attested late, but still counted as attesters, so none of the validators with 1.5 idle cores took over. Attestations recovered when four of the 13 largest had dropped out. Rounds meanwhile took 250 ms,
so a fragment held its receive window for 2 to 3 s, and a window of 2.68 MB carried less than a busy author's rate.

| Option | Verdict |
| --- | --- |
| **A larger validator counts by the share of the lists that it attests in time** | Built. It replaces the timeout of 16 rounds. Each validator looks only at larger ones, so the choice cannot oscillate |
| **An attester opens only key proofs that share a submission** | Built. An honest author lists invalid evidence only beside valid evidence. Attesters also opened every tuple proof, which has no signature |
| A validator whose evaluation is 600 ms late does not attest | Built, and removed after a second reading. That delay is the target of the evaluation window, so in a backlog all attesters would stop together |
| An attester opens nothing, and repeats a failed list with the inclusion proofs | Any provider could spoil every batch, through an honest author |
| Everybody attests for a while after an unattested commit | All would stop again as soon as that works |
| Each validator attests half of the authors | It triples the total work, which the peak cannot spare |
| Double the receive windows | It doubles the delay of a close that hostile authors can cause, and the windows bound only after rounds had slowed |

With the largest of ten validators delayed by 250 ms in the scale model, 83% of the fragments were attested in time before the change, and 100% after. With 14% of its CPU time, it was 87% and 99%. These are single runs on a machine
too busy for latencies. A first version counted a list as soon as it arrived, so at a low load every validator attested every list.

**Two simulator tests pinned the luck of seed 0**, and failed because blocks now carry other attestations. They fail for other seeds without the change too, so both were replaced.

| Test | Without the change | With it | Replacement |
| --- | --- | --- | --- |
| A revealed history pauses commits for under 1 s | 2 of 30 seeds fail, at worst 1.62 s | 4 of 30, at worst 1.56 s | The median of three seeds is under 1 s, and each under 1.7 s. The slow schedules are a known issue |
| The p50 is at most 320 ms if needed witnesses promise late | 317 to 321 in 14 seeds | 318 to 321 in 6 | The median of five seeds is at most 320, and each 321 |

**The sixfold run failed `late_certificate` by the check's fault.** The other generators had ended their sessions after the last verdict, and validators rightly paused for the silent providers. `bench` now ignores pauses from then on.

## The third run on 100 machines

Commit 8158ef57 carried 157,684 of 162,757 submissions a second, with short proofs at full detection and 3% of the challenges refused. The receipt p50 / p99 was 479 / 2,779 ms, and 98% of the fragments were attested in time.
It is one run on other machines, and short proofs have no key proof, so the gain is not that of the attesters' change alone. The generators' lag of 168 ms is still above the benchmark's limit.

**What stops it at 6 times the target.** 62 validators uploaded over 90 MB/s in the stampede, messages typically waited 124 ms in links and sockets, and rounds averaged 160 ms. The slowest receipts waited 1.5 s in a mempool, for receive windows
in 410 of 533 blocked ticks. Clients sent each submission 1.28 times. The next experiments are to free a receive window at the commit instead of after the evaluation, and to find which of those sends reach the links.

## Overload and pauses on the scale model

These are single runs of commit 5da3716a on an idle machine. The first four have links of 33 Mbit/s and `--load-factor`. Their rates are the proofs that counted and the challenges that were filed, which stand for the responses, while proofs were arriving.
All had exact verdicts. Three of them shared three cores with a generator that lagged by 55 to 575 ms, so their latencies are only a guide.

| Load factor | Proofs + challenges a second | Receipt p99 after the last proofs, ms |
| --- | --- | --- |
| 0.8 | 541 + 400 | 290; the whole run had 327 |
| 0.9, the highest without a pause | 594 + 440 | 285; the whole run had 1,051 |
| 1.8 | 834 + 306, or 110% | 370 within about 5 s |
| 4.5 | 815 + 254, or 103% | 2,000 to 3,400 for about 25 s more, while the challenges continued at 4.5 times their rate |

So the throughput holds at two and five times the load, and the latency returns in time only at two. Rounds fall to 3 or 4 a second on full links.

| Scenario | Receipt p99, ms | Refused challenges |
| --- | --- | --- |
| `tenfold-late-pause`: 32% of stake stops 105 rounds before the deadline | 320, and 729 in the worst 5 s. No paused round and no wrong slash | 2,601 |
| `tenfold-pause` | 365 to 701 during the pause, but **2,488 to 5,644 for 20 s after it** | 19,759 |

The second repeated on a busy machine. Rounds fall to 3 or 4 a second when the three validators resume, congestion windows block the authors, and the three take 30 s to become ready. The cause was not found.
A healthy `tenfold` refuses about 1,400 challenges too, probably by the limit on the largest provider's openings.

**Runs that showed nothing.** Thirty validators at three times the peak, and at ten times with short proofs, needed more than the machine's cores, and their generators lagged by a second. Five validators at the full tenfold rate carried 107,000 a second,
with 1.4 to 1.8 cores in each one's API threads, which verify a fifth of all submissions there. With ten validators, `triple` and `tenfold` have a p99 of 289 and 291 ms.

## Memory

A heap profile of one of three validators, 25 s into the tenfold load with 4.7 million slots, had 1,027 MiB: 272 of registry, about 130 of indexes by slot and provider, 320 of challenges and openings, 92 of statuses, about 100 of fragments and batches, and 48 of snapshot segments.
The openings are a `VecDeque`, which doubles. **Wrong guess:** a queue of chunks changed neither the peak (1,254 to 1,270 MiB against 1,272 to 1,283) nor the longest commit (162 to 216 ms against 118 to 211), in three alternating runs of `measure_execution`. It was not kept; [its patch](../experiments/chunked-openings.patch) applies to b096502b.
