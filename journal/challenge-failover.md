# Challenges sent to equivocators

A random workload had a challenge p99 of 12.6 s with 5 of 16 validators equivocating. Its file was not kept.
Consensus is not the cause: rounds and certificates keep their pace. Honest validators stop citing an
equivocator, so it holds each request until `submit_timeout_ms`, 8 s, while it reports `ready`.

Five first attempts to reproduce it gave 1.2 to 3.9 s. In those, providers shared the customers' client, and
their missing receipts marked the equivocators as failing. Requests that wait for a commit were not measured at
all. Without receipt traffic, 65% of the challenges needed a hedge, the budget covers a twelfth plus 83 a second,
and the rest waited for one timeout after another.

| Change | `equivocation.toml`: p50, p99, sends each | The same with a fault of 145 s: p99 |
| --- | --- | --- |
| b134e3c | 1,462 ms, 16,523 ms, 1.93 | |
| Later SDK and consensus, without the two changes below | 468 ms, 14,156 ms, 1.75 | |
| Avoid validators whose commits are outliers | 381 ms, 1,522 ms, 1.17 | 1,489 ms |
| Also require a trial submission before using one again | 379 ms, 1,521 ms, 1.16 | 545 ms |

Each figure is one run, two at a time on three cores, with the dev profile except for b134e3c. With four regions
200 ms apart, the p99 fell from 19,399 to 1,678 ms. What remains is the first second of the fault, before
anything can be detected: a challenge that meets two equivocators in a row takes 3.4 s.

The trial gains nothing in 25 s, because older unanswered requests mark the validator again within 100 ms. Once the
probe delay exceeds the 8 s timeout, each passed status probe costs another second of traffic.

Exempting customers from the hedge budget was not tried. Every challenge would still wait for its hedge, and an
overload would be multiplied. Making an excluded validator report `not_ready` would improve this workload only
because the test adversary runs the honest code.

A Byzantine validator can answer trials and hold everything else. It then delays about a second of its clients'
challenges by one hedge for each probe delay, which doubles up to 10 s.
