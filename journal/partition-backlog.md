# The backlog after a partition

**Problem.** `partition-backlog.toml` passed at 40 Mbit/s, but its backlog took 14.6 s to clear, against a target of 10.

It needs about 16 cores, so these runs use a quarter of it on 6: ten validators at 10 Mbit/s, 50,500 slots, 1,250 challenges a second and 2,500 providers,
in the dev profile. It took 15.4 s. Each validator has as many challenges to stream as in the original on a quarter of the link, so this copy overstates that traffic.

## Roofline

The uplink is the limit. Challenges are shed meanwhile, so only proofs count. These figures are computed, and the original's blocks and acknowledgements are estimates.

| | Original | Quarter |
| --- | --- | --- |
| Uplink without packet headers, MB/s | 4.8 | 1.2 |
| Blocks, acknowledgements and routine statuses, MB/s | 1.1 | 0.28 |
| Bytes per proof and validator: fragment, and share of a receipt | 107 + 48 | 99 + 60 |
| Capacity, and arrivals, in proofs a second | 24,000; 6,700 | 5,750; 1,680 |
| Backlog | 67,000 | 17,000 |
| Time to clear it, with 0.5 s to resume | 4.4 s | 4.7 s |

## Where the uplink went

Temporary counters gave the bytes of each route, the repeated submissions in fragments, and the sends by call site.

| Cause | How it showed | Change | Recovery, s |
| --- | --- | --- | --- |
| | | Before | 15.4; 14.2 |
| Each change of subscribers reopened all of a client's challenge streams, and a stream starts with every open challenge | Up to 1.8 MB/s of events while almost no challenge was filed | New subscribers get a stream of their own, which is merged only with streams of a similar size (59cdf8d) | 12.9 |
| Isolated validators keep evidence, so each proof that was sent in the partition was queued at several of them. The ledger shows a copy seconds after it was sent | For three seconds, up to 92% of the fragments' bytes were copies | A saturated validator [holds back](../docs/design/mempool.md#copies-and-padding) what another author has sent (71eb0f3). The worst second fell to about 70% | 10.9; 13.7; 13.2; 12.2; 12.6 |

The last four runs also have the limit on status requests of the next section. Runs of one binary differ by 2 s, so the second change's gain in
recovery is not established, only that in bytes. Commits resumed 0.1 to 0.7 s after the partition.

**The target is missed.** All uplinks stay full for 9 s. Three quarters of the backlog is not at validators but at the sessions, which send it
when the partition ends. Mempools give equal shares to providers, so the largest ones get only what new proofs leave, and they are the last 2,000 answers. What takes the rest:

- For the first 3 s, about half of the fragments' bytes are still copies. All authors send their first windows before any has received another's.
- Answers queue on the full uplinks, while most mempools are empty. Sessions take that for a fault and send 2,000 to 4,500 copies a second, more than their first sends.

| Attempt, not merged | Recovery, s |
| --- | --- |
| While the ledger is saturated, idle validators also hold back evidence that arrives after another author's copy | 12.5. Fragments had fewer copies, but sessions sent twice as many, for lack of an answer |
| Sessions send no copy to replace an idle validator while certified checkpoints show saturation | 10.2, and 12.0 with the row above. In eight shorter runs that overlapped, a stricter form was no better than none |

Neither stood out from the noise. The next step is a signal for a full uplink in `queue_delay`, which today covers only the mempool.

## A collapse that slashed honest providers

With 10,000 providers instead of 2,500, routine statuses take a third of each uplink. That run had 14,992 slashes, of which 73 were expected, with
a generator that lagged by 12 ms. No deadline moved, because every mempool was empty.

The partition made all statuses overdue, so each session asked more than 1/3 of stake. The client sent a request for up to 1,024 statuses every 156 ms to each validator,
however many were open. The answers queued for longer than the timeout of 10 s, so the links stayed full and delivered almost none: 12 MB/s left the validators,
and in most seconds the client completed no status request. Without statuses the sessions kept asking, even after the load had ended.

We first blamed the repeats in the challenge streams. With only those fixed, the run had 15,814 slashes.

A client now has at most two status requests open per validator, and queues each session once (d5e0ca6). A full link then delays statuses, and every answer that it carries is used.

| Links, Mbit/s | Slashes beyond the expected | Recovery, s |
| --- | --- | --- |
| 10 | 0; 0 | 17.2; 15.5 |
| 7 | 0 | 42.0 |

This limits one client with many sessions, which is what `bench` runs. Thousands of separate clients each have small requests, and no shared limit. That case is not measured.

## A regression and three fixes

At 542dae3 the quarter took over 20 s. We first blamed the [shared window](connection-window.md) alone. A trace of every send and answer showed that the last
answers were challenges.

| Cause | Change |
| --- | --- |
| Proofs waited up to 10 s in the client while validators reported empty queues, so each timeout added three copies | That wait counts as queue delay (2beb436) |
| One validator answered `limit_exceeded`, and those that were shedding answered `overloaded` instead. The call asked for support of the rejection until the saturation ended | A shed call gives up unless a validator has filed its challenge (9a09fc6) |
| If the limit ended first, the client avoided the honest validator that had reported it: 120 times in 20 s | That answer is no contradiction (9a09fc6) |
| A shed submission's filed challenges were `overloaded` too, so their identifiers could not be confirmed. Two such calls outlasted all other challenges | They keep their result (67240b2) |

| Code | Last old proof, s | Last old challenge, s | Recovery, s | Sends per submission |
| --- | --- | --- | --- | --- |
| 542dae3 | At most 15 | 21 | 20.5; 24.0; 21.2 | 2.2 |
| With the first three | At most 11 | 13.6 | 13.6 | 1.9 |
| With all four, dev profile | Not traced | Not traced | 11.5; 10.9 | 1.9; 2.0 |
| With all four, release | Not traced | Not traced | 9.4 | 1.9 |

Each run had 3 to 5 cores and exactly the expected slashes. **One run of three met the target of 10 s.**

The trace also showed a fault that remains. A copy of a challenge can be answered before the original, by a validator that sees the same commit sooner. The client then avoids the
original's honest validator until the next probe. That hit the two validators in Tokyo about twice a second, even before the partition.
