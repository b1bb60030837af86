# The SDK's policy around certified receipts

## Problem

A provider could not tell a censor's receipt from an honest one, so it waited about 2 s for a certified status. Its retries were limited by a
token bucket and three flags (`is_congested`, `is_overloaded`, `is_bulk_sender`), which guessed from latency whether the network was overloaded.
Each guess was an input that a minority of stake could steer ([slow-censor.md](slow-censor.md)). Two more faults slashed honest providers:

- A censor that served old certificates late moved the session's estimate of the deadline, so the session never resent.
- After `recover` from a survivor that was behind, a running session ignored the lower checkpoints.

[docs/guides/sdk.md](../docs/guides/sdk.md) has the rules that replaced them.

## Size

| | 3e8063d | Now |
| --- | --- | --- |
| Lines in `policy/`, without tests | 2,356 | 3,442 |
| Constants | 25 | 43 |

I expected it to shrink, and it grew. The budget, the flags, the outlier detection and the trial submissions are gone. But plain receipts and
status checks must stay for versions 1 and 2 and for late evidence, and the windows, load tables and fallback are new.

## Decisions

- **Only a status that can contradict a plain receipt moves its fallback.** A date is the minimum of arrival and the previous date plus the
  chain's own elapsed time, and the estimate starts from the session's own status. Subtracting the measured delay would have passed the one
  test, and left the estimate depending on checkpoints that say nothing about the evidence.
- **The newest status is the truth.** Checkpoints are ordered by commit time before index, and whatever the newest status shows as open is sent,
  even if it was confirmed. That also covers a certified receipt that a recovery has voided.
- **Choice, windows, tables and suspects are per session.** A shared window would throttle a gateway, and shared suspects would make a load
  generator better informed than real providers. The best recent latency is shared, so that a slow process raises all its timeouts.
- **A response is confirmed under its streamed terms.** Waiting for certified terms would cost a checkpoint. False terms are found like a hidden challenge.

## Where building proved the design wrong

| The design said | What happened | Change |
| --- | --- | --- |
| Nearby is within 25 ms of the lowest ping | On 100 machines, half of London's evidence went through Frankfurt | 8 ms |
| Upload progress restarts the timer | HTTP/2 and the kernel hide it, and windows per validator do not bound a slow uplink | A limit on all bytes in flight, and a restart while receipts arrive in order |
| A load table decides the copies | At the onset of an overload the tables still show idle validators | A window for copies, which grows only when they win |
| The second table comes from a validator drawn by stake | False tables cost 2 of 38,900 modeled obligations that started 20 rounds or more before their deadline | In the last 16 rounds, tables come from more than 1/3 of stake |
| Extrapolate the round from certificates | With rounds of seconds, every deadline looked near | A quorum's reported rounds are an upper bound |
| The fallback repeats to broken connections | After 10 s timeouts it kept every connection full for good | A failing validator gets a ping instead |

Two of my own rules failed. A refused batch went back to the head of the queue, so with room for one batch it starved all others: 2,108 of
19,100 modeled obligations missed. A probe delay that quadrupled at each `not_ready` could keep working validators avoided for a minute.

## Measurements

One run each, in the dev profile on 5 cores, unless stated. The changes were not measured separately.

| Workload | Result |
| --- | --- |
| 10 validators in five regions, `compact`, 800 submissions/s (e80f886, opt-level 1) | Receipt and confirmation p50 148 ms, p99 298 ms; 1.02 sends each |
| 20 validators, of which two censor, one equivocates and one withholds (7bc0c82, opt-level 1) | Receipt p99 463 ms, confirmation p99 457 ms; 1.09 sends each |
| 76 MB of `merkle` proofs through 20 Mbit/s (308b928, shared cores) | 94 MB uploaded, against 131 MB at 3e8063d; no slash |

Ten validators on one core, with 400,000 token proofs in 5 s and rounds of at least 50 ms:

| Commit | Proofs counted | Sends each | Honest slashes |
| --- | --- | --- | --- |
| e80f886, opt-level 1 | 105,000 after 145 s, with rounds stalled; stopped | | |
| 7bc0c82, opt-level 1: the quorum's rounds and the window for copies | Nearly all in 135 s | 64.9 | About 8,000 |
| 308b928, opt-level 2: refusals stay within the windows, and validators admit evidence while stalled | All in 150 s | 12.9 | 0 |

With 320,000 proofs in 2 s and a response window of 60 rounds, 308b928 had counted 288,000 when the run timed out at 230 s, at 21.7 sends each and
without a slash.

## A validator that is only just faster than a copy

A session suspected a validator only if it lost to a copy. One that withheld its fragments answered after the timeout but before the copy, so its
clients stayed: the p90 in Washington and Dallas was 630 to 680 ms. Now a session suspects any validator whose submission needed a copy.

