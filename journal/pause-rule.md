# One pause rule instead of probes, meters and drain rules

**Problem.** Version 4 detected overload that no mempool sees with kernel delivery samples, a timeout header and probes between validators, and moved deadlines by a drain rate, a balance and
an outage credit. Each part had been added for one bug, and five known issues were left. It also needed every provider connected to every validator: 400,000 connections at ten times the target scale,
against a limit of 65,536. Providers that could not connect gave no sample, so a livelock of TLS handshakes slashed 858 slots and moved no deadline.

**Decision.** Deadlines pause while more than 1/3 of stake requests it, and for 96 rounds afterwards. A validator requests it for a saturated mempool, or for missing heartbeats of 128 sampled slots' owners.
The [argument](../docs/reference/guarantees.md#7-overload-and-other-clients-cost-time-not-a-slash) is one paragraph, and the cost does not grow with the market. One condition overrode the design throughout: no scenario that passed
before may begin to slash an honest provider.

## Rejected designs

**Digests.** Every provider signs a Merkle root of its unsent evidence, which defers its slashes. That binding is sound, but:

- A provider that cannot learn a challenge or deliver a digest has no root. If such providers owe under half of the slots, nothing pauses, however saturated the validators are.
- Detection takes up to 175 rounds. After a halt everybody is still current, because no round passed.
- A root can be lost, with the state directory or to a second daemon with the same key. Clients without digests lose all protection, and with half of the slots they pause the network for good.
- A false root defers any slash by 32 windows for free, and the same collateral then covers another period.
- Certificates would list honest providers as missing, and no longer decide the slash.

| Digests, computed per validator | 1x | 10x | 10x, window of 300 rounds |
| --- | --- | --- | --- |
| Signed submissions a second | 2,700 | 26,700 | 53,300 |
| MB/s | 0.35 | 3.5 | 6.9 |
| Cores for signatures at an attester, with and without IFMA | 0.02, 0.07 | 0.16, 0.7 | 0.32, 1.4 |
| State, if 49% of slots defer | 118 MB | 1.2 GB | 1.2 GB |

A round-level model swept each fault's onset through a stampede of 2 million proofs. It has no queues, and stalls and reports are its inputs.

| Most honest proofs missed (modelled) | Digests | Pause |
| --- | --- | --- |
| API outage of 60 s | 6,897 | 0 |
| All validators restart, and reconnecting takes up to 30 s | 31,156 | 0 |
| 32% of slots stall for 20 to 38 s, and validators report 20 s | 27,654 | 0 |
| The same for 20 to 60 s | 45,024 | 5,395 |
| The same as row 3, without a report | 27,654 | 27,654 |
| API outage for 55% of slots | 26,552 | 189,654 |

The last three rows are outside the assumptions.

| Other option | Why not |
| --- | --- |
| The rules of version 4 with fixes | They need all connections, and keep 1,139 lines of probes and meters |
| Digests only in a backlog | Best for a slow minority, but it needs all of the above, and the pause too for challenges that a provider has not learned |
| Pause by the rate of counted evidence | It cannot tell an idle network from an outage |
| Ordered heartbeats | A Byzantine validator can relay them while all honest APIs are down |
| Move the period only as proofs arrive | In the model, that slashed a stalled minority once everybody else had finished |
| Missing heartbeats raise `queue_delay` | Clients would send less, and prolong the pause |

## What building it changed

**The hold is published at once.** The design stopped the period's clock, so each paused commit added its own rounds. Nothing was missed, but the deadline stayed as near as it had been, and
sessions treat a near deadline as censorship. They sent copies to all validators throughout. Now a request adds its whole hold to the deadline. The final deadline is the same.
These are the simulator's stampedes at ten times the capacity, 20 rounds before the deadline, with seed 0:

| Bottleneck, sessions | Sends per proof: clock stopped | Hold published | Share of capacity used: clock stopped | Hold published |
| --- | --- | --- | --- | --- |
| Links, 1 | 3.64 | 1.15 | 40% | 94% |
| Links, 8 | 3.45 | 1.01 | 29% | 70% |
| CPU, 8 | 3.26 | 1.01 | 32% | 69% |
| Disks, 8 | 3.05 | 1.00 | 29% | 73% |
| CPU, 16 | 7.62 | 1.07 | 55% | 60% |

**Delayed proofs keep the deadline 96 rounds away during a pause.** With the hold alone, one of those tests still failed on a later build, with 2.82 sends against a limit of 2. We first took that for
the luck of a seed. But eight seeds averaged 1.45 sends (1.63 without heartbeats), against 1.19 in version 4. Validators report only at times, because the backlog waits at the clients, and the drain added a third of a round per round.
So the margin fell from 112 rounds to 52, where sessions begin to send copies. With this step the same seeds average 1.22, and the worst has 1.53 instead of 4.01.

**`is_delayed` and the response backlog stay.** The design deleted both. But a provider that reaches only a minority of stake causes no pause, and version 4 protects its responses
(`response_backlog_at_a_quarter_of_stake_causes_no_miss`) and its late proofs. So the first delayed proof in the last 10 rounds still adds 96 rounds, and starts the same drain as a pause does.
What a liar gains from either is unchanged, and is now a stated bound with a test.

**The validator stores a weight, not a flag.** The design enabled detection once 2/3 of the sample had been heard. A network with one honest daemon and one equally large provider that never runs would then
have had no detection, although the probes protected it. Now an outage is a loss of more than a quarter of the sample that leaves less than half. From 3/4 participation on, that is the design's rule.
A threshold of 3/4 of the peak was continuous with the design too, but at 10% participation the noise between two samples alone would cross it (computed).

A model that wrote none of this then showed a remaining regression: the only running daemon had 20% of the slots, and lost 6 of them in an outage that release 0.4.0 survived. So if no heartbeat is recent, any
silent weight now suffices. To keep that noise out, the peak forgets providers that leave both samples. That also ended a false pause which it had found, after a large provider's slots were released.

**A clean stop is announced.** Otherwise stopping the only daemon of a trial network would delay its slash by 32 windows. The daemon sends `is_stopping` on SIGTERM. We considered treating a closed
connection the same way, which would also cover SIGKILL. But a proxy that dies in front of each validator closes the connections too, and that is an outage. The validator keeps stopped providers
as marks instead of lowering its stored peak, because a spared provider could otherwise lower it repeatedly during an outage.
At first the saved weight omitted stopped providers. A maintenance that stopped all daemons and restarted the validators behind a closed firewall then slashed all 18 slots, so a restart now expects them again.

**Heartbeats expire by rounds.** With a timeout of 40 times `min_round_interval_ms`, a starved machine would pause although its deadlines are equally slow.

**Detection gives up after two periods and the limit**, not one. An outage that starts after a period's proofs have counted endangers only the next deadline.

## What got worse

- A period moves by at most `max_pause_rounds`, 32 minutes by default. Version 4 allowed 32 periods while proofs kept counting.
- An outage is detected only after a heartbeat. The probes needed no provider, so an outage from genesis through the first deadline now slashes honest providers (`known_issue_api_outage_from_genesis_causes_no_slash`).
  Pausing until the first heartbeat would fix that, but would pause every healthy start, and every network whose providers never start for the whole limit.
- An outage that spares providers with half of the slots pauses nothing. With a firewall that blocked all but one provider of 55%, and the probes too, release 0.4.0 slashed none of the 11 others, and this one 7.
- Every request sheds challenges for 96 rounds. Version 4 stopped once no delayed evidence counted.
- Providers with half of the slots can pause by a crash, instead of 2/3 of the connected ones by a loss of power.

## Acceptance on real processes

All runs had the probes and meters deleted, unless marked. They are single runs in the dev profile on a shared machine, with a load average above 150, so the latencies are no benchmark.
Every run had exactly the expected slashes. Runs marked H sent 2 heartbeats per timeout instead of 4.

| Run | Paused rounds | Slowest receipt, s | Release 0.4.0 |
| --- | --- | --- | --- |
| A tenth of the peak on 10 validators with 91 Mbit/s links. 30% of stake gets SIGSTOP for 15 s, 105 and 120 rounds before the deadline, with a window of 300 | 0; 0 | 1.5; 2.5 | 2.1 s at 120 rounds |
| The same with 17% of stake starved of CPU time, 120, 200 and 400 rounds before the deadline | 0; 120; 172 | 3.5; 8.1; 11.9 | 9.3 s at 200 rounds, and 4,470 challenges refused instead of 6,068 |
| `overload.toml` with four periods | 419 | 1.9 | Files 1.79 million challenges in a release build, against 1.23 million |
| `proof-overload.toml` on 20 Mbit/s links, H | 429 | 57 | |
| `partition-backlog.toml` on 40 Mbit/s links, H. The generator lagged by 28 s | 256 | 34 | |
| `api-outage.toml` | 557 | 15 | |
| 300 separate clients lose their API packets for 25 s, and two of four validators restart. Requests; answers; 80% of both; both, with two spared providers; both, with a reachable censor. H | 366; 366; 367; 391; 406 | 35 to 38 | |

The demo and `certificates.toml` had no pause. Not run here: the tenfold cases, and `possession.toml`.

**A pause outlasts an outage by up to 20 s.** The first run of `api-outage.toml` failed the new check of `bench`, which allowed 120 rounds for clients to return. The restarted validators' old connections were dead,
and a client notices that only by its keep-alive ping. The allowance is now that time, because it does not shrink with the round interval.

**Heartbeats cost bandwidth on tiny links.** With 150 daemons and API uplinks of 300 kbit/s, release 0.4.0 used about 185 kbit/s, paused for 91 rounds after a partition and recovered. Now the links stay full. In 165 s after the partition,
1,363 rounds were paused and no challenge closed. With H, 821 were paused, and nothing was slashed among 1,776 closed challenges. Halving the rate of heartbeats did not end that overload, so we kept four per timeout, which tolerates a stall of 3 s instead of 2.

**Bursts get more time.** A provider that saturates the validators every 8 s moved 240 of 667 rounds in version 4. Each burst now starts a hold of 9.6 s, so the same bursts paused 639 of 672 rounds,
and their sender could answer a challenge after three windows. The bound is `max_pause_rounds`. A hold that ends when no delayed evidence counts would be the drain rule again, and would not cover a stalled minority.

**A period's opening pauses only on full links.** With [spread proofs](proof-spreading.md) and a period of 200 s, 4.2 MB/s arrived on links of 5 MB/s, and 226 rounds were paused. The same load and CPU time on
links three times as fast gave no pause and no refusal among 24,999 challenges. The default period spreads the same proofs over 18 times as long, which we did not run.

## Second reading of the check of pauses

A model that had not written it read the change to `bench`'s `late_certificate`. The allowance after a fault of over 1/3 of stake follows from the rule: the hold, and the time until a client notices a dead
connection. The limit on a period is stricter than before. **One part is looser:** a pause that begins before the load is excused without an observed cause, through 104 rounds after the load starts.
Only `paused_rounds` shows such a pause, so read that field too. The generator should record its sessions' waits for a connection as the cause instead.

A restart of the validators beside cleanly stopped providers with most of the slots pauses a healthy network. Saving only the running providers' weight, and at least 1, would end that. It was rejected,
because a maintenance that ends behind a firewall which spares one small provider would then slash all others.
