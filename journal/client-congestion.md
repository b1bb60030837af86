# A client that is short of CPU

## Problem

In a CPU-starved run with 100 validators, one load generator thread fell 62 s behind and never recovered. 4,500 honest proofs were
slashed, at 1.6 sends per submission. I had assumed that a token bucket for hedges was enough, but most of the extra work
was not a hedge. Each defence against a slow validator also fires when the client itself is slow:

| Work that grew with the backlog | Change (5b64243) |
| --- | --- |
| A session scanned all its pending obligations up to 100 times a second, and chose targets before it consulted the budget. | The budget is consulted first. The pause between scans is 10 µs per entry. |
| A challenge that arrived in a status before its stream event counted as censored. Its sends bypassed the budget, and the stream was reopened elsewhere with all open challenges. | Under congestion a late stream or status blames nobody, and a reopened stream starts at the certified challenge count. |
| Wide first sends near a deadline, and wide status queries, were free. | Under congestion all but one target draw on the budget. |
| When an audit expired, every concurrent challenge through that validator started one. | One audit per validator and interval. |
| The budget was a burst of 20,000 plus a fifth of the goodput. | 4,000 plus a twelfth, and half of the burst is reserved for deadlines. |

Congestion is detected from signals that a minority of stake does not control directly: the stake-weighted median receipt latency,
silence of more than 1/3 of stake, and the lag of the client's own timers. That was wrong for the median: see [slow-censor.md](slow-censor.md).

## Measurement

Sixteen validators, real signatures, 10,000 providers, 10,000 submissions a second for 10 s. The generator had one thread and was
stopped for a part of every 50 ms. Both builds ran side by side, once, on a machine with a load average of 80 to 96. The changes
were measured only together, and the later build also has other changes to validators and the generator.

| Generator CPU | Build | Sends per submission | Receipt p99 | Slashes beyond the cheaters' |
| --- | --- | --- | --- | --- |
| 0.31 core | 3bfcb74 | 1.59 | 23.4 s | 23,598 |
| 0.31 core | 5b64243 | 1.03 | 10.2 s | 0 |
| 0.23 core | 3bfcb74 | 1.84 | 33.9 s | 33,832 |
| 0.24 core | 5b64243 | 1.08 | 17.2 s | 2,915 |

## 400,000 sessions

With 400,000 sessions on 3 cores, only 62,000 of 1.6 million proofs were counted. The profile was almost all status polling, with Merkle
paths alone at 27%. An answer that is older than the poll interval on arrival is requested again, so polling took whatever CPU there was.
A congested client now spaces each session's queries by 20 µs times the number of sessions (060c14d). With that, and a
smaller load, 400,000 sessions were ready in 10 s, idled at 1.0 core and 1.0 GB, and got 75,000 receipts a second with simulated signatures,
at a p50 of 117 ms and 1.00 sends each. The run was stopped before its end. In two other attempts, with much less CPU available, the sessions
were not ready after 35 s and 70 s. The gain of the pacing alone was not measured.

That run also did not finish, because each missed proof cost a verdict request. Sessions now share verified verdict chunks (4deea0f).

## Not solved

- `submit_proofs` gives its caller no backpressure. With 20 million slots and 1,024 proofs per submission, a saturated generator had 7 million
  proofs unanswered while validators counted 25,000 a second. Its profile was mostly the starting of new proofs, so the likely cause is that
  this task starves the connections.
- A generator that was 1.6 to 5 s behind its own schedule missed challenges with a 2 s window. No policy can help there.
