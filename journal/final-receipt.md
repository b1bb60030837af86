# Making a response's receipt final

**Problem.** A response was answered under terms that one validator had streamed. Witnesses promise without reading the evidence, so its receipt was provisional until a certified status showed those terms.
On 100 machines the confirmation's p99 was 4,305 ms, against the receipt's 412. With a Byzantine author, `bench` counts the receipt only at that confirmation, so that mix's p99 was about 3.5 s.
The target was a confirmation within 10% of the receipt, with a challenge latency (p99 2,324 to 2,712 ms on those machines) below 3,500 ms.

## Options

All figures in this table are computed, for 5,000 challenges a second and for 50,000.

| Option | Challenge latency | Why not |
| --- | --- | --- |
| Poll the status sooner | Unchanged | No status has the terms before the next certificate, so the confirmation stays 1.4 s behind. Three polls per interval had already [saturated slow links](bugs/sdk/confirmed-on-streamed-terms.md) |
| Stream each opening with its path to a checkpoint. This was the plan | Up to 1.4 s more, so a p99 of 3.5 to 3.9 s | A second of responses arrives in one burst. At tenfold that is about 25 MB, or 380 ms of a link's spare capacity, added to the receipt itself. Each daemon also needs a BLS verification (1.5 ms) per challenge |
| Push the certified status when it changes | The same | It needs no new format and no hashing, but has the same bursts |
| The same, with intervals that end just before a checkpoint | 0.6 s more | The bursts remain. Pacing the stream removes them, but costs the second again, and the last openings would arrive after their window has started |
| A checkpoint every 5 rounds | 0.9 s more | It doubles the pairings, the status trees and the archive, and only halves the bursts |
| A receipt that binds the terms: a fragment names a root of the openings, and a witness promises only if its own ledger has it | Unchanged | A receipt would wait for a quorum's evaluators. It now waits for none, which is what keeps it fast while validators are starved or catching up. Streams could still invent challenges, so every defence would stay |
| A BLS certificate per commit | 0.3 s more | Ten pairings, signatures and aggregations a second take about 0.04 core of a budget of 0.45 |
| **Ed25519 endorsements of each commit's openings, by more than 1/3 of stake** | 0.2 s more | Chosen |

The plan had taken for granted that terms need a quorum. They do not: a commit is final once one honest validator has evaluated it, so more than 1/3 of stake is enough, and no checkpoint is needed.
Openings then leave at the pace of commits, as before.

## Decisions within it

- **The ledger has no part.** The tree is built from a commit's output, and endorsements ride in blocks without being evaluated. So snapshots and checkpoints are unchanged, and a lost endorsement costs only time.
- **No hash chain over batches.** With one, a block would need only its newest endorsement, but the chain would be replicated state, and signers of different batches would have to be combined. A block carries up to 8 instead.
- **The fallback is the status.** A validator endorses no replayed commit, and keeps 64 batches, which is 20 MB of trees at tenfold. Keeping a whole window would take 200 MB. It sends any other opening without a proof once its own status shows it, and the session then fetches that status.
- **A validator verifies what it serves,** in one batch of the fewest signers, and one by one only after a failure. Otherwise one Byzantine signature would make honest streams look forged.
- **A client caches by batch, and not by signatures,** because each validator selects others. So it caches only successes.
- **The leaf has the slot's content.** A streamed challenge of a slot that has left the provider needed a query to more than 1/3 of stake, and now needs none.
- **The window does not shrink.** It starts when a certificate is ordered, and no validator's vote precedes its endorsements.
- **A status can now overtake the stream,** by the two rounds of an endorsement. A session would have blamed an honest validator for hiding the challenge, so it blames only for openings that are four rounds old.

It deleted `ProvisionallyConfirmed`, three stages of an obligation, the permits and the lower priority of streamed claims, their refutation and expiry, the early polls for terms, the heartbeats' exemption, and the benchmark's second receipt latency.
One rule stayed: a stream is closed after 256 useless events, because replays of true openings can still fill a slow link. It [was not enough](bugs/sdk/unendorsed-openings-flood.md).

## Measured

`tools/scale-model`, 3efdfc28 against 168890ae, three alternating runs each, in ms. `healthy` ran on four cores of a busy machine, and the others on an idle one with 32. Every run had exact verdicts.

| Scenario | Receipt p99 | Confirmation p99 | Challenge p50 | Challenge p99 |
| --- | --- | --- | --- | --- |
| `healthy`, before | 288 to 390 | 3,965 to 4,028 | 1,317 to 1,384 | 2,413 to 2,505 |
| `healthy`, after | 288 to 319 | 288 to 319 | 1,415 to 1,466 | 2,181 to 2,802 |
| `byzantine`, before | 3,432 to 3,461 | 3,985 to 4,035 | 1,411 to 1,419 | 2,920 to 2,941 |
| `byzantine`, after | 557 to 559 | 554 to 557 | 1,479 to 1,503 | 2,849 to 2,980 |
| `tenfold`, before | 298 to 305 | 3,981 to 4,004 | 1,416 to 1,423 | 2,294 to 2,580 |
| `tenfold`, after | 298 to 302 | 298 to 302 | 1,501 to 1,513 | 2,531 to 2,814 |

Endorsements add about 90 ms to the median challenge, half of what was expected. In `tenfold`, which has 5,000 challenges a second, a validator took 0.54 to 0.57 core instead of 0.55 to 0.60, and about 15 MiB more.
On the busy machine, `byzantine` had a receipt p99 of 577 to 595, and a worst 5 s of up to 1,033. Nothing was measured with 100 validators, where a batch has up to 34 signatures instead of 4, or with 50,000 challenges a second.

## Four bytes moved two simulator tests

The first encoding gave every block a count of endorsements. Two scenarios without any challenge then failed, because those 4 bytes shifted their timing. A block without endorsements now has its former bytes,
so both run as before. Their margins remain thin:

- `revealed_history_pauses_commits_for_less_than_a_second` paused for 1.05 s. Eleven other seeds gave 0.79 to 0.91 s, so its limit does not hold for every timing. With 580 more bytes in `max_payload_bytes` it was 1.22 s, which is why endorsements use only the room that a block has left.
- `return_after_a_short_pause_disturbs_no_client` saw two plain receipts in the first 4 ms in which a returning validator reported `ready`. Ten runs with the former bytes had none. The cause was not traced.
