# The first seconds of an overload

**Problem.** The simulator starts 36,000 proofs at once, 20 rounds before the deadline, on ten validators whose links, disks or CPUs take
100 KB/s. With 64 sessions, limited CPUs stopped commits for over 15 s in 3 of 4 seeds, and with limited links one validator never
finished its catch-up. The other runs sent each proof up to 11 times. We printed each validator's queues every second, and counted the
sessions' sends by call site.

## Causes

| Cause | How it showed | Change |
| --- | --- | --- |
| Each author admits as much as one evaluator takes, and the receive windows bound the sum only in bytes | 6.5 MB, or 65 s of work, waited for evaluation while every mempool was empty | An [evaluation window](../docs/design/streams.md#flow-control) per author (5eb1c77) |
| The fallback's age of 40 rounds was a time. The overload stalled the very commit that would move the deadline | Every proof went to all ten validators | The age counts the rounds that a validator reports (a67058a) |
| A load table's other entries come from blocks, which the overload delays. So a busy validator reported an idle network | Four copies of each proof within a second | Evidence is urgent only by a table whose source is idle (a67058a) |
| A chunk that takes longer than its timeout on the own downlink timed out at every peer in turn | Peers sent 340 KB/s into a link of 100, and the backfill never finished | The timeout doubles across peers, which are then drawn by stake (d1dd573, b992fcd) |
| The simulator ended requests after 8 and 10 s, and real ones last up to 60 s | Up to 2.5 retries per proof | The model is corrected |

Our first guess was the fallback alone. Correcting its age removed only the copies to all validators.

## Each change's gain

Each row switches one change off, with all others on. Seeds 0 to 5, unless stated.

| Without | Case | Without it | With it |
| --- | --- | --- | --- |
| The evaluation window | CPU; 64 and 256 sessions | 7 of 12 runs stall. The others reach 79% to 85% of capacity | None stalls; 44% to 71% |
| | Real processes: ten validators on one core, 60,000 `compact` proofs, two runs | Slowest receipt 46 and 55 s | 49 and 51 s |
| The age in rounds | Disk; 16 sessions | 10.0 sends | 1.1 to 1.3, and once 5.0 |
| The idle source, in an earlier form | CPU and disk; 64 sessions; seeds 0 to 3 | 1.0 to 5.0 sends, mean 3.5 | 1.0 to 4.8, mean 2.6 |
| Both changes to the sessions | Real processes: 11,000 `compact` proofs in 0.4 s, links of 20 Mbit/s, one run | 1.75 sends; slowest receipt 33 s | 1.05; 19 s |
| The backoff | A unit test with chunks of 4.5 s | More than twice the transfer time | Less |

The window costs goodput in the simulator. Rounds now continue during the overload, and at this scale their blocks take about a fifth of the
evaluator (computed). On real processes its effect is within the noise.

The window has no limit until the evaluator is late, because a slow start of one commit latency per doubling would delay the receipts of every
healthy stampede. So the first burst still stalls commits for up to 10 s at this scale. Its lower bound of half an equal share is there because
Byzantine authors ignore it, and would otherwise make the honest ones yield everything.

## What did not help

None of these is merged.

| Attempt | Result |
| --- | --- |
| Urgent evidence ignores the copy window only after a copy has won | Copies also win by chance under overload, and then all go at once: up to 4.5 sends, and closes up to 725 rounds late |
| A session moves evidence from a queue of 2 s to any idle validator | With limited links, 40% to 58% of capacity instead of 27% to 46%. With limited CPUs or disks, up to 2.1 sends for no gain |
| An author opens no fragment while 12 commits await its evaluation | At most 3 points of goodput, in 2 of 6 seeds |

## What remains

With limited links the simulator reaches only 34% to 49% of capacity. Blocks take a fifth of such a link. And the whole load fits in the
sessions' initial windows, so it goes to the four nearest validators, whose uplinks then set the rate. The copies had hidden that by spreading the load.

With 64 sessions or more, some seeds still send each proof five times: the first timeout, after 350 ms, comes before any validator has measured a
queue. The tests therefore allow 6 sends. [Real processes](overload-measurements.md) meet the targets.

A burst of 18,000 proofs a second in one instant saturates even unlimited links, while the congestion windows grow. At 20 rounds before the deadline, it postponed the close by 101 rounds.
