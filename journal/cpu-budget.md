# Fitting 100 validators on 32 cores

**Problem.** The baseline ran the stampede with the right verdicts, but at a receipt p99 of 5.9 s on a busy machine.
The model said 600 ms. Per-thread scheduler statistics showed no idle time, and 130 threads waiting for a core.

**Roofline.** Every validator checks every client signature: 1.67 million checks a second at 4.8 µs are 8 cores.
Every block goes to 99 peers: 139,000 messages a second at about 25 µs in the kernel and TLS are 3.5 cores, and their
signatures 1.5 more. With 2 cores for the load generator, the floor is 15 cores.

**Where the cores go** at 13.9 rounds a second (72f30a9's settings, 4 s of the stampede):

| Threads | Cores | Largest parts, from `perf` on an earlier run |
| --- | --- | --- |
| `evaluator` | 11.1 | Ed25519 62%, ledger 11%, copies 5%, BLAKE3 3%, BLS 3% |
| `sequencer` | 10.9 | kernel 32%, block signatures 18%, BLAKE3 10%, consensus 10%, allocation 7%, TLS 6% |
| API | 2.6 | kernel 21%, HTTP 19%, Ed25519 19% |
| generator | 2.0 | |
| `log` | 1.0 | |

A hundred processes share one 32 MB cache, so every wake-up starts cold. An HTTP request cost about 200 µs here,
against 20 µs in a saturated loop.

## Steps

Single runs of a 17 s stampede at the full rate. Other work took 1 to 8 cores of the machine, as listed, so
latencies compare only roughly. CPU figures are more reliable. The quiet measurements are in
[performance.md](../docs/reference/performance.md).

| Change | Other work | Receipt p99 | Its own effect |
| --- | --- | --- | --- |
| Baseline | 7 cores | 2,247 ms | |
| Secured receipts, compact parents, reputation | 6 | collapse | Rounds got faster, which took the generator's CPU ([client-congestion.md](client-congestion.md)) |
| Batched block signatures, fewer status requests, one SDK client, evaluation at nice 5, inputs every 2 ms | 5 | 1,140 ms | API threads 5.5 to 2.8 cores, generator 3.5 to 2.0 |
| Freed memory is kept; inputs every 4 ms | 5 | 487 ms | Page faults 1.9 to 0.8 cores; sequencer 79 to 71 µs per block |
| Input interval follows the evaluation delay (f881490) | 8 | 424 ms | |
| Direct acknowledgements forced on | 8 | 386 ms | 1.3 cores more |
| The same at nice 2 | 5 | 887 ms | The generator lagged by 636 ms |
| The same at nice 10 (72f30a9) | 1 | 302 ms | |

The order of running mattered more than the amount. A receipt does not wait for evaluation, which is 40% of the
work, so evaluation gets a lower priority and fills the gaps.

- `SCHED_IDLE` for evaluation was rejected without a run: any busy process on the host would stop the ledger.
- A fixed input interval would cost validators with their own cores about 2 ms per hop for nothing. It is a
  sixteenth of the mean evaluation delay instead: under 1 ms with own cores, and 3 to 4 ms on the shared machine.
- Having only a third of the validators check each client signature would save 5 cores, but one bad signature
  would then need a second agreement. It was not built.

## Still there

- In the first 2 s of load, each process touches about 60 MB for the first time, which takes 5 cores on a virtual
  machine. The first 5 s window is usually the worst.
- Commits stalled for 0.3 to 0.4 s right after rounds 20, 40 and 240. The first suspect was CPU. A log line per
  commit showed that those were reputation updates, which reshuffled the leaders of rounds that had already been
  voted on. Demoted validators are now drawn and passed over, so the others keep their order. A stall remains when
  the pending leader itself changes status: twice in the next run of 640 rounds.
- With their own cores, validators use 0.38 core against a target of 0.3: sequencer 0.21, evaluator 0.13, the rest
  0.04 to 0.1. The same work takes 0.26 core on the shared machine, where inputs are collected for longer and
  sockets are on loopback. Client signatures and 2,800 socket operations a second are most of it.
