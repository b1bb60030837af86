# Validators that return were a second fault

**Problem.** On 100 machines, the worst seconds of a pause of 32% of stake came after its end. `scenarios/returning.rs` reproduces that in the simulator, with ten validators, the traffic and the
receive window per connection of 100, and clients that go to any validator that says it is ready. On the scale model it needs 30 validators: with ten, the p99 after the return was only 353 ms.

## Receipts from the returning validator

Cells are the worst p99 of one second after the return in ms, and the answers without a certified receipt. The simulator is deterministic, so each is one run of seed 0. Each row adds to the one above.

| Change | Pause, 2.5 s | Pause, 4 s | Pause, 15 s | Partition, 3 s | Partition, 15 s |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.0's rules | 287; 1,142 | 3,429; 276 | 1,648; 0 | 1,709; 822 | 601; 1,258 |
| Suspension in proportion to the window | 1,616; 109 | 4,020; 0 | 1,648; 0 | 1,709; 26 | 601; 456 |
| The [new congestion signal](congestion-signal.md), and paced answers | 349; 18 | 289; 0 | 302; 0 | 1,776; 7 | 451; 74 |
| No fragment while behind, early expiry, and ready only after old fragments have ended | 289; 0 | 297; 0 | 304; 0 | 1,667; 0 | 1,677; 0 |
| Ready only after old submissions have left the mempool, in place of the last condition | 295; 0 | 297; 0 | 304; 0 | 299; 0 | 304; 0 |

- **Suspension.** Its documented bound was one window per 1,024 rounds, but it charged a round per 256 bytes, so a tenth of a window cost as much as a whole one. An attacker sends whole windows, and a crash leaves a tenth. Charging in proportion keeps the bound,
  and ends an honest author's suspension before it is back.
- **Fragments during the catch-up.** The DAG is current seconds before the ledger. The author then sent its old backlog in fresh fragments, got promises, and could not list them. So it was forwarded and suspended a second time.
- **A dead list.** A block that was signed just before the pause is never committed. Its fragment kept the author stalled until 64 rounds after its `round`, although no commit can order a list after 32.
- **The backlog.** An isolated validator keeps evidence, and is saturated while it sends that.

| Rejected | Why |
| --- | --- |
| No suspension for forwarding | A Byzantine author has a window forwarded every 25 rounds |
| Ending it when the author's fragments are ordered again | A Byzantine author lists one fragment between its attacks |
| One free incident per author | It doubles the burst, and a flapping region has several |
| Witnesses tell the author whether they would promise | It needs a message, and Byzantine witnesses together with one honest one could make any author unready. The author knows the causes itself |
| Waiting for the mempool after any stall | After a partition without a quorum, all validators would be unready until the whole backlog has drained |

We first took a constant latency of 1.6 s for slow start. It was the 12 rounds for which a saturated author holds back copies, of which the simulator's equal files produce many.

## The uplinks of the others

A returning validator drew its sources by stake and fetched until its downlink was full. With Zipf stake the largest survivor then gets 14% of the requests of all 32: 440 MB/s for a link of 125 (computed). Only the server can know that, so it paces.

| Option | Result |
| --- | --- |
| A fixed share of the link at the requester | It knows neither the link nor the other requesters |
| Strict priority in the transport | The queue is in the router, behind the sockets |
| Refusing with a time to retry | It needs a message, and a second meaning of a refusal, which now marks a faulty peer |
| **A shared rate that yields to the queue which own fragments measure, and one answer a second whatever the rate** | Chosen. The floor bounds the catch-up under overload, and keeps every request within its timeout |

The scale model had 30 validators on 293 Mbit/s, with 32% of stake absent for 20 s, in the dev profile. Both builds have all the other changes. They alternated, with a pause and a kill side by side on 32 cores.
Cells are the worst p99 of 5 s after the return in ms, the refused challenges of the whole run, and its paused rounds.

| CPU time that the host withheld, s | Pause, unpaced | Pause, paced | Kill, unpaced | Kill, paced |
| --- | --- | --- | --- | --- |
| 1 | 1,270; 1,013; 0 | 582; 888; 0 | 2,198; 12,801; 97 | 710; 971; 0 |
| 119 | 805; 1,052; 0 | 1,630; 9,619; 98 | 3,588; 27,454; 206 | 2,533; 25,328; 197 |
| 189 to 239 | 2,470; 29,828; 153 | 2,621; 15,844; 97 | 3,529; 26,528; 148 | 3,895; 28,361; 201 |

**Only the first pair is clean, so the gain rests on one run of each.** The others lacked CPU time from the start of the load, and the generator lagged by 43 to 194 ms in all. Pacing made the last validator ready about a second later.

Those runs let the rate grow by e in 2 s. A model of the link with the signal's delay of 0.7 s then showed queues of 279 ms, so it is now 5 s. A first version allowed one answer per refill of 10 ms, however small, which limited a replay to 100 commits a second per peer.

