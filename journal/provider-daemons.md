# A thousand real daemons beside the generator

## Problem

The generator's providers share connections and read no files, so its latency need not be that of `provider run`.

`market.daemons` leaves the last providers of a workload to real daemons, and `tools/run-daemons.py` starts them. It takes their latency from their
debug logs, so the daemon needs no benchmark mode. A log cannot show an obligation of which the daemon never learned, so the script also reads the certified slashes.

## CPU time at rest

At 1.3% of a core each, a thousand idle daemons needed 13 cores. The SDK's timer wheel ticked every 10 ms, and each periodic check had its own timer.
Now the wheel sleeps until its first entry, and the checks share multiples of 250 ms. The two changes were not measured apart.

| One daemon with 3 slots, release build, two alternating runs of 15 s | 542dae3 | df55df4 |
| --- | --- | --- |
| Share of a core | 1.28%, 1.34% | 0.13%, 0.11% |
| Wakeups per second | 255, 256 | 20, 19 |

## Results

`workloads/daemons.toml`: 1,000 daemons on 3 cores, with 4 validators and a generator of 311 submissions a second on 2 others, without network delay.
All slots share three files of 100 MB in the page cache. No daemon was slashed, and the generator's checks passed.

| Receipt p50 / p99 / max, ms | Run 1 | Run 2 |
| --- | --- | --- |
| Daemons, 3,000 proofs while they start | 132 / 288 / 354 | 125 / 199 / 315 |
| Daemons, 3,000 proofs when period 1 opens | 71 / 260 / 373 | 64 / 168 / 209 |
| The same for period 2 | 108 / 386 / 490 | 67 / 172 / 248 |
| Daemons, 5,100 responses | 33 / 90 / 224 | 30 / 46 / 119 |
| Generator, 21,800 submissions | 31 / 58 / 172 | 29 / 44 / 69 |
| Private memory and share of a core, per daemon | 11.5 MiB, 0.14% | 11.6 MiB, 0.12% |

A daemon's median response is within 2 ms of the generator's median, although it includes reading the file. Its proofs are slower, probably because all
daemons prove at the same moment on 3 cores.

In a first run, with 300 daemons, the generator's p99 was 536 ms, all of it from the last 5 s before each deadline. The workload now has the headline's
`deadline_margin_rounds` of 110.

These runs are not of the headline load. `workloads/possession-daemons.toml` has that, and needs separate machines.
