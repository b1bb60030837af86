# An independent test of the final receipt, `unknown_key` and the shorter hold

A model that wrote none of the product read the three changes, and ran networks of four real validators on six cores of a busy machine. It compared the daemons' logged events with the certified misses and slashes.
The build was main as of b3e9f346. No confirmed response was missed, and no overload caused a false slash.

## Findings

| Finding | Evidence | Cause |
| --- | --- | --- |
| A stream source that invents openings without a `path` was never blamed | In 40 s the daemon opened 35 streams at that validator, which sent 5.0 MB, and asked for 69 statuses. A source that only hides got 1 stream, with 18 statuses. The build before the final receipt also left the liar after 1 stream | Such events counted as new, so they closed the stream without suspicion, and a closed stream is not blamed for hiding. The two tests that pinned this were deleted with the defences against invented challenges |
| The same source got an honest daemon slashed on a downlink of 256 kbit/s, with a window of 80 rounds | 8 to 24 of about 36 challenges were missed in 4 of 4 runs, and none in the control. Windows of 150, 300 and 600 rounds, and links of 500 and 1,000 kbit/s, had no miss in one run each | One stream may have 2 MiB in flight, which is 65 s of that link. Its queue held 2.3 s, so statuses and receipts timed out |
| `challenge --from-csv` did not name a wrong key while its first validator was paused | It printed `undecided` after 7 to 10 s. The control printed `invalid_signature` after 0.2 s | The key check asked one validator, and took a timeout as a pass. The list then hid the reason `unknown_key` |

**A wrong guess.** The slash first looked like a result of the missing blame. The build before the final receipt had it too, in 3 of 3 runs.

**The fixes.** The first two findings are [fixed](bugs/sdk/unendorsed-openings-flood.md), and the third is a known issue. The first fix counted events, so padded events still caused slashes in 2 of 2 runs, and padded comments in 1 of 2.
With limits on lines, 8 of 8 runs at 256 kbit/s had no miss, but the daemon returned to the source up to 9 times. With the last change it left after one stream in 8 of 8, again without a miss.
Only the stream was flooded: padded statuses and other answers were not tried.

## What held

| Test | Result |
| --- | --- |
| Twelve daemons behind a proxy that dropped, delayed, replayed or reordered events, or changed a seed, deadline, content, extent, sequence or the signers. It did so at all four validators, with a window of 60 rounds | 0 of 708 challenges missed |
| The same at one validator, with a window of 100 rounds, seven kills or pauses of one or two validators, and as many daemon restarts | 0 of 708 |
| Challenges and extents through a key rotation, a slot's move and a change of stakes. Then a recovery from a backup that was 6 s old, after which the first validator replayed 68 endorsed openings of the lost history | No honest miss in 611 challenges. A provider without a daemon was slashed. In the control without replays, `/v1/challenges/stream` showed all 24 of its missed challenges before the recovery |
| Wrong and replaced keys in `challenge`, `provider run`, `withdraw`, `release`, `maintenance` and `set-url`, `retrieve`, and three market commands. Five commands also ran with the first validator paused or killed | Each named the key within 1.5 s, except `challenge` beside the paused validator |
| 20,000 forged challenges in the JSON of release 0.4.0 | All got `unknown_key`, for 0.57 and 0.58 s of CPU time. That release needed 0.47 and 0.57 s |
| `bench`, with validators that ran a tenth of the time for 2 s of every 5 s: 3,000, 6,000 and 15,000 challenges a second, with windows of 80, 40 and 70 rounds | Exact verdicts, with 89, 241 and 568 paused rounds |
| `bench`, with 12,000 challenges at once every 8 s, on validators that ran 12% or 35% of the time, with windows of 70 and 40 rounds | Exact verdicts, with 288 and 27 paused rounds |

Three attacks failed on reading. No proposal can shorten a window or change a sample count, so endorsed terms stay true across an epoch. A promise of an earlier epoch has ended before the next one seeds anything.
A stream verifies against the client's latest committee, and not against the one that it started with.

**Not tested:** a Byzantine author together with an altered stream, a committee with other members, and a whole provider that is written from the docs of release 0.4.0.

## The changed checks

- **The bounds of `bench` and the audit** are as tight as checkpoints allow after a saturation, because bursts with equal gaps give one unbroken pause and then a whole hold. After an outage they are 96 rounds looser than the rule, because a checkpoint does not state the cause.
  Neither would notice a return to the long hold. The ledger's model, the simulator's reference and `short_bursts_pause_less_than_half_of_the_rounds` check that.
- **The tests of `unknown_key`** lost no check, and the simulator's `Finality` became stricter.
- **The tests of the final receipt** lost two checks that still applied: a stream of invented openings loses its turn, and such a stream is closed. That is the first finding.

## The guarantees

Sections 4 and 7 had five statements that were stronger than the code, and all preceded their rephrasing. They are corrected:

- A validator that requests no pause can have up to 300 ms of queued evidence.
- A backlog of proofs stops heartbeats only in a period's last quarter.
- The claim about probes has exceptions for a firewall, and for `heartbeat_sample_size = 0`.
- Challenges are limited only in the paused part of a hold.
- Proofs that are marked as delayed can move a period by more than 96 rounds.

The computed probabilities, and the table's delays for Byzantine authors and restarts, were not recomputed.
