# Figures of earlier releases

These stood in the manual until later runs replaced them. The [method](../docs/reference/performance.md#method) is the same.

## The stampede in protocol version 3

These runs were on other machines, and include crashes and Byzantine validators. No run had a wrong verdict or a postponed deadline. A range covers three runs, and any other figure is one run.
The first row is of commit ef60cc2, with two load generators per region. The others are of commit bd82b5a.
Commit 024f712 differs from both in its congestion control, client and API. It has run this workload only at [a tenth of the size](#ten-validators).

| Workload | Receipt p50 | Receipt p99 | p99 of the worst 5 s | Commit p99 | Sends per submission | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `possession` | 163 | **296** | 316 | 1,051 | 1.04 | 0.80 | 347 |
| `possession` | 159 to 160 | 291 to 294 | 307 to 310 | 899 to 1,034 | 1.06 | 0.79 to 0.81 | 365 to 393 |
| `possession-crash`: 32% of stake is killed for 20 s | 209 | 325 | 398 | 1,260 | 1.07 | 0.76 | 660 |
| `possession-byzantine`: 30% of stake censors, equivocates, withholds or votes wrongly | 166 | 332 | 443 | 1,553 | 1.12 | 0.78 | 450 |

Cores and memory are per validator. In the first row, the receipt p99 is 215 in Frankfurt, 184 in London, 167 in Washington,
210 in Dallas and 310 in Tokyo.
The Byzantine run refused 6 challenges, and its slowest receipt took 2.9 s. Its censors gave invalid certified receipts, which clients
detect at once. Against censors that give only plain receipts, 20 validators on one machine have a p99 of 368.

## Ten validators

`packet-loss.toml` has a tenth of the validators and of the load. These three runs are of commit 024f712, with the same regions and links.
Each machine has one vCPU without IFMA, and packets have 1,500 bytes. There is no loss.

| Receipt p50 | Receipt p99 | Commit p99 | Sends per submission | Cores | MiB |
| --- | --- | --- | --- | --- | --- |
| 161 to 164 | 316, 317 and 361 | 922 to 1,098 | 1.01 | 0.23 | 90 to 99 |

## The cost of release 0.4.0

`possession.toml` with a tenth of its validators, providers, slots, customers and challenges, on one machine with 32 cores and emulated round trips. The two commits ran alternately, three times each, without faults.

| Commit | Receipt p50 | Receipt p99 | Commit p99 | Final confirmation p99 | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 52d8e0b (0.3.0) | 134 to 135 | 283 to 286 | 777 to 954 | 283 to 286 | 0.22 to 0.25 | 123 to 125 |
| 216de4c | 133 to 138 | 283 to 288 | 776 to 978 | 4,159 to 4,219 | 0.20 to 0.37 | 129 to 134 |

A response is now [confirmed](../docs/reference/sdk.md#confirmation) only under certified terms, where 0.3.0 trusted one validator's. 216de4c runs version 4 with [keyed commitments](../docs/reference/formats.md#keyed-commitments),
and sends its peers 5% more bytes. Its median CPU time is 17% higher, which three runs do not establish: it has both the lowest and the highest figure.

## A partition on slow links

In `partition-backlog.toml`, no quorum is connected for 10 s at the peak rate, with `token` proofs. Each row is one run, with exactly the expected slashes.

| Validators | Commit | Time to clear the backlog | Refused challenges | Result |
| --- | --- | --- | --- | --- |
| 40 on one machine, with 40 Mbit/s each | 024f712 | 13 s | 84,000 | Passed |
| 100 machines, with one vCPU and 100 Mbit/s each | ef2c505 | 21 s | 124,000 | Failed, because one validator never caught up. 024f712 fixes the [probable cause](sweep-livelock.md) |

`partition-hundred-local.toml` repeats the second row on one machine, with a small load and unlimited links. It passed with 0.06 cores per validator, and the slowest caught up in 2.8 s.

## Higher loads

These shorten `possession-tenfold.toml`, which has 400,000 providers and one sample per proof, to a stampede of 30 or 40 s. They scale its slots and challenges to the rate.
Each is one run. The last is of commit ef60cc2, and the others are older. The second was not checked to its verdicts.

| Submissions/s | Receipt p99 |
| --- | --- |
| 81,500 | 362, with 1.3 cores and 939 MiB per validator and no wrong verdict. 12 challenges were refused |
| 117,000 | 1,600 to 2,300, by load generator |
| 167,000 | 3,095, with no wrong verdict, but the load is not carried. The generators offered 135,000 a second, 104,000 a second got a receipt, and 1.1 million challenges were refused ([profile](tenfold.md)) |

[Attestations](../docs/design/streams.md#attestations) and smaller snapshots are not in those commits. Five local validators carry 167,000 a second
with exact verdicts when their clocks are slowed to give them enough CPU time. None of their threads needs more than 0.7 core, apart from the API
([profile and roofline](submission-cost.md)). With 20 million slots, a validator has 1.6 GiB before any load.

## Release 0.4.0 beside a development build

These runs of ad9a83b shared their machines with those of 625ca75e, a build between 0.5.0 and 0.6.0. The first is one run on [100 machines](hundred-machines.md#seventh-answer), which does not count, because its generators lagged.

| Workload | Receipt p50 | Receipt p99 | p99 of the worst 5 s | Confirmation p99 | Challenge p99 | Cores | MiB | Generator lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `possession` | 197 | 465 | 528 | 4,309 | 2,238 | 0.88 | 471 | 48 |

On the [scale model](faults-on-the-scale-model.md#beside-release-040) the two alternated. 0.4.0 can run only shared clients.

| Scenario | Receipt p99 of each run, ms |
| --- | --- |
| `starved-pause` | 3,215, 2,085 and 2,114 |
| `starved-double` | 1,360, 1,491 and 1,436 |
| `kill` | 310 |
| `pause` | 425 |
| `partition` | 399 |
| `flapping-region` | 424 |
| `slow` | 774 |
| `byzantine` | 3,291 |

## Release 0.5.0

The release, d998935a, was never measured on 100 machines. Its manual had the figures of 8158ef57, an earlier build, which are the [fourth answer](hundred-machines.md#fourth-answer).

## Late proofs, packet loss and partitions

These left the manual because they were repeated neither on 0.5.0 nor on a later build. Each is one run on 100 machines.

| Change to `possession` | Build | Receipt p50 / p99, ms | Note |
| --- | --- | --- | --- |
| Proofs start as late as 20 rounds before the deadline (`deadline_margin_rounds = 20`) | Shortly before bd82b5a | 160 / 604 | No certified receipt is given in the last 48 rounds, so the p99 until a provider is safe is 1,347 |
| 0.5% packet loss, for a 25 s stampede | The same | 161 / 299 | Packets of 1,500 bytes suffer more: 415 with ten validators |
| `possession-partition`: 10 s without a quorum, later 32% cut off for 20 s | f55d9b1b | 328 / 10,846 | 17% of the challenges were refused, and the slowest validator caught up in 39 s |