| `possession-byzantine` on 100 machines | Receipt p99 | Sends each |
| --- | --- | --- |
| Before, with 5 generators | 1,032 ms | 1.21 |
| After, in a shortened run with 15 generators | 334 ms | 1.13 |

The runs differ in more than the rule. The single copy for a busy validator now prefers a nearby one, which was not measured.

## Misses that 400 seeds did not show

That rule made the model with 40-round response windows fail at seed 208. It had only exposed an older fault: with 4,000 seeds and two checkpoints per
window, 11 obligations missed without the rule and 13 with it. The window was long enough in each case that I traced. The session was waiting
for something that less than 1/3 of stake controlled, and the fallback did not help: it starts 40 rounds after the evidence is ready, and only after a first send.

| Seeds | Cause | Change |
| --- | --- | --- |
| 208, 680 | In version 2 the fallback pings with a load query. A faulty validator answered that all were overloaded, and nothing replaced that table for 10 s. It held back copies (208) and first sends (680) | Versions 1 and 2 ignore tables. In version 3, urgent evidence that finds no validator asks more than 1/3 of stake for tables |
| 2349 | Five table sources in a row were silent. One wait began just before the last 16 rounds, and the rate limit dropped the wide query of the next | Any wait that reaches into those rounds asks wide, and the rate limit defers the query |
| 7650, 10213 | The only honest validator was not eligible for first sends, as a suspect. They went one at a time through a faulty validator's window | A suspect with room is the last choice for a first send |

The first two changes were made together. They also fixed seeds 3496, 3806 and 3926, which I did not trace, and left 14 misses at seeds 7650 and 10213.
With all three, each of the two short-window tests has no miss in 12,000 seeds (575,096 obligations).

## Not solved

**Starved validators still got a flood**, until [the fallback asked them first](client-fallback.md). The aim was 1.5 sends. In an instrumented run at half the size, the fallback made 1.17 million of the
first 1.5 million sends, when 90 rounds or more were left. Overload keeps a deadline 96 rounds ahead, its certificate shows about 80, and the fallback
starts at 56. At 50 ms those 24 rounds are 1.2 s, and starved validators report their rounds later than that. So the session cannot rule out that the deadline is near.

| Option | Why it was not built |
| --- | --- |
| No fallback while tables show saturation | With one honest validator down, Byzantine ones can cause saturation, use up the postponement and withhold certificates. The fallback exists for that case |
| Extrapolate at the measured round duration | Rounds can speed up while certificates are withheld |
| Fallback copies obey a small window per recipient, which only that recipient can shrink | The most promising. It protects the rest only by postponement, like unsent evidence, so it changes a guarantee and needs the simulator's verdict |

**The simulator's smallest limits still cause misses.** At 3974888, 8 of 91,000 schedules had an SDK miss. I expected the causes above, but six of the seven seeds
that I replayed still fail at b3a174a. A node always uses the default limits, and all seven schedules lower them:

| Seeds | Limit | What the trace shows | They pass with |
| --- | --- | --- | --- |
| 1004632, 1060060, 1079208, 1094115, 1095078 | `signer_queue_bytes` or `mempool_bytes` of 1 to 4 | With a 40-round window and 1 or 2 challenges per round, validators refuse 30% to 60% of the last sends as `overloaded`. Responses wait in the session until their last rounds, or are refused throughout | Both limits at 4 KiB or more |
| 1002446, 1022105 | `block_items` of 1 in version 2 | Three honest validators order three items per round, against two challenges per round and 128 slots. They hold the proof for 60 rounds or more, and version 2 postpones nothing | The default `block_items` |

A changed limit also changes the rest of a run, so those passes are weak evidence. The first row may show a real weakness at a small scale: after
refusals a session shrinks its window and backs off, although the response deadline does not move far enough to make up for it.

A client that was started against an abandoned history follows the recovered one only once its commit times are later. A recovery that undoes an
upgrade needs a restart of the client, because a `Chain` cannot drop an epoch.

## Censors that give plain receipts

Until b1d509d, the censor of `bench` returned an invalid certified receipt. A whole client avoided it after one answer, so the earlier Byzantine figures do not
include a session's failover from a censor. It now gives only the plain receipt.

These release runs scale the workloads down to 20 validators, 4,000 providers and 1,670 submissions a second, on 6 shared cores. Two validators with 15% of stake censor,
and three more with 15% have the other faults. Each row is one run, with exact verdicts. The SDK's failover needed no change.

| Workload | Receipt p99, ms | Confirmation p99 | p99 of the worst 5 s | Sends each | Generator's lag at p99 |
| --- | --- | --- | --- | --- | --- |
| `possession-byzantine` | 368 | 368 | 535 | 1.03 | 11 |
| `possession-late-censors` | 683 | 673 | 963 | 1.07 | 49 |
| The same with 9a09fc6 | 309 | 309 | 533 | 1.03 | 5 |

The last two probably differ by the machine's load, not by the code. At 9a09fc6 the policy has 3,867 lines and 44 constants.
