# Figures of protocol version 1, with `token` proofs

These were the published figures before [payload streams](payload-streams.md). They have unlimited links, clients beside their validators, and
receipts that need trust in one validator, so they cannot be compared with the [current ones](../docs/reference/performance.md).

Figures come from [`proofledger bench`](../docs/reference/benchmarking.md) with `token` proofs, real signatures unless stated, one
proof per signature, synced writes, TLS between validators and the SDK's confirming sessions. The load is open loop.
No run on this page had a wrong verdict. A range covers three runs; any other figure is one run. Latencies are in ms.
The figures are of commit a7f8470, except for the Byzantine, 2-million-slot and 40,000-connection rows (3b315f6),
`tenfold` and the soak (699f043), the hour (042f736) and Zen 3 (d83eeed, 7474320). The 10-validator loads span the
last commits before a7f8470.

| Hardware | Description |
| --- | --- |
| One machine | 32 vCPUs of an AMD EPYC (Zen 5, AVX-512 IFMA), 128 GiB and one virtual disk, shared by all validators and the load generator |
| Separate machines | A 4-vCPU AMD EPYC virtual machine per validator, and 4 load generators (12 for `tenfold`). Their network adds about 2 ms to each round trip, and their speed varies. |

```sh
cargo build --release --workspace
target/release/proofledger bench workloads/stampede.toml --report report.json
```

That workload has 100 validators with Zipf stake in five emulated regions, 40,000 providers, and 16,700 submissions a
second for 60 s. Clients have no emulated delay to validators. The farthest region is 233 ms from its quorum, so no
receipt p99 can be below 243 ms.

## The stampede

| | One machine | Separate machines |
| --- | --- | --- |
| Receipt p50 | 215 to 217 | 213 to 214 |
| **Receipt p99** | **295 to 300** | **283 to 286** |
| Receipt p99 of the worst 5 s | 307 to 349 | 284 to 295 |
| Commit p99 | 562 to 606 | 496 to 502 |
| Confirmation p99 | 1,867 to 1,913 | 1,715 to 1,730 |
| Challenge p99 | 536 to 572 | 486 to 490 |
| Unanswered | 0 | 0 |
| Largest certificate lag, rounds | 5 to 6 | 4 |
| Cores per validator | 0.26 to 0.27 | 0.36 to 0.37 |
| Peak memory per validator, MiB | 145 to 147 | 155 to 158 |
| Sent per validator, MB/s | 2.6 | 2.4 |

On the same machine and delays, Bluestreak (iotaledger/starfish at 1e42e8d) commits 128-byte transactions with a p50
of 514 to 552 and a p99 of **858 to 929**. It has no receipts, client signatures, TLS, evaluation or synced writes.

## Faults and scale, on separate machines

| Change to the stampede | Receipt p50 / p99 | Worst 5 s | Confirmation p99 | Certificate lag | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| The next leaders, 32% of stake, are killed for 20 s | 227 / 337 | 737 | 3,103 | 6 | 0.36 | 222 |
| 30% of stake censors, equivocates, withholds or votes wrongly | 242 / 2,055 | 2,301 | 2,423 | 6 | 0.38 | 211 |
| 2 million slots for five minutes, 60,000 of them dark | 215 / 288 | 294 | 1,721 | 4 | 0.37 | 267 |
| `tenfold`: 20 million slots, 600,000 dark, 400,000 providers, 167,000/s for five minutes | 243 / 431 | 704 | 2,076 | 8 | 1.40 | 1,956 |
| 17 s, while 40,000 more connections each poll a status every 4 s | 215 / 291 | 293 | 1,713 | 4 | 0.40 | 151 |

Under censorship, the p99 is the time that a censor's clients need to notice and get an honest receipt. In `tenfold`,
dark providers reduce the load to 163,000/s, and 3,438 of 23 million challenges were refused.

## Latency against load, on one machine

![Latency against load](latency-against-load.svg)

These runs, and those below, shorten the stampede to 17 s (`stampede_rounds = 340`, `period_rounds = 400`,
`deadline_margin_rounds = 20`, `response_window_rounds = 200`) and scale `slots` and `challenges_per_second` to the
rate. The plot's point at 16,700/s is the median of the full runs.

| Load | Receipt p50 / p99 | Commit p99 | Challenges refused | Cores per validator |
| --- | --- | --- | --- | --- |
| 8,000/s | 214 / 293 | 529 | 0 | 0.23 |
| 21,000/s | 220 / 605 | 1,178 | 3,735 | 0.28 |
| 25,000/s | 234 / 854 | 1,659 | 9,868 | 0.28 |
| 16,700/s, `simulated` signatures | 214 / 281 | 489 | 0 | 0.19 |
| 16,700/s, no emulated delay | 100 / 315 | 878 | 0 | 0.28 |
| 16,700/s, the production round interval of 100 ms | 234 / 297 | 699 | 0 | 0.26 |

The machine is saturated at 0.28 core per validator. Without emulated delay, Bluestreak commits 14,800/s with a p50 of
423 and a p99 of 745.

**These figures need AVX-512 IFMA.** On 32 vCPUs of Zen 3, which lacks it, 100 validators hold a receipt p99 under 1 s
only at 4,000/s (639 to 809), and do not carry 16,700/s. With `simulated` signatures that machine gives 283 at
16,700/s and 297 at 33,000/s.

## Cost per validator, at 16,700/s on one machine

| Validators | Cores | MiB | Sent, MB/s | Written, MB/s | Receipt p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.28 | 191 | 1.3 | 1.8 | 149 / 228 |
| 10 | 0.27 | 151 | 1.8 | 2.1 | 166 / 309 |
| 50 | 0.28 | 119 | 2.2 | 2.2 | 175 / 277 |
| 100 | 0.26 | 147 | 2.6 | 2.6 | 215 / 298 |

Every validator checks every client signature, whatever the size of the committee.

## Highest load of 10 validators, on one machine

No emulated delay, 8 s of load, and up to 6 cores taken by other work.

| Workload | Load | Receipt p99 |
| --- | --- | --- |
| `workloads/throughput.toml` | 300,000/s | 263 to 523 in five runs; 1,648 and 3,897 in the two with the most other work |
| `workloads/throughput-simulated.toml` | 800,000/s | 179 to 202 |
| The same with `slots = 8000000` | 1,000,000/s | under 1,000 in two of seven runs |

## Long runs

| Run | Result |
| --- | --- |
| `workloads/soak.toml`: 30 minutes, 7 validators on 8 vCPUs | Receipt p99 115. Memory is 113 to 123 MiB after the first 8 minutes, and the data directory stays under 300 MiB. |
| `workloads/overload.toml` with `periods = 10` | Receipt p99 1,665, while 7.5 million challenges are refused. Memory is 187 to 228 MiB after the first minute. |
| Production defaults for an hour: 5 validators, 2 million slots, 5,000 challenges/s | A validator that missed the hour is ready 2 s after its start, at 336 MiB. |

Catch-up and disk figures are in [storage.md](../docs/design/storage.md), and query latencies in [api.md](../docs/reference/api.md#latency).
