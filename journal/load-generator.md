# The load generator

The generator shares a machine with up to 100 validators, and must drive every provider through the
SDK's confirming session. Its cost therefore limits what can be measured. Every figure below is from a
single run on a 32-core machine that other work held at a load average of 50 to 170. CPU time is
meaningful there, and latency is not.

## One client per thread, or one for all threads

The first version (2ecb804) gave each thread its own single-threaded runtime and SDK client. The guess
was that this is cheapest, because a request on a single-threaded runtime costs about 40% less and no
lock is shared. It ignored that a validator answers in bursts, once per block. With seven clients each
burst is spread over seven connections, and each client also polls and verifies certificates by itself.

Both variants ran at the same time, each against 25 validators with 10,000 providers and 4,200
submissions a second. That is the same rate per validator as 16,700 a second at 100.

| Variant | Generator cores | Cores per validator |
| --- | --- | --- |
| 7 threads, 7 clients | 0.51 | 0.071 |
| 4 threads, 1 client (a5ed155) | 0.35 | 0.063 |

Threads now share one client per 20,000 items a second. That threshold is a guess at where the shared
locks start to cost more than they save. It was not measured. The saving at the validators also means
that a market whose providers each hold their own connection costs a validator more than `bench` shows.

## Where the time goes

At 100,000 single proofs a second (simulated signatures, 40,000 sessions, 4 validators) the generator
used 1.9 cores: 19 µs per submission, against 4 µs in each validator. About 2 µs of that is recording and
scheduling, and the rest is the session: its scan of pending obligations (10%), allocation (8%), BLAKE3
(8%) and timers (6%). One million single submissions a second would need about 19 cores for the
generator alone. A path around the sessions would be cheaper, but it would no longer measure the default client.

## A generator that starved its own connections

With 1,024 proofs per submission, the generator stopped making progress after about a million proofs while
the validators were idle. There were two causes.

1. The thread count came from signatures a second, so 180,000 proofs a second got one thread. With four
   threads and 300,000 a second the collapse still came, after 12 million proofs.
2. An arrival loop that is behind yields through tokio's cooperative budget, which was charged per batch.
   It started 131,000 proofs between two polls of the sockets.

The first suspect was work in the SDK that grows with its backlog. The profile was flat apart from page
faults, and the gap between the offered and the receipted rate pointed to the loop.

| One thread, 360,000 proofs due per second | Offered | Receipted | Honest slots slashed |
| --- | --- | --- | --- |
| Budget per batch | 326,000/s | 44,000/s | 4.2 million |
| Budget per proof | 301,000/s | 301,000/s | 0 |

## Overloading the validators instead of the generator

The first `overload.toml` offered 100,000 challenges a second to 4 validators. The generator used 6.1
cores and fell 3.8 s behind, each validator used 0.5, and 11,071 obligations of willing providers were
missed. No receipt was broken, but the run cannot tell the validators' overload from the generator's.

`committee.cores` now confines the validators. With all four on one core and 15,000 challenges a second,
the generator's lag was 16 ms at p99. Of 20,200 items a second 4,600 were receipted, 375,838 challenges
were refused, rounds slowed from 20 to 5 a second, and there was no violation. 537 submissions were
unanswered, and the receipt p99 was 16 s: shedding protects verdicts, not latency.
[throughput.md](throughput.md) has the cause and the fix.

## Two runs with one genesis

One run on separate machines reported 2,218 `receipted_but_slashed`. Its generators had started in round 609, past the workload's only deadline, while the
previous run's validators still served. To rule out a fault of the validators, we reproduced that with 4 validators and 3,000 slots:

| The generator starts against | That network is replaced after, s | `receipted_but_slashed` | `conflicting_verdicts` |
| --- | --- | --- | --- |
| A finished run, in round 409 | 0.7; 2; 4 | 1,030; 1,562; 2,372 | 79; 81; 84 |
| A network without load, in round 89; 185; 223; 280 | 2 to 3 | 0; 0; 0; 319 | 36; 60; 64; 123 |

The old network's certificates truthfully confirm each proof, so the session sends nothing, and the new network slashes it. The original run is not recorded to have had
`conflicting_verdicts`. Those need the primary generator to sample the old network, which it may have missed.

A random value in genesis would separate the runs, but the commands exchange nothing, and an optional argument would be forgotten. So `bench` now recognizes the
other run. A generator refuses a network that is past its first period, and every command stops at a lower commit with a later commit time, which one history cannot have.

## The cost with real signatures

On 100 machines the generators took 1.0 ms of CPU time per submission at the peak, and 0.8 ms at three times the peak. With 10 validators and 16,500 submissions a second, the release build took 0.12 ms:

| Part, by `perf` | Share |
| --- | --- |
| Signing submissions, and verifying receipts and the session's own key proofs | 31% |
| Key proofs: deriving the key pair, and signing | 20% |
| Sessions | 11% |
| Allocation and copies | 8% |
| The kernel; HTTP and the runtime; BLAKE3 | 8%; 6%; 5% |

The difference is the [67 promises of a certified receipt](receipt-signatures.md), which take 0.7 ms per fragment and process (inferred, not profiled there). At the peak a generator has about one submission per fragment.
So that cost follows the fragments, not the submissions: 20 nearby validators open at most 1,000 a second. At ten times the peak, each of 15 generators then needs 0.7 cores for promises and 1.3 for the rest, or 0.18 ms per submission (computed).

| Option | Verdict |
| --- | --- |
| Derive each generated file's key pair once | Built. It removes one of the two base point multiplications of a key proof, about 10% (from the profile, not timed alone) |
| Verify several receipts in one batch, which merges equal keys | Not built. At 1,000 receipts a second, eight take 8 ms to collect, and that adds to the measured latency |
| Trust the generator's evidence, or sample the promises | The generator would no longer measure the default client |
