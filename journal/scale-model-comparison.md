# Release 0.4.0 and version 5 on the scale model

The changes to flow control were mostly measured one at a time, on a machine that also ran builds. This entry compares their sum, commit **fc81e98f**,
with release 0.4.0, commit **ad9a83b**. With starved validators, the median p99 fell from 2,478 to 709 ms and from 1,789 to 702 ms, and no challenge was refused. Without starvation, the p99 differs little.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores ran the release builds of both commits alternately, three times each, starting with ad9a83b and without a warm-up.
Five scenarios ran side by side, on six cores each. The validators' data was on tmpfs, so the figures include no disk latency.
The scripts and the workload were those of fc81e98f. Each binary ran its own generator and SDK, so the comparison includes the client's changes.

```sh
cargo build --release --workspace --bin proofledger --bin proofledger-byzantine
tools/scale-model/measure.py starved-pause starved-double healthy pause kill \
    --jobs 5 --timeout-seconds 170 --binary BINARY --data-dir /dev/shm
```

The machine's host had other tenants. In runs 1, 2 and 3, the virtual CPUs waited for the host for a total of 17, 354 and 32 s with ad9a83b, and
26, 661 and 523 s with fc81e98f. Each run took 119 to 135 s. Run 1 is therefore the only pair in which neither commit was disturbed.

## Every run

All 30 runs passed the history checker. A run's latency is valid only with a generator lag below 25 ms (otherwise marked L) and at the full offered rate (otherwise marked R).
Latencies are times to a receipt, and "worst 5 s" is the highest p99 of any 5 s window. "Sends" is per submission, and "cores" is a validator's mean. ad9a83b does not report paused rounds.

| Scenario | Commit | Run | p50, ms | p99, ms | Worst 5 s, ms | Receipted / offered per second | Refused challenges | Paused rounds | Sends | Cores | Generator lag, ms | Invalid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| starved-pause | ad9a83b | 1 | 279 | 2,478 | 4,424 | 1,204 / 1,433 | 7,967 | – | 1.19 | 0.19 | 4 | R |
| starved-pause | ad9a83b | 2 | 420 | 3,099 | 4,723 | 1,297 / 1,482 | 6,727 | – | 1.24 | 0.19 | 33 | L, R |
| starved-pause | ad9a83b | 3 | 281 | 2,335 | 4,846 | 1,208 / 1,437 | 7,968 | – | 1.19 | 0.17 | 3 | R |
| starved-pause | fc81e98f | 1 | 263 | 662 | 975 | 1,649 / 1,656 | 0 | 0 | 1.06 | 0.18 | 4 | |
| starved-pause | fc81e98f | 2 | 277 | 795 | 932 | 1,645 / 1,653 | 0 | 0 | 1.08 | 0.21 | 18 | |
| starved-pause | fc81e98f | 3 | 269 | 709 | 872 | 1,649 / 1,655 | 0 | 0 | 1.06 | 0.20 | 10 | |
| starved-double | ad9a83b | 1 | 573 | 1,692 | 2,337 | 2,126 / 2,757 | 25,839 | – | 1.33 | 0.31 | 12 | R |
| starved-double | ad9a83b | 2 | 588 | 2,101 | 3,060 | 2,046 / 2,721 | 27,344 | – | 1.29 | 0.29 | 71 | L, R |
| starved-double | ad9a83b | 3 | 561 | 1,789 | 2,349 | 2,017 / 2,706 | 27,259 | – | 1.34 | 0.27 | 9 | R |
| starved-double | fc81e98f | 1 | 258 | 598 | 676 | 3,313 / 3,328 | 0 | 0 | 1.04 | 0.27 | 7 | |
| starved-double | fc81e98f | 2 | 296 | 786 | 928 | 3,310 / 3,328 | 0 | 0 | 1.06 | 0.29 | 35 | L |
| starved-double | fc81e98f | 3 | 278 | 702 | 799 | 3,308 / 3,329 | 0 | 0 | 1.05 | 0.28 | 18 | |
| healthy | ad9a83b | 1 | 135 | 284 | 285 | 1,657 / 1,661 | 0 | – | 1.00 | 0.25 | 3 | |
| healthy | ad9a83b | 2 | 156 | 399 | 498 | 1,659 / 1,660 | 0 | – | 1.01 | 0.26 | 25 | L |
| healthy | ad9a83b | 3 | 134 | 282 | 287 | 1,659 / 1,661 | 0 | – | 1.00 | 0.23 | 3 | |
| healthy | fc81e98f | 1 | 135 | 282 | 284 | 1,659 / 1,662 | 0 | 0 | 1.01 | 0.24 | 3 | |
| healthy | fc81e98f | 2 | 154 | 311 | 324 | 1,658 / 1,663 | 0 | 0 | 1.01 | 0.27 | 16 | |
| healthy | fc81e98f | 3 | 143 | 294 | 310 | 1,658 / 1,661 | 0 | 0 | 1.01 | 0.26 | 9 | |
| pause | ad9a83b | 1 | 188 | 327 | 1,155 | 1,658 / 1,661 | 0 | – | 1.02 | 0.22 | 3 | |
| pause | ad9a83b | 2 | 233 | 469 | 1,374 | 1,658 / 1,661 | 0 | – | 1.03 | 0.22 | 31 | L |
| pause | ad9a83b | 3 | 214 | 430 | 1,234 | 1,658 / 1,661 | 0 | – | 1.02 | 0.20 | 3 | |
| pause | fc81e98f | 1 | 206 | 334 | 665 | 1,659 / 1,662 | 0 | 0 | 1.02 | 0.20 | 3 | |
| pause | fc81e98f | 2 | 222 | 390 | 737 | 1,658 / 1,662 | 0 | 0 | 1.02 | 0.23 | 17 | |
| pause | fc81e98f | 3 | 217 | 350 | 687 | 1,658 / 1,662 | 0 | 0 | 1.02 | 0.23 | 8 | |
| kill | ad9a83b | 1 | 171 | 300 | 418 | 1,658 / 1,661 | 0 | – | 1.01 | 0.22 | 3 | |
| kill | ad9a83b | 2 | 235 | 674 | 1,031 | 1,609 / 1,636 | 897 | – | 1.06 | 0.23 | 27 | L, R |
| kill | ad9a83b | 3 | 201 | 348 | 457 | 1,658 / 1,661 | 0 | – | 1.01 | 0.20 | 3 | |
| kill | fc81e98f | 1 | 208 | 329 | 361 | 1,659 / 1,662 | 0 | 0 | 1.02 | 0.20 | 3 | |
| kill | fc81e98f | 2 | 211 | 351 | 414 | 1,659 / 1,662 | 0 | 0 | 1.02 | 0.23 | 16 | |
| kill | fc81e98f | 3 | 206 | 323 | 369 | 1,659 / 1,662 | 0 | 0 | 1.02 | 0.23 | 9 | |

## Conclusions

- The target with starved validators is a p99 of 800 ms, with under 1% refused. fc81e98f meets it in all five valid runs, once by only 5 ms. The sixth run had 786 ms, but its generator lag makes it invalid.
- In `pause`, the worst 5 s fell from 1,155–1,374 ms to 665–737 ms.
- In `healthy`, `pause` and `kill`, the ranges of the p99 overlap, so these runs show no gain in it. In the undisturbed pair, `kill` was slower with fc81e98f: p50 208 against 171 ms, and p99 329 against 300 ms.
- Ten validators do not show the CPU time of 100. [The runs on 100 machines](hundred-machines.md) do.
