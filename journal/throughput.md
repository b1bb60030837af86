# The highest load of 10 validators, and overload

**Result:** with a receipt p99 under 1 s, 300,000 proofs a second with real signatures and 800,000 with simulated
ones. The target of 1,000,000 simulated was met in only 2 of 7 runs.

Every run had one proof per signature, 40,000 default sessions, synced writes and 8 s of load. Validators and generator
shared one 32-vCPU AMD EPYC VM with AVX-512 IFMA, where other work took up to 6 cores. Two runs that overlapped a
parallel build are left out. No finished run had a violation, and none in the first table left anything unanswered.

| Signatures, round interval | Offered per second | Receipt p99 of each run, ms | Workload |
| --- | --- | --- | --- |
| real, 100 ms | **300,000** | 263, 273, 389, 417, 523, 1,648, 3,897 | `throughput.toml` |
| real, 100 ms | 375,000 | 592 | the same, `slots = 3000000` |
| simulated, 50 ms | **800,000** | 179, 180, 202 | `throughput-simulated.toml` |
| simulated, 50 ms | 900,000 | 3,820, 7,901 | the same, `slots = 7200000` |
| simulated, 50 ms | 1,000,000 | 428, 548, 3,619, 4,256, 8,327, 8,344, 9,175 | the same, `slots = 8000000` |

In both misses at 300,000, other work took about 6 cores.

## What each change gained

The first run at 300,000 did not fail for its steady cost. Once receipts were late, sessions spent 6 cores rescanning
pending obligations, and hedges added a quarter to the load. Each row is one run at 50 ms and adds to the row above.

| Change | Receipt p99 | Sends each | Generator cores | API cores |
| --- | --- | --- | --- | --- |
| None (7f1d67c) | 2,937 ms | 1.26 | 12.5 | 6.4 |
| A busy client scans once in four rounds and fills larger requests; two threads per generator worker; the next table | 1,788 ms | 1.19 | 8.9 | 4.8 |
| Pending obligations in an `IndexMap` instead of a tree of boxes | 1,843 ms | 1.19 | 9.1 | 5.3 |
| A bulk sender hedges after 1 s instead of 250 ms | 1,188 ms | 1.04 | 7.3 | 4.3 |
| The workload uses the default 100 ms rounds | 273 ms | 1.00 | 7.1 | 3.5 |

The parts of the second row were not run separately. Profiles attribute their gains: scans fell from 6.0 to about 1 core,
and signature checks at admission, whose batch is one request, from 3.6 to 2.4. At 600,000 simulated, before and after:

| Change | Cores before | After |
| --- | --- | --- |
| The ledger checks 64 submissions at a time, and prefetches their proof bits | 2.36 | 1.41 |
| A proof carries its placement to the write lock | 0.80 | 0.43 |
| Signatures are grouped by reference instead of sorted by value | 0.35 | 0.25 |
| Sessions skip the backlog and search 4-byte slot identifiers | 1.19 | 0.75 |
| Inline vectors for one job, target or result (time in allocation) | 0.88 | 0.27 |
| `IndexMap`, lookups only | 0.48 | 0.43 |
| All validators | 12.0 | 8.5 |
| Generator | 8.4 | 7.0 |

The later run had a quieter machine, and unchanged hashing was 8% cheaper in it, so the two small gains are noise.
Ordinary loads are unaffected. Side by side, 25 validators in five regions at 4,200 a second used 0.18 core each before
and 0.17 after, with a p99 of 279 ms in both.

## What stops 1,000,000

| Cores | 300,000 real | 800,000 | 1,000,000, p99 548 ms |
| --- | --- | --- | --- |
| Generator | 7.0 | 8.5 | 10.5 |
| Verifiers and evaluators | 11.1 | 7.8 | 8.6 |
| API | 3.5 | 2.0 | 2.5 |
| Sequencers | 0.6 | 2.2 | 5.2 |
| Logs | 0.2 | 0.6 | 0.7 |
| Total, of 32 | 22.4 | 21.1 | 27.5 |
| Disk writes | 0.33 GB/s | 0.87 GB/s | 1.1 GB/s |

- **CPU.** A simulated proof costs 26 µs over all processes, so 32 cores allow 1.2 million a second. A real one costs
  75 µs, which allows 430,000. The disk kept up, with at most 1 core of I/O wait.
- **Page faults take the margin.** This VM returns free pages to its host. A core touches fresh memory at 0.8 GiB/s, and
  just-freed memory at 22 GiB/s. While the validators' memory grew, clearing pages took 4 to 5 cores.
- **The block limit makes a delay persist.** A block holds 9,200 proofs. The largest provider has 5% of the slots, so its
  validator gets about 14% of the load and needs 16 rounds a second. Every miss averaged under 16 and had 1.35 to 2.7 sends
  per submission, which suggests that this validator's queue overflowed.

Tried at 1,000,000 and not kept:

| Change | Receipt p99 | Sends each |
| --- | --- | --- |
| An admission queue of 12 blocks instead of 3 | 3,052 and 6,533 ms | 1.26 and 2.09 |
| `gc_depth = 16`, so that memory stops growing sooner | 852 and 5,026 ms | 1.07 and 1.67 |

Not tried: larger blocks, spreading one session over several validators, and SIMD hashing of tokens (BLAKE3 takes 2.7 cores in the verifiers).

## Overload

`overload.toml` confines 4 validators to one core, where they order about 13,000 challenges a second with their responses.
It offers 40,000. At 15,000 the API threads already took 0.65 of that core: they verified each challenge before the sequencer
refused it, and the SDK then sent it to two more validators. The variants ran side by side, and each adds to the row above.

| Variant | Receipt p50 | p99 | Sends each | Rounds per second |
| --- | --- | --- | --- | --- |
| 7f1d67c, stopped after 60 s at round 172 of 240 | | | | 3 |
| Refuse before verifying, with the CPU savings above | 373 ms | 1,271 ms | 2.08 | 7.9 |
| **One attempt while more than 1/3 of stake reports overload** | 277 ms | 994 ms | 1.07 | 9.7 |
| A limit on challenges per block, halved when evaluation is 600 ms late | 201 ms | 1,090 ms | 1.05 | 11.9 |
| The same limit at 250 ms | 124 ms | 677 ms | 1.06 | 16.6 |

I expected on-off shedding to oscillate, and the adaptive limit to be the main fix. At 600 ms it left the p99 unchanged. At
250 ms it would refuse challenges on a busy machine that still keeps up. It was dropped.

Earlier shedding failed one simulator test, whose counter saw only the sequencer's refusals. It now counts the refusals that
clients receive (f6f9d7e), with the same assertions. An independent reading found that as strict.

In a final run the p99 was 1,093 ms. Every valid proof and response got a receipt, every challenge was filed or
refused (621,913), and only cheaters were slashed. Peak memory rose from 126 to 172 MiB during the load, which is too short to show a
plateau. The report counts refused challenges as `unanswered`. With `periods = 10` (270 s, 7.5 million refusals, p99 1.7 s,
no violation), memory reached 200 MiB after a minute, stayed between 187 and 228 MiB and ended at 198.

Unconfined, 100,000 challenges a second is no longer an overload. None was refused, no honest obligation was missed and the
p99 was 158 ms. The run that had missed 11,071 obligations at that rate was on a much busier machine.
