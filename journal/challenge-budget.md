# Shedding only the excess

**Problem.** Any saturation of 1/3 of stake made every validator refuse nearly all challenges until 96 rounds after it. One second of saturation so refused ten seconds of a load that the network could carry.
In a lasting overload, the network filed a burst, drained it, and then stood idle for the rest of the hold: `overload.toml` filed about 100,000 challenges in one interval of 5 s and 10,000 in the next.

The idle hold had a purpose. A large provider's windows open only while validators are unsaturated, so [without it](overload-drain.md) small providers starved a large one until it was slashed.

**Decision.** A token bucket at the validator's own mean rate of admitted challenges. It refills in the hold, and not while evidence waits. The mean includes the drains, so it stays below the capacity, and the hold keeps spare capacity
without being idle. It replaces the blanket refusal, the reserve with its mempool class, and the customers' interval for it. The allowance stays, because a flood empties the bucket.

## Options

A round-level model has responses that follow after 20 rounds, and saturation from a backlog of 3 rounds. The figures are the share of the capacity that is used, and the longest saturation in rounds after the capacity has halved.

| Refill in saturation, in the hold, as multiples of the mean | 1.2 times the capacity | Twice | Five times | Longest saturation |
| --- | --- | --- | --- | --- |
| 0, 0, without a bucket (before) | 27% | 30% | 47% | 207 |
| 0, 0.95 | 74% | 73% | 82% | 243 |
| **0, 1** | 78% | 78% | 84% | 248 |
| 0, 1.1 | 88% | 87% | 89% | 249 |
| 0, 1.3. The pause never ends | 82% | 82% | 82% | 254 |
| 0.5, 1 | 92% | 92% | 94% | 909 |
| 0.95, 0.95 | 98% | 99% | 99% | Never ends |

These are alternating runs of `overload.toml` with one period of 1,100 rounds, in the dev profile on four cores of a machine that was compiling. All had exact verdicts.

| Refill | Challenges filed a second, from 15 to 55 s | Slowest receipt, s | Rounds by which the period moved |
| --- | --- | --- | --- |
| 0, 0 | 10,920; 13,649; 16,405 | 2.5; 1.8; 1.8 | 540; 471; 564 |
| **0, 1** | 20,762; 19,809; 30,125 | 2.5; 2.1; 2.0 | 1,195; 854; 135 |
| 0.5, 1 | 18,842; 22,727; 23,697 | 7.1; 3.8; 3.1 | 477; 859; 863 |

We expected the last row to win, as in the model. It filed no more, and receipts took longer. A refill above the mean would let the mean rise in a pause, which ends the argument that pauses end.

| Other option, not built | Why not |
| --- | --- |
| Admit while the unanswered openings are fewer than the evidence of the last 40 rounds | That window keeps validators saturated, so a large provider gets only an equal share for good, and the pause never ends |
| Additive increase and multiplicative decrease, also outside pauses | The signal lags by 2 s, so probing must stay within 10% to avoid a pause. After a stampede of proofs it would then refuse a normal load for minutes |
| Forgive only the first rounds of a saturation | It leaves a lasting overload as it was |
| One bucket on the ledger's count of filed challenges | That count lags by a commit, so all validators would admit in bursts |

**Cost.** The hold is no longer idle, so it is renewed more often, and a flood delays verdicts for longer, within `max_pause_rounds`.

**Most refusals had another cause.** With the bucket, the scale model still refused 791 challenges in `starved-pause` and 1,316 in `starved-double`. A temporary log showed that 3,183 of 3,250 refused items had met the ledger's
limit on one provider's openings, nearly all without any congestion. The largest provider is at about 92% of its limit (computed), and an opening counted for a number of rounds, so slow rounds lowered the allowed rate.
Version 5 now scales the count by the commit time that the unclosed challenges span. The unanswered ones still count in full, so no backlog grows. A moving average of the round time would have needed less state, but
has forgotten two thirds of a slow phase while its openings still count. Letting every provider that keeps up have twice the limit would have let customers starve its proofs.
Both scenarios then refused none, in one run each.

**The reserve was missed.** Without it, the other customers beside a flood filed 68 challenges in `customer_that_fills_the_limit_on_openings_displaces_no_other`, against 110 before. Admission now stops the customer that holds
twice the room left under the ledger's limit, and the others file 190. The ledger rejects 12 of theirs, which admission had refused before, so the test now counts what they file.

## Single runs with both changes

| Run | Result |
| --- | --- |
| The scale model on links of 33 Mbit/s, at its load and at twice that | 1,655 and 1,631 receipts a second. At twice the load, about 880 proofs and 190 challenges counted a second, against 673 and 500. Receipts were normal within 10 s of the last proof, and no honest provider was slashed. The first load is sustained, but may not be the highest that is |
| `proof-overload.toml` on links of 20 Mbit/s, before the second change | Exact verdicts, and 350 paused rounds |
| One provider sends a burst of 16,000 proofs every 8 s | 578 of 665 rounds were paused, and its response counted after three windows |

The last is unchanged in kind. A block's flag does not say whether it reports a burst or an outage, and a shorter hold would return less than the time that detecting an outage takes.
