# Evidence of an outage

**Problem.** The first [pause rule](pause-rule.md) took an outage from heartbeats alone, and an [independent test](review-pause.md) slashed honest providers twice where release 0.4.0 did not: in an outage that no heartbeat preceded,
and in one that spared providers with 55% of the slots. A third way was known from reasoning: a validator short of CPU time lets the sampled daemons in first, since they dial most often, and then keeps the last ones out without a pause.
Two patches to the thresholds had each caused a false pause.

**Cause.** Every one of these has a twin with the same heartbeats and the opposite right answer. An outage from genesis equals providers that never start. A spared 55% equals a crash of 45%. No threshold separates twins, so the rule needed a second input.

**Decision.** A validator requests a pause while a provider is cut off and somebody whom it does not control sees the same fault: the validator itself, the other validators as new clients of each other's APIs, or most other providers.
The stored peak weight, the thresholds of a half and a quarter, and the special case of no heartbeat are gone. The detector keeps the last heartbeat of each sampled provider.

## Options

None of the rejected ones was built. Each fails the scenario that is named.

| Option | Why not |
| --- | --- |
| Pause until the first heartbeat | It pauses every healthy start, and a network whose providers never start for the whole limit. It does nothing for a spared majority |
| Probes as the only evidence | A firewall that lets validators through and no provider pauses deadlines today, and would slash everybody |
| Probes without silent providers | Any firewall between validators pauses a healthy network |
| Probes for the lockout too | A probe has no account, so it waits in another queue than daemons do. With half of the handshakes refused, four tries in 40 rounds succeed in 94% of the windows (computed). The validator knows of its own refusals for free |
| Refusals only while a sampled provider is silent | The sampled ones are in first |
| Any refused handshake | Strangers could then pause deadlines without keeping a provider out |
| Decide by the majority of a small sample of validators | Byzantine validators with just under 1/3 need only one honest request, and a sample of 3 is mostly theirs with a probability of 26% |
| Probe all validators in each interval, as version 4 did | 100 handshakes a second at each validator, or 6% of an API thread with RSA (computed) |
| Others probe this validator, and it counts their heartbeats | It needs authenticated probes, so a new format, and n/3 of them per timeout |
| Stop a TLS probe at the certificate, as version 4 did | A proxy whose validator is unreachable would answer |
| Ignore probes that have never succeeded | That is the outage from genesis |
| Tell a killed daemon from a dropped one by its closed connection | A proxy closes connections in both cases |

A sample can only confirm the last result of probing all validators. That makes a failure exact and a success cheap: 3 probes per interval in any steady state, also with a third of the validators down.
A probe counts as failed only if the last one failed and none has succeeded for 40 rounds, so validators that start a second apart, or a starved thread, request nothing.

## Twins that remain

| Twins | Choice |
| --- | --- |
| A firewall between validators since genesis beside a provider that never runs; an outage since genesis that spares the others | Pause, as the lesser harm. It ends after `2 * period_rounds + max_pause_rounds`, and a restart does not repeat it. Providers that were heard through that firewall cause no pause by crashing later |
| A small daemon is killed beside cleanly stopped ones; it is cut off by a firewall that lets validators through | No pause. The previous rule paused both, which let 5% of the slots pause a healthy network |
| Validators restart beside cleanly stopped providers; those have started again behind such a firewall | No pause. The previous rule paused both, for 2.5 hours by default |

The last two slash a provider that the previous rule protected, but only behind a firewall with an exception for validators. A [review](review-outage-evidence.md) narrowed the first of them to providers with at most a quarter of the weight.

## Runs

These are single runs of the [independent test's](review-pause.md) scenarios on real processes, behind nftables.

| Scenario | Before | After |
| --- | --- | --- |
| An outage from genesis, with dropped packets; with resets | 18 of 18 slots slashed; not run | No slash; no slash |
| An outage that spares 55, 70 and 95% of the slots, but no validator | 7 of 11 daemons slashed at 55% | No slash |
| A rolling restart beside a stopped provider with 60% | 535 of 650 rounds paused | None |
| A provider with 5% is killed beside a stopped one | 285 of 400 rounds paused | None |

Outages with restarts, a rotation of the sample, a dead proxy, 39% packet loss or a firewall that spares only validators still slashed nobody. Healthy networks, also behind nginx with TLS, did not pause.

**The lockout was not reproduced as a slash.** We restarted four validators under 4,000 separate TLS clients, with 6% and 15% of their CPU time. The previous rule slashed nobody, because the sampled daemons stayed out
about as long as the others. With more clients or less margin, the generator itself ran out of CPU time on four cores. In one of those runs the new rule paused for as long as handshakes were refused, where the previous one
had let the period close. So that witness rests on its argument and on unit tests. It lets 64 accounts that fill the queues of over 1/3 of stake pause deadlines, but those keep honest providers out too.

## The outage that spares the probes and most providers

It moves no deadline, and the providers that it cuts off can be slashed. Its twin is the crash of a minority, which must be slashed on time, and no validator has an input that tells them apart.
The design accepted that for any fault below 70% of the slots, and release 0.4.0 needed 2/3 of the connected providers. So it became an assumption of the [guarantees](../docs/reference/guarantees.md#what-a-provider-must-do). That fixed nothing, and it is [a known issue again](bugs/deadlines/open-limits-of-the-pause.md).
`silence_beside_reachable_apis_is_an_outage_only_if_it_is_that_of_most_known_providers` pins the bound at 64 and 63 of 128.
