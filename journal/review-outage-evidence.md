# An independent test of the outage rule, shedding and copies

A model that wrote none of the code looked for runs that slash an honest provider or let a cheater escape, after the changes to the [outage rule](outage-evidence.md), [shedding](challenge-budget.md) and the SDK's [copies](client-copies.md).
The condition was that no scenario which passes in release 0.4.0 may begin to slash. All figures are single runs of real processes behind nftables or nginx, on four cores of a busy machine.

## Two regressions, both fixed

We found both by reading the conditions under which release 0.4.0 reports a saturated API, and asking of each whether the new rule implies it. Their unit tests failed before the fixes.

| Scenario | Release 0.4.0 | Before | After |
| --- | --- | --- | --- |
| A firewall has always blocked the probes. All daemons stop cleanly, the validators restart without a reachable API for 35 s, and the daemons start | No miss | 11 of 22 challenges missed | No miss |
| Three daemons with 45% of the slots lose 72% of their packets, and the validators none. The other 55% have stopped cleanly | No miss | 29 of 267 | No miss |
| The same with 85%, and a tenth of the challenges | No miss | 5 of 24 | No miss |
| The same with 80% | 6 of 258 | 42 of 257 | No miss |

**The maintenance.** A provider that had been heard through such a firewall counted as unaffected for ever, also after it had stopped and the validator had restarted. Failed probes now count from a start until the first heartbeat, as in release 0.4.0.
So such a network pauses again if its validators restart while no sampled daemon runs, for at most `2 * period_rounds + max_pause_rounds`. Counting every stopped provider as cut off was rejected, because each clean stop would then pause it.

**The stopped majority.** Stopped providers counted as witnesses that the APIs work. Now most of the running weight suffices, if it is over a quarter of the known weight. Without that floor, a provider with 5% pauses a healthy network by being killed.
Release 0.4.0 needed a third of all slots. The sample of such a third is at most a quarter with a probability of about 3% (computed), so that much of the regression remains at the boundary.
The cost is that a provider with over a quarter can pause deadlines by falling silent, if enough others have stopped.

**A wrong guess.** We first dropped all packets of the daemons, and release 0.4.0 slashed them too, with 20, 40 or 100% of the slots. It measured only answers that were under way, so only partial loss showed the regression.

## What held

| Attack | Result |
| --- | --- |
| An outage for the first 45 s after `migrate`, with a grace of 100 rounds and open challenges | No honest slash. A provider that did not return was slashed |
| 1,300 challenges a second to a daemon with 40,000 slots for 100 s | No slash. All 65 challenges of another customer to a cheater were filed and missed |
| The same while all validators stop for 15 of every 25 s, so that commit times outrun the rounds | No slash of the daemon. No challenge to the cheater was refused for a limit |
| One provider stalls TLS handshakes with fresh credentials, from 1 address and from 2,000 | No refusal of a provider, and no pause |
| 3,000 stalled anonymous handshakes a second at each validator, from one address | No pause |
| 4 of 13 validators hold submissions, are silent, or fall silent at the first submission. They are the first choices of daemons that start 40 rounds before the deadline | No miss, as in release 0.4.0 |
| The same censors or silent validators, and 80 challenges that are due 60 rounds after the daemons start | No miss. At 40 and 25 rounds, which the guarantees exclude, the five cases missed 0, 4, 6, 0 and 8, against 0, 20, 1, 5 and 9 in release 0.4.0 |
| The earlier inputs against the SDK and for overload | 14 of 15 pass, all but the bursts below. On full uplinks nobody is slashed, but only because deadlines stay paused: no challenge closed |
| A disk that slows during the wait, censors with cached answers, restarts of daemons, and unsampled daemons after an outage | No slash |

The limit on openings held by reading too. Its count is never below the unanswered openings, so no clock raises a backlog. A wrong commit time at most doubles the answered ones, and the scaling applies only above the limit of version 4.

## What remains

- **Bursts keep deadlines paused.** A provider saturates the validators every 8 s, and each burst starts a hold of 9.6 s. That paused 634 of 668 rounds, against 149 of 666 in release 0.4.0, which refused its response after three windows. This one accepts it. Both refused about 80% of another customer's challenges. It is a known issue with an expected failure.
  A hold in proportion to the request would end that. But a short request also follows an outage that took 50 rounds to detect, and a backlog that waits at its clients, so it could slash honest providers. We did not build it.
- **A flood from 2,000 addresses fails the probes.** With 2,000 handshakes a second at each validator and one sampled provider that never ran, 413 rounds were paused although the running daemon was served. Forged credentials counted as no provider's refusal.
  The cheater was slashed after the flood. The guarantees state this cost.
- **A daemon that is killed for good before its offset** misses that period, which it had proved in release 0.4.0. That is the stated cost of [spreading proofs](proof-spreading.md).

## Second reading of changed tests

| Change | Verdict |
| --- | --- |
| `bench` ends `receipt_latency_ms` at a Byzantine author's covering receipt | Looser than that figure's definition, because only a later confirmation tells the client that the receipt covered. The definition is restored, and the new figure is `covering_receipt_latency_ms` |
| `receipted_per_second` counts a confirmation that follows such a receipt | Kept. It counts at the confirmation, as the latency does |
| `customer_that_fills_the_limit_on_openings_displaces_no_other` allows rejections of the others | Looser by up to an eighth, and stricter in requiring 140 filed challenges. Kept, because the earlier test did not count refusals at admission |
| The walk's limits on cost: 50 dials instead of 30, 8 instead of 4, 5 samples instead of 3, and two samples at the start | Looser, as the new rule requires. Its tests of safety are stricter, and two expected failures pass |
| The tests of copies | They follow the new rule, mostly with exact counts. The case of a backlog in the host for the own validator alone is gone |
| The rolling upgrade's third restart, the sender's timeout, and the allowance | As strict. Each moved with its rule or removed a race |

## Not tried

Byzantine validators that falsify commit times on real processes, 64 or more accounts that fill the handshake queues, the lockout with 20,000 clients, a flood against a provider with a slow disk, and more than 13 validators.