## On 100 machines

With 32% paused for 20 s, every returning validator installed a snapshot of 7.9 MB within 3.3 s, and was then only 13 commits behind. Yet they needed 6 to 21 s, and the p99 stayed above 1 s for 10 s.
Starved survivors had slowed the rounds to 2.2 a second, so those commits held about 150 MB, and 12 of them counted as recent and were not paced. A commit is now recent for at most 2 s, and a validator that lacks CPU time lowers its rate as for a queue.
Neither change has been measured on those machines.

## A promise that is overdue on arrival

A later change of the ticks made the partition of 3 s give 58 uncertified answers. Fragments that had waited in the sockets arrived 25 rounds late, which was just early enough for a promise. Each such promise was overdue at once and past
two stages of forwarding, so nearly all witnesses forwarded it and suspended its author. A witness no longer makes a promise that is already overdue, and that count is 0 again.

Validators on the same side of a partition still promise each other's fragments, and suspend each other for up to 50 rounds when they return. The others are a quorum without them, so that is not fixed.

## Slow rounds after a stall

The rule predates the pause of deadlines, and looked outdated. Without it, six of 300 tests failed, among them the catch-up behind a delay of 12 to 24 s and two bounds on revealed histories; five were run again with it, and passed.
The causes were not analysed, and it may only shift their timing. It delays no receipt, costs 1.2 s once per stall of the whole network, and stays. The other rules that slow rounds were not tried.

## Ready while suspended

`return_after_a_short_pause_disturbs_no_client` passed only by its seed: with a pause of 2.5 s, 5 of 24 seeds had 5 to 68 answers without a certified receipt. It had been taken for a race of 4 ms, which was only its mildest form.
A fragment from before the pause reaches the second stage of forwarding after 26 rounds, just as its author is back. Eight of ten witnesses forward it and suspend the author for 5 to 9 rounds. The evidence counts one round later, the author's mempool is drained, and it reports `ready`.
Its first fragment can also reach witnesses that have not evaluated that commit yet, so that the old promise is still overdue there.

| Option | Result |
| --- | --- |
| Witnesses tolerate a small suspension | It raises a Byzantine author's burst, and leaves the overdue promise |
| The author follows its own witness | That witness draws its stage like any other, so it misses one case in five |
| The author assumes that the first stage has forwarded everything | With 100 validators that is 2% of the witnesses, so nearly every return would wait for nothing |
| The author repeats the witnesses' rule for each stage that a quarter of them reach, and adds 4 rounds | It passed 36 seeds of that pause. But after a partition each witness forwards a fifth of 20 fragments in the first stage, which suspends the author for up to 28 rounds |
| **The author charges itself twice the mean share of every stage, and adds 4 rounds** | Chosen. It changes no witness, and the wait keeps its limit of 64 rounds |

Other lengths showed a second cause. The author waited for its old submissions only after missing 16 rounds, and noticed only pauses of 2 s. But a fragment that is 12 rounds old at the return becomes overdue before it is ordered. Those limits are now 8 rounds and 1 s.
The shorter pause makes a validator unready only if the network has continued, so a stop of all processes refuses no challenge.

| Absence | Seeds with uncertified answers, with the fourth option | With the chosen one and those limits | Second of readiness |
| --- | --- | --- | --- |
| Pause of 1.8 s | 4 of 6 | 0 of 6 | 1 or 2 |
| Pause of 2.1 s | 3 of 6 | 0 of 6 | 2 or 3 |
| Pause of 2.5 s | 0 of 36 | 0 of 36 | 2 or 3 |
| Partition of 2 s | 6 of 6 | 0 of 6 | 4 or 5 |
| Partition of 2.5 s | 4 of 6 | 0 of 6 | 4 or 5 |
| Partition of 3 s | 0 of 6 | 0 of 6 | 5 to 9 |

**The cost** is that last column: the estimate is high after a partition, so the others keep the clients for a few seconds more.
A partition of 1.4 s is too short to be noticed. It gives certified receipts, but a p99 of 1.6 to 1.8 s for one second, probably from the copies that a saturated author holds back.

## What the simulator shows of the open issues

| Case, after a pause of 4 s | Worst p99 of one second, ms |
| --- | --- |
| Three needed validators lose 55% of their time; after a pause of 8 s | 557; 612 |
| They lose 70%, with four seeds | 842 to 1,090 |
| 2.3 times the peak, with four seeds | 380 to 432, and once 1,614 |
| 2.6 times the peak, with two seeds | 434 and 439 |
| Three times the peak, which is 74% of a link, with two seeds | 2,290 |

The second and the last row are the expected failures of `slow-quorum` and `return-at-tenfold`. In the last, seven survivors have all clients and send to nine peers again, which is 95% of their uplinks (computed) before any catch-up.
Sending to the quorum first, while a peer catches up, was not tried. We did not check that the scale model's delay has the same cause.
