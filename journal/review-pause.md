# An independent test of the pause rule

**Problem.** The [pause rule](pause-rule.md), [few connections](client-connections.md) and [spread proofs](proof-spreading.md) replaced mechanisms that had each fixed a bug. Their condition was that no scenario
which passes on release 0.4.0 may slash an honest provider, no cheater may escape, and a healthy network must not pause. A model that wrote none of the code tested that.

**Method.** Real validators and `provider run` daemons ran in a network namespace, with faults from nftables, nginx and a FUSE disk. Unless stated, there were 4 validators, rounds of 100 ms, a period of 300 rounds
and a window of 150. Each figure is a single run on three shared cores. Release 0.4.0 ran every scenario that failed.

## Findings

| Scenario | Release 0.4.0 | Version 5, as found | Result |
| --- | --- | --- | --- |
| The APIs are unreachable for 40 s from genesis | No slash | 18 of 18 slots slashed, no pause | Open, in the README. No heartbeat precedes the outage |
| All daemons get SIGTERM, the validators restart behind a closed firewall, and the daemons start | No slash | 18 of 18, no pause | Fixed. `is_stopping` had set the stored weight to 0 |
| An outage of 40 s, while the only running daemon has 20% of the slots | No slash | 15 of 29 challenges missed | Fixed: if no heartbeat is left, any silent weight is an outage |
| A firewall spares only a provider with 55% of the slots, for 35 s | No slash | 7 of 11 other daemons slashed | Open, in the README. Release 0.4.0 also slashes them if its probes get through |
| A disk slows between periods, so that 300 proofs take 39 s of 60 s | No slash | 108 slashed; none with `--prove-at-once` | Fixed by a trial of one in 16 proofs at the opening. A disk that slows during the wait remains a stated limit |
| A daemon is killed before its offset and stays down | No slash in that period | 5 of 5 slashed | A stated cost of spreading |
| The slots of a provider with 60% are released, beside one with 30% that never ran | No pause | 497 of 800 rounds paused | Fixed. The expected weight had outlived the sample's members |

The first four have one cause. A probe needed no provider, while a heartbeat shows an outage only by a change from an earlier state. Each gap was a way to have no such state, or too little of it.

Two fixes had side effects, which reading their diffs suggested and a run confirmed:

| Scenario | Before the fix | After it | Result |
| --- | --- | --- | --- |
| A provider with 60% has stopped cleanly, another runs, and the validators restart one at a time | No pause | 535 of 650 rounds paused | Open, in the README. Storing the expected weight, but at least 1, would end it, and was [rejected](pause-rule.md#second-reading-of-the-check-of-pauses) |
| The only provider that sends heartbeats has 5% of the slots, and is killed | No pause | 285 of 400 rounds paused | The price of protecting that provider in an outage. Validators cannot tell the two apart |

## What held

Nothing below slashed an honest provider, and the healthy cases paused no round.

| Area | Scenarios |
| --- | --- |
| Outages | 40 s with 12 daemons; beginning with a crash of all validators; only of packets above 700 bytes; 70 s across a period's planned end, with a sample of 4 |
| Packet loss | 30, 35, 37, 39 and 45% each way for 50 to 70 s. Version 5 paused from 39%, and release 0.4.0 already at 30% |
| Daemons outside the sample, with TLS | Dropped packets, with windows of 120 and 80 rounds; reset handshakes, after which 2 of 7 validators stay silent; the loss of their only validator; 30 to 36% loss |
| nginx | HTTP/1.1; GOAWAY after every 5 requests; upstream connections that clients share; each also down for 25 s |
| Censors that replay certificates, hold streams and drop submissions | 4 of 13 as the first choice of 8 starting daemons; 1 of 4 as the only connection of daemons that wait for their offsets |
| Daemon restarts | SIGKILL before the offset, with a restart before or after it; SIGTERM before the offset |
| Healthy, with a sole daemon | 600 ms to the APIs at rounds of 50 ms; default parameters with a dead validator; two daemons with one key; a rolling restart; checkpoints every 60 rounds |
| A sole cheater | With corrupt files, or after SIGTERM, it was slashed on time. Running for 2 s in every 12 paused 734 of 850 rounds, but all 5 challenges were missed within `max_pause_rounds` |

Twelve earlier reproductions of lying validators, slow downlinks and starved daemons also passed, without their controls.

## Wrong guesses

- We expected daemons outside the sample to return too late, because sampled ones dial every second and end the pause. Even a window of 80 rounds sufficed.
- We expected a band of packet loss in which half of the heartbeats arrive and some responses do not. None of about 250 challenges per run was missed.
- We expected shared upstream connections to lose the credentials of heartbeats. The full weight was heard.

## Not tested

Changing DNS answers, wrong wall clocks, gateways, an outage after `migrate` or `recover`, more than 13 validators or 12 daemons in a new scenario, and delay between validators.
The proxies carried only about one challenge a second. The stale validators replayed a cache, and did not adapt to the daemon.
