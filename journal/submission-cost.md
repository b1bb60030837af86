# What a submission costs each validator

[tenfold.md](tenfold.md) ended with 104,000 of 167,000 submissions a second carried on 100 machines, and no known cause. No such machines were available here. Everything below ran on
five cores of a busy machine, in release builds, so identical runs differ by about 10%.

## Each change

Unless stated, these use the `measure_execution` command of that entry: 70 s of the tenfold load. Changes that keep the format gave the same checkpoint digest.

| Change | Its own effect | Kept |
| --- | --- | --- |
| [Attestations](signature-attestations.md) (5ab09e6) | Client signatures fell from 21.5 to 4.0 µs a challenge with 100 validators, and left the evaluator's thread | Yes |
| Verify evidence across fragments, outside the lock (4bcd849) | At the peak, with 3 submissions a fragment: 15 to 28% less CPU time in four pairs of runs. The lock made no difference, because only its holder writes | Yes |
| Encode and hash snapshots on the thread pool, and sort the replay set once (dd32135) | A snapshot stops evaluation for 160 ms instead of 629 on several threads. It gains nothing on one | Yes |
| Pack the challenges of a snapshot (6bd947d) | 74 MB instead of 216, which is 5 instead of 15 MB/s of disk. 313 ms instead of 587 on one thread, and 250 MiB less peak memory | Yes |
| Index the open challenges by provider (a335793), and read new ones on the pool (512cffd) | Together, on four threads: 20.5 s instead of 23.3 and 24.7, for 40 MiB more. The two trees' insertions and removals had 4.3 s of the profile, and about 1.4 s moved to the pool | Yes |
| Split a commit's signatures between threads | No clear gain, and attestations leave it no work | No |
| Allocate the registry once (18d266f) | I had computed a peak of twice its 960 MB. With 20 million slots the peak was 1,600 MiB before and 1,596 after | No |
| Count each provider's slots before listing them | 1,584 MiB | No |

On four threads a snapshot still takes 155 to 360 ms at the median, and up to 590. Most of that spread is the first use of fresh memory, which is slow on this virtual machine.

## The tenfold load, end to end

Five validators of equal stake in five regions carried the whole mix on [slowed clocks](slowed-clocks.md): 400,000 providers, 1.34 million slots, a stampede of 20 s and real signatures.

| One run each | Receipted/s | Receipt p50 / p99, ms | Refused | MiB | Verdicts |
| --- | --- | --- | --- | --- | --- |
| With IFMA, 7 times slower | 166,341 | 169 / 308 | 0 | 802 | Not checked: its files were deleted too early |
| Without IFMA, 9 times slower | 166,023 | 171 / 358 | 0 | 829 | Exact |
| With IFMA, 4.5 times slower, before the packed snapshots | Overloaded | | 425,000 | 746 | Not checked |

So no window, limit or timeout stops that rate with five validators. This is the profile of the second run, for each submission at one validator.

| Thread | µs | Cores | Largest parts, µs |
| --- | --- | --- | --- |
| Evaluator and its pool | 3.9 | 0.66 | Ledger and status tree 2.3, BLAKE3 0.8, copies 0.4, allocation 0.3 |
| Sequencer | 3.7 | 0.62 | Own code 1.8, kernel 0.6, copies 0.3, Ed25519 0.3, allocation 0.3, BLAKE3 0.2 |
| Attester, on three of the five | 2.4 | 0.41 | Ed25519 2.0 |
| Log | 0.5 | 0.09 | Kernel 0.4 |
| API | 12.6 | 2.1 | Ed25519 7.7 |

Each of these validators admits a fifth of the load. One of 100 has a twentieth of that API time and of the sequencer's mempool time, but 0.4 core of [messages](one-machine.md#with-attestations) instead.

**Roofline.** The mean submission has 355 bytes, and 70% have an opening.

| Resource | Floor, computed | Measured |
| --- | --- | --- |
| Hashing | 27 blocks at 15 ns: 0.4 µs | 1.0 µs, with the status tree |
| Copies and TLS | Six copies at 10 GB/s, and AES twice at 4 GB/s: 0.4 µs | 1.0 µs, and 1.2 in the kernel |
| Ledger | About ten records that miss the cache, at 100 ns: 1 µs, or less if they overlap | 2.3 µs |
| Disk | 59 MB/s of fragments | Each is written once. Snapshots add 5 MB/s |
| Link | 0.47 Gbit/s each way | Not measured |

## The serial stage

None was found. No thread needs more than 0.7 core, and with four threads the evaluator is busy for 29% of the time. The build that ran on 100 machines also verified
signatures on that thread, and stopped it for 430 ms or more at each snapshot, against the 600 ms at which challenges are refused. That would explain refusals, but it is a guess.

The links remain a suspect. An author sends its submissions 99 times, so twice the mean share of clients fills its gigabit, and the tunnel of those machines took 1.1 of their 4 vCPUs.

**Memory will probably miss 2 GiB.** With all 20 million slots and no load, one validator that served all 400,000 providers had 1,600 MiB. The registry is 920 MiB of that, and the load adds several hundred.

## The ceiling

`measure_execution --token --providers 400000 --slots 5050000 --rounds 600 --challenges-per-commit 6250 --challenges-per-submission 8 --challenge-exponent 0.6 --threads 4` is 30 s of
418,000 submissions a second, with no signature verified. It took 32.5 s of CPU time and 19.9 s on four threads. An attester adds 310,000 signatures a second: 1.1 to 1.5 cores with IFMA, and 5.6 without.
So four cores are marginal for the 14 attesters with IFMA, and too few without. Drawing attesters by a hash would cut that to 45%. The row was not run.
