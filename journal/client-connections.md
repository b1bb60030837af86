# A client's cost does not grow with the committee

## Problem

With 18,000 separate clients and TLS, a first start livelocked the validators' handshakes, and 858 honest slashes followed. A validator also
needed 57 KiB for each daemon, because every daemon stayed connected to every validator. `bench` had never shown this: its providers share a few clients.

Reading the SDK and the daemon for every loop over the committee found eight, of which the report had named two:

| Path | Before | Now |
| --- | --- | --- |
| Pings | All validators at the start, and every 2 minutes | One sample per wave, until each has answered once |
| Idle connections | Open for good, because validators judged their uplink by them | Closed after 20 s, since heartbeats tell that |
| Synchronization of the clock | All, every 2 s until the first success and every 7.5 s in a halt | One sample per round |
| An overdue status | More than 1/3 of stake every 7.5 s | One sample at a time |
| Probes | A success refunded its token, so the end of an outage connected to all | No refund, and the connection closes after 2 s |
| The bound on the round | All, whenever evidence was unconfirmed in a halt | Only for overdue evidence, unless the committee is one sample |
| Failover of a session's queries | Through all, about once a second | 8 failures, then the session's backoff |
| The daemon's check of its key | More than 1/3 of stake at every start | One validator; the others only after a difference |
| The daemon's account check | The next validator for every check, so a handshake per status | The session's validator; others only for repetitions |

The fallback for evidence near its deadline still polls every validator. It is what the guarantees rest on, and it runs only on a fault.

## The rule

A *sample* is 4 validators per account of the client. A gateway with 25 providers so behaves as before, and the load of all clients
follows the number of accounts. Samples walk through one random order by stake, so repeating them reaches every validator.

At first that turned one guarantee from certain into probable. A synchronization used to include an honest validator. Now faulty validators keep a client on
an old certificate for as long as all its draws are faulty. A response window holds at least 12 draws, which gives 3^-12, or 3 × 10^-7 for 33 of 100
equal stakes. The walk ends that state for certain once it has covered more than 1/3 of stake. That was too weak, and [a later change](bugs/sdk/sample-confirms-late-certificate.md) made it certain again in all but two cases.

## Options

| Option | Why not |
| --- | --- |
| Keep asking 1/3 of stake, and close afterwards | 400,000 daemons are 136,000 handshakes per validator at a start, and as many every 7.5 s of a halt |
| A fixed sample that stays connected | No handshakes in a halt, but one client in 81 would have only faulty validators, for good |
| Trust a certificate whose commit time matches the wall clock | A faulty validator reads the client's clock in its credentials, and can choose its lag to match a slow one |
| Ping by TCP handshake alone | It measures the nearest proxy, not the validator |
| One token bucket for all dials | Faulty validators could use it up, and so block the fallback's dial to an honest one |
| Dial backoff up to 7.5 s | The fallback has 56 rounds. The limit is 16 rounds, which leaves it three dials |
| `backon` | It sleeps and draws by itself. The policy needs a delay as a pure function, so that the simulator stays deterministic |

## What failed

The first version sampled at the backoff's pace whatever the answers. `one_reachable_validator_suffices` then missed 2 of 18,571 obligations: with one
reachable validator among 25, the start took longer than a response window. So a client that hears nobody first *sweeps* the committee, a sample at a time,
and only then slows down. A sweep ends at the first success, so the end of an outage opens a few connections, not 34. With it, 4,000 seeds of each of the ten
adversarial scenarios have no miss. Those scenarios now run the real `ClockSync`; before, each simulator had its own copy of the rule.

A storm of 10,000 TLS clients against validators with half a core each then showed 6 to 11 handshakes per client at a first start. Clients that already had a validator kept
dialing those that had refused them, and so competed with clients that had none. There were two causes. Each new checkpoint reset the backoff of a synchronization that had not completed.
And probes did not tell a busy validator from a dead one. A reset handshake now delays the next probe by one to five minutes, for as long as another validator works.
At first that was one minute with the usual jitter, and the probes of 18,000 clients then made a second storm, which paused deadlines for 6 s.

At 40,000 clients, each still dialed about once a second while validators refused, and the refusals took 40% of a validator's API time. So all background requests of a client
now share one dial per quarter of a poll interval to the validators that refused last time. A budget for all validators once several had refused would have cut more, but
faulty validators could then have rationed a client's draws of honest ones by resetting their own handshakes.
