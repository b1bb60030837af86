# Balancing the validators' uploads

## Problem

An author uploads each byte 99 times. At three times the peak the mean is 84 of about 115 MB/s, so a validator with 1.38 times the mean has a full uplink. On 100 machines at twice the peak, uploads ranged from 3 to 103 MB/s.
Ten validators cannot show this, because their largest provider is smaller than one validator's share. With 100 it has five shares.

`policy/tests/balance.rs` therefore runs 40,000 real senders of Zipf size against 100 modeled queues in five regions, with a fixed 250 ms for the promises. A full uplink costs only its queue there,
which flatters the p99: on a real link it also delays blocks and promises.

## Each change

The cells are the busiest validator's multiple of the mean, and the receipt p99 in ms. At three times the peak, 1.38 is a full uplink. At ten times, with one sample, 1.53 is. The model is deterministic, with one seed.
Separate daemons had each pinged 24 validators, except in the last row.

| Change | 15 clients, 3x | 15 clients, 10x | Separate, 3x | Separate, 10x |
| --- | --- | --- | --- | --- |
| None | 1.38, 301 | 1.53, 302 | 1.38, 498 | 1.53, 485 |
| Only: pings ignore stake | The same | The same | 1.39, 385 | 1.53, 378 |
| Only: a queue sends evidence to the nearest validator without one, not to any | 1.38, 300 | 1.53, 302 | 1.39, 365 | 1.53, 312 |
| Only: responses are spread like proofs | 1.31, 299 | 1.40, 274 | 1.38, 500 | 1.53, 488 |
| Those three | 1.30, 300 | 1.41, 274 | 1.39, 316 | 1.53, 305 |
| And reports expire after 2 s, not 10 | 1.30, 299 | 1.41, 274 | 1.39, 318 | 1.53, 305 |
| Those three, and a draw per 2 KiB, not 8 | 1.25, 282 | 1.21, 259 | 1.39, 314 | 1.53, 304 |
| **Chosen:** that, with responses spread only from 24 KiB. The 50 largest daemons have pinged all, and the others 16 | 1.26, 282 | 1.37, 260 | 1.30, 291 | 1.51, 284 |

Pings in the order by stake had sent daemons to the large validators, whose uplinks are no larger. And a large daemon knew only five nearby validators, so evidence now brings its pings forward.

Spreading all responses balances best. But a validator that has not streamed a challenge may evaluate its commit later, and the response then waits. At the peak that would touch a third of
the responses, for no gain, and the model has no such delay. From 24 KiB it touches only the largest provider's excess (computed).

What remains at three times the peak is the region of the largest provider, which has about 1.2 times its share.

## What the model missed

On 100 machines at the peak, three of a region's 20 validators uploaded 70 MB/s each, from the first second and at a steady rate. The same ones led in a second run, and they had little steal time. So the
cause was not a provider. I infer that it was the pings: each client took three, while it started 2,700 sessions and the validators started too, and kept the lowest for good. A client that sends much now pings
the validators that are not nearby again. That was not confirmed on those machines when this was written.

| Option | Why not |
| --- | --- |
| Validators report each author's rate, and clients move before a queue forms | It trades a certain round trip to another region for a possible queue, and needs the capacity of the links. Not built |
| Clients in proportion to stake | The largest of 100 validators would need 9.5 shares |
| Use the answers of the [walk](bugs/sdk/challenge-hidden-by-chance.md) as pings | Its order is by stake |

The new draws changed which batch a session sends while all validators refuse, and a test counted 63 sends against its limit of 60. Queued batches take turns, so their own backoffs had never bounded that rate. A least backoff of 6 rounds now does.
