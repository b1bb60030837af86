# The tail of the receipts at ten times the peak

**Problem.** On [100 machines](hundred-machines.md#fourth-answer), ten times the peak with tuple proofs had a receipt p99 of 2,779 ms, while the scale model had 291. The slowest requests waited in their author's mempool, and receive windows
were the limit in 410 of 533 blocked ticks. The scale model cannot show that: ten validators share the same 256 MiB, so each window is ten times as large.

**Wrong guess:** the receive windows were the cause. They and the false copies below only deepened a collapse that [full uplinks](#full-uplinks) had started.

## Receive windows

A window of 2.68 MB holds 2.2 s of an author's highest rate, and reopens only after evaluation. At 6.3 rounds a second the slower half of the witnesses needs that long.

The simulator reproduces it with ten validators in five regions, if both the load and the windows are a tenth of those on 100 machines. Each author then sends at three quarters of its highest rate. Slow syncs make the rounds slow.
Cells are the receipt p50 / p99 in ms, of one deterministic run.

| Every validator has | Fixed windows | Scaled windows | Fixed, but ten times as large |
| --- | --- | --- | --- |
| No fault | 130 / 278 | 130 / 278 | 130 / 278 |
| Syncs of 150 ms | 375 / 527 | 377 / 505 | 377 / 505 |
| Those, and evaluation 250 ms late | 376 / 760 | 378 / 522 | 378 / 522 |
| Syncs of 250 ms | 696 / over 1% uncertified | 525 / 746 | 525 / 746 |

That first version failed the test that an author which lists nothing gets exactly one window, because the test's two silent validators slow the rounds. So only an author with a fragment ordered in those 22 rounds gets the growth.
An author that starts from idle in slow rounds then waits once, which makes the last row 538 / 1,706.

| Option | Verdict |
| --- | --- |
| **A window holds its rate for as long as the last 22 evaluated rounds took, up to twice its size** | Built, and [removed again](bugs/deadlines/small-validator-cannot-carry-a-provider.md) before 0.6.0. Ordering takes under 10 rounds, and nobody proposes with 12 unevaluated commits, so 22 rounds cover a fragment at any speed. At full speed nothing changes |
| Free the bytes at the commit | Not built. It removes only the evaluator's delay, and ordering alone takes 2 s at 3 rounds a second |
| Double every window | Byzantine authors would hold twice the memory and promises at full speed too |
| Lend idle authors' shares | There are none: the SDK balances by bytes, and 62 of 100 authors uploaded over 90 MB/s |
| Reopen by time alone, until a fragment is overdue | An author that never lists could hold 1.9 windows at full speed |

**What a Byzantine author gets.** Its rate and its burst are unchanged. While rounds take twice their minimum, one that has some fragments ordered can have two windows held instead of one, so all windows together bound 512 MiB instead of 256.

The promises, which decide how long it can delay a close, had a gap that was larger. A fragment that the ledger ignores leaves the window at its evaluation, but its promise stays, and becomes overdue only about 14 rounds later.
An author could have its rate promised meanwhile. Such a fragment now suspends its author until then, which no honest author notices. These figures are computed, in windows of full speed.

| Rounds of | Most promised bytes before | Now |
| --- | --- | --- |
| 100 ms | 1.6 | 1 |
| 200 ms | 2.3 | 2 |
| 500 ms | 4.2 | 2 |

## Submissions that were taken for copies

This was found because a simulation at the full size, with tenfold windows, still had a p99 of 4.9 s.

A saturated author [holds back](partition-backlog.md) queued evidence that a peer's fragment has too, until 12 more rounds are evaluated. It compared only the last 16 bytes, which used to be part of a signature.
Every proof and response of a file with a tuple commitment ends in the same bytes, and all slots of the workload share one file. So each fragment of a peer held back the newest queued submission, and 99 peers send more fragments than an author admits submissions.
Any backlog of 300 ms thus delayed nearly all that was admitted during it by 16 rounds, which were 2.5 s. With distinct files it would have hit only the responses of one slot, but any author could have forged a match.

The key is now the whole submission. Simulated signatures all end alike too, so the simulator had always had this fault. These runs have ten validators at 0.9 MB/s each, with the windows of 100 and the first change.
The load starts at once, so congestion windows cause a backlog. Cells are the p99 and the slowest receipt, in ms.

| Fault | Last 16 bytes | Whole submission |
| --- | --- | --- |
| Syncs of 60 ms | 634; 2,693 | 633; 1,122 |
| Syncs of 150 ms | 4,896; 5,110 | 1,392; 2,536 |
| One sync in eight up to 300 ms longer | 1,048; 3,413 | 1,019; 1,757 |
| Four starved validators | 659; 2,502 | 612; 1,203 |

What remains in those runs is the slow start of the congestion windows, in the first two seconds.

**Wrong guess:** I took the constant 5 s for the drain of that backlog. But the authors were blocked for only 2 s, and the late receipts came in three groups, one per commit.
The timeline had hidden this cause, because a batch that is held back counts as waiting in the mempool, and blocks no tick.

## Full uplinks

Both changes then ran on 100 machines, once with the links of 1 Gbit/s and once without that limit, with 4 million slots. The machines were others than in the first column, and their hosts took less.

| | Before | Both changes | The same, unlimited links |
| --- | --- | --- | --- |
| Receipt p50 / p99, ms | 479 / 2,779 | 383 / 2,335 | 201 / **337** |
| Ticks per validator that the receive; congestion; evaluation window blocked | 410; 44; about 80 | 0.5; 243; 36 | 0; 0.9; 0.3 |
| Sends per submission; paused rounds | 1.28; 93 | 1.26; 42 | 1.09; 0 |
| Validator: cores, MiB | 1.57, 3,099 | 1.45, 3,280 | 1.39, 1,655 |
| Generator lag p99, ms | 168 | 6 | 3 |

So the processors carry this load, half of the memory belonged to the collapse, and the links are the limit. But they carried the stampede's first 15 s too, with a p99 of 390 to 490 ms and no blocked tick. The uploads show what ended that:

| Second of the stampede | 1 | 7 | 12 | 16 | 17 | 19 | 21 | 23 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validators that uploaded under 45 MB/s | 1 | 8 | 12 | 18 | 17 | 15 | 36 | 2 |
| Those over 110 MB/s | 0 | 4 | 6 | 7 | 16 | 21 | 26 | 52 |
| The busiest region, and its mean in MB/s | Frankfurt, 90 | Frankfurt, 84 | Frankfurt, 83 | London, 91 | London, 117 | Washington, 127 | Dallas, 140 | Frankfurt, 126 |
| Median download, MB/s | 71 | 73 | 74 | 67 | 74 | 76 | 62 | 96 |

The SDK avoids a validator for 30 s if its receipts are 80 ms late for a second, unless validators report queues. Those exclusions added up, and each raised the load of the region's other validators. A full uplink queues in the link, where the author reported nothing,
so those validators looked slow too, and the load moved from one region to the next. Dropped packets then slowed the rounds to 3 a second, copies added a fifth to the download, and that kept all links full. The clients' choices were not logged, so the exclusions are inferred from the uploads.

The [model of the balance](client-balance.md) had assumed that an author reports its whole queue. These rows add 120 ms to every seventh validator, and run three times the peak for 20 s. The model has no loss and no rounds, so it cannot collapse.

| The author reports | Receipts over 400 ms | p99, ms |
| --- | --- | --- |
| Only what exceeds 290 ms | 14.8% | 629 |
| Only what exceeds 150 ms, the congestion windows' target | 5.1% | 452 |
| The uplink's queue | 0.02% | 376 |

| Option | Verdict |
| --- | --- |
| **Report the uplink's standing queue to clients** | Built. It stays below saturation and outside blocks, so it pauses no deadline. It needs 500 ms of a real queue |
| **Also report a virtual queue, at 80% of the reopening rate** | Built. It signals before any packet is dropped |
| Pace the fragments at that rate | It would take a fifth from the highest throughput, which tenfold needs with a third of the validators down |
| Avoid a slow validator for 2 s at first, and then for twice as long | A starved third would get four more trials in 30 s, which is 3% of the requests (computed) |
| Fewer threads for evaluation | Not tried. Their bursts cost no receipt in the run without the limit |

### With both queues reported

One more run had links of 1 Gbit/s, on machines whose hosts took about twice as much: a median of 0.21 core, and 1.9 at worst. The two queues were not run apart.

| | Not reported | Reported |
| --- | --- | --- |
| Receipt p50 / p99; the p99 of the worst 5 s, ms | 383 / 2,335; 3,265 | 334 / **1,012**; 1,507 |
| Receipted / offered, per second | 155,730 / 161,894 | 161,143 / 164,086 |
| Sends per submission; paused rounds | 1.26; 42 | 1.17; 0 |
| Median download in the stampede, MB/s | 71 to 90 | 70 to 76 |
| Highest upload in 5 s, MB/s | 160 | 136 |
| Ticks per validator that the congestion; evaluation window blocked | 243; 36 | 8; 58 |
| Validator: cores, MiB | 1.45, 3,280 | 1.59, 2,974 |
| Generator lag p99, ms | 6 | 17 |

**The collapse is gone, and the target of 450 ms is still missed.** About a fifth of the validators evaluated too late, so their evaluation windows sent their clients away. The others then uploaded 90 to 107 MB/s, which is around the virtual link's rate,
so that no validator had room. Rounds ran at 5 a second, and the slowest requests spent 540 of their 927 ms in links and sockets. The links have a third to spare only while every validator carries its share.

The next steps are fewer bytes per item, and a cheaper evaluation on slow machines. Neither was built. Evaluation takes 0.6 to 0.8 core, and its profile with five validators on slowed clocks is flat: single BLAKE3 compressions 13%, batched ones 11%, new pages 9%, the allocator 10%, and no other function over 5%.

The scale model, with links of 33 Mbit/s at 1.8 times its load, receipted 1,529 submissions a second with all changes, and 1,531 and 1,479 without. `starved-double` had a p99 of 1,756 ms with them and 1,285 without, but its generator lagged by 231 and 111 ms on three busy cores, so that pair shows nothing.

**The refused challenges** of the unlimited run, 1.9%, belong to its short market. A provider gets up to 512 openings a second, or one per slot in 256 s, and half as many from the reserves. With 4 million slots, the two largest are offered about 1,700 and 900,
which is an excess of 2% (computed). With 20 million they may have 2,900 and 1,600.

## The load generator

On 100 machines the generators lagged by 168 ms at p99. One generator's share, which is 11,000 submissions a second from 26,667 sessions, takes 0.89 core here against four validators, and lags by 7 ms. Its profile is flat: Ed25519 about 20%, the kernel 15%, BLAKE3 9%, allocation 9%.
With one provider that has 38% of the slots, and syncs of 700 ms for 15 s, it takes 1.10 cores and lags by 23 ms. No function grew with the backlog. Threads then ran for up to 56 ms without polling their timers,
in the delivery of 1,024 statuses, in streamed openings, and in the proofs that the largest session builds when it has room again.

The first two now yield after 128 sessions or events. The lag of 6 ms above includes that, but on other machines, and the change was not timed alone.
