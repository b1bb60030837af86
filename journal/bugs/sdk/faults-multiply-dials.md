# A daemon's dials and connections grew with the committee in every fault

**Found by** a model that wrote none of the product, with kernel counters of separate daemons.

**How it showed.** With 100 validators, an idle daemon held 45 connections in a halt, and made 270 dials in the first 20 s of a cold start. After an outage it made one handshake per validator, and with pending evidence it redialed each every 1.7 s without end.

**Cause.** Walks, sweeps, pings, probes, polls and queries were each bounded alone, mostly per validator. None of them knew that a hundred failures were one fault.

**Fix.** One budget at the dial, through which all of them pass. Once the dials of more than 1/3 of stake have failed, which faulty validators alone cannot cause, redials share one token in 1.6 s. The walks keep their pace and use the tokens up.
The first redial that succeeds ends all those failures without probes. Three smaller causes:

- A status check swept the committee again after each synchronization of a halt. It now stays narrow while the walk for certificates runs, which finds any newer status.
- That walk slows to the pace of an outage once an honest validator has had nothing newer, or nobody answers.
- Queries and ended streams kept a connection for 20 s instead of 2.

| Rejected on paper | Why |
| --- | --- |
| A token for whoever asks first | The fallback polls in index order, so faulty validator 0 would take every token. Foreground tokens are drawn by stake |
| A backoff per validator that grows with the failures | All validators fail together, so their backoffs leave gaps of 20 s without any dial |
| Keep the failures after the fault, and stop probing | All daemons would crowd on the few validators that their walks had found |

**Why one dial a second is not reached.** Faulty validators must not hide a challenge for 500 rounds, so a client asks more than 1/3 of stake in every 30 s. Of 100 equal validators that is 34, or 1.13 a second, and jitter adds a seventh.
Each needs a dial, unless the client holds a connection to all. A halt adds its narrow status checks and its streams, and pending evidence adds the last validator, at 0.6 a second.

**Tests.** Those of `dial_budget`, `long_halt_costs_the_walk_and_a_few_status_queries` and `first_connection_after_an_outage_ends_all_failures_without_probes`. The tests of hidden checkpoints pass unchanged.

| The finder's scripts, per daemon | Before | After |
| --- | --- | --- |
| Cold start, 25 validators: dials in 20 s | 164 with 30 validators | 42 |
| Cold start, 100 validators: dials in 20 s; then a second | 270; 3.3 | 150; 1.3 |
| Halt, 30 validators: connections | 15.4 | 3.9 |
| Outage with pending evidence, 25 validators: dials a second | 13 | 1.4, but that part is undone |
| After an outage, 50 validators: handshakes in 60 s | 59 | 11 |

**Cost.** After a common fault, the first dial of a working validator can come up to about 5 s late instead of 1.6 s, unless it is the one that the client has used last. A sole reachable validator that was down during the first sweep is found within 90 s instead of 45.

**The budget slashed daemons, and is undone for overdue evidence.** A model that had not written it let a daemon's link return to one of 16 validators, 70 rounds before a deadline. Three draws rarely hit that one, and 2 of 16 daemons were slashed, against none before.
One free sweep when evidence becomes overdue still missed 3 of 12, probably because the estimate of the round is early. So overdue evidence dials as before, which is the known issue `overdue-redials`.
