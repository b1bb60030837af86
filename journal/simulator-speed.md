# The cost of a schedule

**Problem.** A release needs 100,000 fresh schedules. At the 1.2 CPU seconds that one took on an earlier machine, that is 34 core-hours. The goal was half of that, with the same traces. **It was missed: the gain is about 1.4 times.**

## The profile

It is flat. In 120 schedules at d998935a, allocation took about 22%, BLAKE3 9% and curve arithmetic 3%, and no other function more than 2%. The checkers of commits and records took 5%, and the event queue 2%.
Two of those schedules took a fifth of the time. The guess that a checker rescans its history was wrong.

## Changes

The figures are CPU seconds for the 40 schedules from seed 410000041, in three alternating runs. The machine was a Zen 5 with a load of 300 on 32 cores, so the figures are noisy.

| Build | Run 1 to 3, sorted | Gain of the medians |
| --- | --- | --- |
| 16 codegen units and frame pointers | 23.7, 25.9, 29.8 | |
| The same with mimalloc and one counter, instead of `allocation-counter` | 21.0, 24.8, 25.9 | 1.04; 1.13 in the best and 1.15 in the worst runs |
| The release profile | 21.3, 25.5, 26.5 | |
| The same with mimalloc, `target-cpu=native` and profile-guided optimization (PGO) | 15.7, 18.0, 19.3 | 1.41 |
| That with `MIMALLOC_PURGE_DELAY=-1` | 16.9, 18.4, 19.5 | None |

All builds gave the same counters, and the new allocator the same traces for three seeds. The largest heap varies by 0.1% between runs of one binary, probably with the random keys of hash maps.
PGO and `target-cpu` were not measured apart, and fat LTO was not tried. What remains is the validators' own code, which a node runs too.

Without PGO, a schedule took about 0.65 s on that machine, and one with committee changes about 1.5 s.

## Building with PGO

`llvm-profdata` must have the major version of LLVM that `rustc -vV` prints. Both builds keep the overflow checks, and each takes about 15 CPU minutes. An older profile still works, except for the functions that have changed.

```sh
build() { RUSTFLAGS="-Ctarget-cpu=native $1" cargo build --release -p proofledger-sim --target x86_64-unknown-linux-gnu; }
simulator=target/x86_64-unknown-linux-gnu/release/proofledger-sim
build "-Cprofile-generate=$PWD/target/profiles"
$simulator run --start 420000001 --count 60
$simulator run --start 1420000001 --count 16
llvm-profdata merge -o target/simulator.profdata target/profiles
build "-Cprofile-use=$PWD/target/simulator.profdata"
```
