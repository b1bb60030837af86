# Every controller that can delay a block, a fragment or a send

**Problem.** On 100 machines, pausing 32% of stake took the receipt p99 from 377 ms to 18 s, while cores, links and disks were under half used
([time-breakdown.md](time-breakdown.md)). No single rule was wrong where it had been tested. Each took a delay that another had caused for its own signal.
Nobody had listed them, so this is the list, as of release 0.4.0.

**The rule for each: a delay never reduces throughput, and never creates load.** A controller may throttle only on a signal that throttling improves.

## Fragments and acknowledgements

| Controller | Signal | Purpose | Breaks the rule |
| --- | --- | --- | --- |
| Tick of 20 ms | Timer | Fewer writes and syncs | No |
| Slow tick of 100 ms | Own mempool saturated, or evaluation 150 ms late | Saves CPU time | Yes: a backlog cut the rate of fragments to a fifth, and its delay looked like congestion to every other author |
| Starved tick, with own blocks or after 500 ms | Timers 10 ms late | Saves CPU time | Yes: every receipt that needed the validator waited for a round, which waited for that validator |
| One fragment per tick | None | None | Yes: with either longer tick it limited an author's rate |
| Congestion window | Time until a synced acknowledgement, over the round trip | Keeps the queues of links and disks short | Yes: the witness's tick, syncs and stops all entered the signal |
| Allowance in that window | The author's own tick | Excuses the witness's tick | Yes: it was the wrong validator's tick |
| Delayed pongs | Latency of small syncs | Excuses the witness's disk | Yes: it took effect only after ten pings |
| Receive window | Unevaluated bytes, and time | Bounds a witness's memory and an author's rate | No |
| Evaluation window | Own evaluator 600 ms late | Keeps a backlog in the mempools | No: fewer bytes shorten that delay |
| 64 unlisted fragments | Own blocks | Bounds what can expire | Yes, if own blocks are over 640 ms apart |
| Stalled ordering | A list unordered for 16 rounds | Sends nothing that will expire | No |
| Listing delay | One tick, or a quorum's sync under load | The fragment arrives before its block | No |
| Lead of a retry | Expiries | A very slow link delivers in time | No |
| Suspension | Forwarded or forged bytes | Bounds what a faulty author costs | Yes, after a pause of an honest author ([fixed](returning-validators.md)) |
| Input interval | Evaluation delay; late timers | Fewer wake-ups | No: at most 12 ms |
| Peer budget | Estimated CPU time | Bounds what a faulty peer costs | No |

## Blocks

| Controller | Signal | Purpose |
| --- | --- | --- |
| Round interval, and its doubling | Timer; over 32 uncommitted rounds | Bounds the DAG |
| Leader timeout, the waits for votes and for a citable quorum | Missing blocks | Commits |
| Evaluation backlog | 12 unevaluated commits, or an own vote 8 rounds late | Bounds memory and the certificate lag |
| Slow rounds after a stall | No round for 1.5 s | Clients can reconnect |
| Slow rounds while unsettled | 128 unsettled rounds, or 32 with a distant peer | Distant validators can vote |
| Slow rounds while uncertified, and the wait for a late signer | A certificate 8 rounds late | Certificates within 10 rounds |
| Full backlog | 192 MiB await the log or the evaluator | Bounds memory |

None of these delayed a block in the two collapses: 93 to 95% of the time between blocks went to waiting for a quorum of parents.

## The simulator had no slow machines

Its steps took no time, all its disks were alike, and its load followed the rounds, so slower rounds lowered the load. It now has stolen CPU time, a cost per
socket write, uneven disks, regions and a load that follows the clock. `scenarios/latency.rs` has ten validators with the traffic per connection of 100 at the peak.
Its clients send once and never to a paused validator, so it shows the validators' part alone. Cells are the receipt p99 in ms for three seeds, with the rules above.

| Scenario | p99 |
| --- | --- |
| Healthy | 280, 281, 281 |
| 30% of stake paused | 289, 289, 289 |
| Also 17% starved | 859, 802, 1,335 |
| Twice the load, 36% starved | 549, 794, 549 |
| 30% paused, and one sync in eight takes up to 300 ms at 17% | 3,808, 693, 3,575 |
| 30% paused, and one validator's syncs slow down to 200 ms | Over 1% got no certified receipt; the p50 was 5,141, 1,959, 2,000 |

Starvation is milder here than with real processes, where the first case took 3.4 s, and 2.5 s without the SDK's copies. A resumed process here works off its input at once.
The disks were a guess before, and are the worst case: **one validator with 5% of stake and syncs of 200 ms collapsed the network.**

## The replacement

Each has its own entry, with its gain.

1. [The congestion window sees only queues](congestion-signal.md). That removes the allowance and the delayed pongs.
2. [There is one tick](one-tick.md), which opens as many fragments as the windows hold. That removes the slow and the starved tick.
3. [A message waits only as long as its receipt allows](deadline-ticks.md). That saves the CPU time for which those two existed, and removes the listing delay.

## Controllers of a validator that returns

No rule of the table of blocks was removed. [This entry](returning-validators.md) has the measurements.

| Controller | Before | Now |
| --- | --- | --- |
| Suspension | One round per 256 forwarded bytes, up to 1,024 | 1,024 rounds per forwarded window |
| Stalled ordering | Until 64 rounds after the fragment's round | Until no commit can order its last list |
| Own fragments while behind | Sent, promised and forwarded | Not sent |
| A fragment that arrives overdue | Promised and forwarded | Not promised |
| Fetch window of the requester | Fills its downlink | The same |
| Bulk answers of the server | Only the peer budget | New: they yield to the uplink's queue and to a lack of CPU time, with a floor |
| Readiness | An own block is committed | Also after a stall or a catch-up, and the earlier submissions are ordered |

## What remains

| Area | Removed | Remaining, with its signal |
| --- | --- | --- |
| Fragments | The slow tick, the starved tick, one fragment per tick, the allowance, the delayed pongs, the listing delay | Deadlines for writes (least round trips); the congestion window (a standing queue); the receive and the evaluation window; unlisted fragments; stalled ordering; the lead of a retry; suspension; the input interval; the peer budget |
| [Returning validators](returning-validators.md) | None | Added: no fragment while behind, and bulk answers that yield to the uplink's queue |
| Admission | The refusal of all challenges in a pause, and the reserve | One token bucket at the mean rate (saturation), and each customer's allowance |
| [Clients](client-copies.md) | The copy window, the timeout from the lowest latency, the four cases of the load table, the rule for silence under saturation, the urgent checks | Three windows (reported queue, time to a receipt); one rule for copies, with a budget; the deadline fallback; the backoff after a refusal |
| Blocks | None | All seven above |

Of the sixteen controllers of fragments, six are gone and the tick became the deadlines. The rules for blocks were not touched, because none of them acted in the collapses.
