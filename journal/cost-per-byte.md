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
