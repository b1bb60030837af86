# Spreading proofs over a period

## Problem

All daemons proved within 15 s of a period's opening. At 1/25 of the target scale, that saturated the network for about 60 s in every period, and over half of all
challenges were refused meanwhile. Waiting has a risk of its own: it must not cost a proof that proving at once would have saved.

## Decision

A session starts all its proofs at one offset, and only if the previous period has shown how long they take. The reserve before the deadline is the greatest of half a period,
30 s and four times that duration. So one formula covers the slow disk, the slow uplink and the short test period.

| Case in which waiting could cost a proof | Answer |
| --- | --- |
| The files take long, or their duration is unknown | No wait without a complete measurement; otherwise a reserve of four times the duration |
| The provider owes more slots | The duration is scaled by the count |
| A disk begins to fail | Any failure of the evidence source ends the wait, and prevents the next |
| The operator stops the daemon for an hour | SIGTERM sends the deferred proofs first |
| No status arrives | The start follows the session's upper bound on the round, which advances without statuses |
| The machine fails without warning before its offset, for the rest of the period | Not covered, and no rule can. It needs an outage of at least half a period. `--prove-at-once` remains |

## Options

| Option | Why not |
| --- | --- |
| Pace one provider's proofs over the half | It would sign and send 25 small requests instead of two, and could never measure how fast it can be |
| A random offset per period | The identifier times the golden ratio is even for any number of providers, and needs no generator in the policy |
| Start at once when the network looks unhealthy | A halt of a few seconds would bring back the stampede, just when the network resumes |
| Start at once if the previous period took long | A stampede makes every period long, so it would sustain itself. A reserve that grows with the duration converges |
| Measure by the certified status | It lags by up to an eighth of a period, which times four leaves no window in short periods |
| Store the duration across restarts | A restart often comes with new disks or files. The cost is that a fleet which restarts together proves at once for a period or two |

A large provider's proofs all start at one moment. That is no stampede, because the session's windows follow the validators' queues.

## Measured

1,600 separate clients with 50 `compact` slots each, 4 validators with 40 Mbit/s each, 200 challenges a second, and a period of only 200 s, on 3 cores of a busy machine.
The second period's proofs arrived evenly at 800 a second for 100 s. 103 of 24,999 challenges were refused, and nobody was slashed. Deadlines paused for 226 rounds, probably because a period
that short still fills about three quarters of the links; the default period is 18 times as long. Each validator had 550 open files while idle, where one connection per client would be 1,600.

## Replaced

Release 0.6.0 [builds the proofs at the opening](bugs/deadlines/proofs-deferred-for-half-a-period.md), and spreads only their sending.
