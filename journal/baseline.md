# The baseline, the current version and the fastest peer

The full stampede ran six times on an otherwise idle 32-core machine with AVX-512 IFMA, alternating between a7f8470
and the baseline (9582913). Every run had the right verdicts and nothing unanswered.

| | Baseline | a7f8470 |
| --- | --- | --- |
| Receipt p50, ms | 510, 550, 524 | 215, 215, 217 |
| Receipt p99, ms | 945, 1,002, 944 | 298, 295, 300 |
| Commit p99, ms | 1,054, 1,076, 1,044 | 575, 562, 606 |
| Rounds per second | 11.5, 11.2, 11.3 | 14.1, 14.1, 13.8 |
| Sent per validator, MB/s | 5.3, 5.2, 5.3 | 2.6, 2.6, 2.6 |
| Written per validator, MB/s | 2.1 | 2.6 |
| Cores per validator | 0.25, 0.26, 0.26 | 0.26, 0.26, 0.27 |

The CPU saved per block went into more rounds and into direct acknowledgements, which also write more. Each change
alone: [receipts](direct-acknowledgements.md), [compact parents](compact-parents.md),
[reputation](leader-reputation.md), [CPU](cpu-budget.md).

## Bluestreak

iotaledger/starfish at 1e42e8d ran on the same idle machine: one process and one worker thread per validator, equal
stake, 128-byte transactions, a 2 s leader timeout that was not tuned, 25 s measured. Its listeners were moved to loopback,
its delay emulation got our five regions (with its own jitter of 3%), and its latencies were merged in one histogram.

| | Committed per second | Commit p50 / p99, ms | Our commit | Our receipt |
| --- | --- | --- | --- | --- |
| Five regions | 16,241; 16,274; 16,135 | 525 / 858; 514 / 868; 552 / 929 | 383 / 575 | 215 / 298 |
| No delay, one run | 14,831 | 423 / 745 | 236 / 878 | 100 / 315 |

The receipt p99 is 2.9 times lower than its commit p99. Commit against commit, the factor is 1.5, and without delay our
commit p99 is worse: 19 rounds a second saturate the machine, and our commit latency includes evaluation, which runs at a
low priority.

## A processor without IFMA

The first alternating comparison ran on an idle 32-core Zen 3 machine, and none of its six runs finished within 215 s.
Client signatures alone need about 43 cores there. The baseline receipted 4,700 to 6,100 a second, and 060c14d 7,600 to
9,200. At 4,000 a second the receipt p99 was 1,138 ms, 1,393 ms and a timeout for the baseline, against 639, 788 and 809 ms
for d83eeed. The challenge p99 got worse there, from 1.1-1.3 s to 1.5-1.8 s, and up to 49 challenges were refused.

## Runs that were lost

Two runs on separate machines ended without a checked verdict, because one machine had disappeared and the others
stopped serving while the checker waited for it. Their receipt p99 was 286 ms (stampede) and 345 ms (crash). Both were repeated.
