# One window for proofs per connection

**Problem.** Ten validators on one core got 400,000 `token` proofs in 5 s from the 2,000 sessions of one client. The sessions' windows put 110 s of
proofs on the connections. No validator could report that backlog, and it blocked responses and queries. The postponement ran out, and honest providers were slashed.

## Each change

| Change | Gain | Cost |
| --- | --- | --- |
| No scan of overdue batches for a report without a near deadline (161768f) | The scan had taken 60% of the client's CPU | Not measured |
| At most 8 open load queries per validator (7a66bf5) | At 50 a second they had saturated the validators, and late answers closed connections | Not measured |
| A [window for proofs](../docs/design/client.md#windows) that all sessions share (c9b11e1) | Exact verdicts, below | The backlog moved into the client, where the sessions did not see it either. Validators looked idle, so after a partition sessions queued up to 12,600 copies a second |
| The wait for that window counts as the validator's queue delay (2beb436) | At most 7,100 copies a second there, and [the proofs are answered 4 s sooner](partition-backlog.md#a-regression-and-three-fixes). 1.09 sends instead of 1.20 with limited links | A second lock of the queue per proof. No loss of goodput, below |

We did not build the first three separately, and the failing run was not repeated.

## Measurements

Release builds on a shared machine. Under the CPU limit the generator had two other cores, and lagged by up to 21 s at p99. Every run had exactly the expected slashes.
"After" is c09577f with 2beb436, 9a09fc6 and 67240b2.

| Workload | Code | Sends per submission | Slowest receipt, s | Postponed rounds |
| --- | --- | --- | --- | --- |
| One core, 400,000 proofs in 5 s | 542dae3 | 1.16, 1.15, 1.16, 1.19 | 63, 70, 58, 66 | 469, 594, 441, 547 |
| | After | 1.14 | 60 | 506 |
| One core, 320,000 proofs in 2 s | 542dae3 | 1.21, 1.23, 1.19, 1.23 | 54, 60, 50, 58 | 433, 451, 383, 423 |
| `proof-overload.toml` at 20 Mbit/s | 542dae3 | 1.20 | 56 | 386 |
| | After | 1.09 | 54 | 383 |

In the dev profile, the later code took 95 and 70 s for the first two workloads, also with exact slashes.

| Limit | Proofs a second under the overload | In one run just above the capacity |
| --- | --- | --- |
| One core | About 6,800 | About 6,900 of 8,500 offered |
| 20 Mbit/s | 500 before, 510 after | About 510 of 640 offered |

So a larger overload costs no further goodput. But 510 proofs are only 73% of the link's bytes, where an [earlier run](overload-measurements.md#results)
reported 83%, and protocol version 1 gave 17,500 receipts a second on one core.

## Memory under a CPU overload

An earlier run with 40,000 `compact` proofs, on 16 validators that share one core, grew from 94 to 139 MiB. We suspected a leak, and ran three times that backlog
at 542dae3. Each row is one run, with the largest resident memory of any validator in MiB.

| Allocator | First 5 s | Peak of the first 40 s | Second half of the overload | Slowest receipt, s |
| --- | --- | --- | --- | --- |
| Default | 75 | 162 | 155 to 160 | 87 |
| No huge pages | 47 | 140 | 135 to 143 | 87 |
| Also no purge delay | 51 | 128 | 89 to 102 | 155 |

Memory stops growing after 40 s, with more than half of the proofs still to come. Without the purge delay it falls again, so the allocator keeps what the first burst took.
That run lost over 40% of the goodput, so nothing was changed.
