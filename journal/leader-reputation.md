# Leader waits and reputation

**Problem.** Every proposer waits for the previous round's leader. With leaders drawn by stake alone, a leader in
Tokyo holds up the other four regions: 12.5 rounds/s and a p99 of 440 ms until a block is secured.

**The score** is the stake that cites an author in the very next round. Scoring leaders by their own commits was
rejected without being built: leaders are waited for, so distant ones commit too, and 20 commits sample only a
fifth of 100 validators. Citations give a sample of every author in every round. Scores in percent of the best:

| Update | Frankfurt | London | Washington | Dallas | Tokyo |
| --- | --- | --- | --- | --- | --- |
| First (commit 20) | 73-84 | 80-86 | 100 | 80-85 | 31-39 |
| Commit 440 | 67-77 | 90-91 | 100 | 56-61 | 16 |

All 20 Tokyo validators were demoted at each of the 22 updates.

**Gain alone** (57a5c58; `wide_area` benchmark, virtual time; latencies are p50 / p99 in ms):

| Demoted below | Healthy: rounds/s | Secured | Commit | 32% killed: rounds/s | Secured | Commit | 32% broadcast to half: secured |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no reputation | 12.5 | 220 / 440 | 377 / 603 | 8.0 | 332 / 497 | 571 / 695 | 424 / 817 |
| 1/2 of the best | 15.4 | 190 / 325 | 306 / 453 | 7.8 | 334 / 497 | 572 / 701 | 336 / 756 |
| **3/4** | 15.6 | 191 / 318 | 306 / 447 | 7.9 | 333 / 496 | 571 / 699 | 277 / 710 |
| 9/10 | 15.3 | 193 / 330 | 308 / 511 | 7.9 | 331 / 496 | 574 / 918 | 258 / 753 |

Blocks stay at 224 bytes. 3/4 has the best p99 until secured. It also demotes Dallas and most of Frankfurt, which was not
expected; the limit of half the stake bounds that. With 32% killed the quorum needs Tokyo in every round, so no ranking
helps. The first 20 commits have no reputation, and the p99 of the first 3 s stays at 499 ms.

A validator that splits the vote only when it leads hardly loses citations, so a skipped first rank also halves its
score for 1,000 commits. Lower ranks are not penalized, because nobody waited for them.

**Whom to wait for.** The starting design waits for validators heard from within the timeout plus one interval. A
validator that is catching up is heard from all the time, and after one timed-out round everyone looks silent. The timeout
therefore runs from the quorum of the first round that the author has not delivered, which covers silent, slow and
lagging authors with one rule. In the 2 s after 32% of stake fails, the secured p99 is 496 ms if it is killed (as in the
steady state) and 667 ms if it is paused, which is one timeout.

**Unshared exclusions.** If only some validators saw an equivocation, only they stopped citing its author, so the rounds
that it led split. Relayed proofs ended that ([equivocation-budget.md](equivocation-budget.md)).

## Leaders that force an indirect commit

**Problem.** A leader can send its block and its vote so that some, but no quorum, of round r + 2 certifies it. It is then committed
through an anchor, three rounds late, and the penalty covered only skipped leaders. In a constructed DAG of 2,000 rounds nobody was demoted.

| Option | Outcome |
| --- | --- |
| Penalize when the local decision was indirect | Forks the ranking: the same leader is direct at one validator and indirect at another. Not built |
| Stop voting for such a leader, so that the old rule penalizes it | Needs no new version, but validators that disagree split its vote, which is the harm itself. Not built |
| **Count its certificates among the committed blocks** (804c0bd) | A function of the commits. Four tallies of two flags per validator |

The count closes with the first leader of round r + 4. At r + 3 only the fastest quorum of round r + 2 is ordered, which Byzantine
non-voters could join to frame an honest leader. At r + 5 the attacker could publish the missing certificate late, and keep two of its three rounds.

**Cost alone.** Every latency, round rate and byte count of the `wide_area` benchmark's seven scenarios is identical before and after.

**Compatibility.** I first took this for a local fix. The ranking decides the commit order and is part of every certified snapshot, so replaying
a version 1 log under the new rule could diverge. The rule therefore needs genesis version 2, and the tallies are encoded without a length prefix, so a version 1 state keeps its bytes.
