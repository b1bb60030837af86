# Independent review of consensus

**Method.** A model that wrote none of the code read all of `crates/consensus/src`, and the validator's startup, commit catch-up, peer budget,
pacing and vote outbox. For each limit, truncation and timer it asked what less than 1/3 of stake or a power cut can put there. Each suspicion
got a test that failed before its fix. Findings 3 and 4 came from the trace of a failing simulator schedule.
It found no fork of the order, broken secured block or panic.

| # | Execution | Before | Fix | After |
| --- | --- | --- | --- | --- |
| 1 | An unacceptable chain occupies a parent's position. Its invented parents fill the 256 queries, which were truncated by round, and two large twins fill each history answer | The digests of honest blocks were never requested | Queries keep the order of discovery | At most 3 round trips |
| 2 | A chain of 55 blocks is revealed to some validators only. With twins, two validators can repeat that in every round | 56 round trips | An answer adds the uncommitted ancestors below the last leader | At most 4 |
| 3 | 33 sources never answer, and each parent that the honest one delivers resets its fanout | Over 15 s for 8 blocks | A source's time is that of its oldest block | Under 4 s |
| 4 | In a stall, excluded equivocators are sources again | They could be asked first | They rank last | |
| 5 | Faulty leaders three rounds apart are each other's anchors | At 26 rounds the leader timeout was 16 s, which each could spend | Fast growth counts from the highest decided leader | 250 ms |
| 6 | A stall of 1 s recurs within `gc_depth` rounds | The equivocation budget rose without limit; the sixth stall admitted 20 MiB | The largest growth of one stall applies | Never admitted |
| 7 | A power cut keeps a block from catch-up without its commit, and its twin is then accepted | The next restore lost the twin's descendants, own blocks included | Parents up to that round are logged with digests | Restored |
| 8 | 30% of stake gets half of the stake penalized, by withholding certificates, and then splits its own votes | It led 360 of 600 rounds, and 273 closed over 9 rounds late | The latest penalties are demoted first (genesis version 2) | 0 and 0 |
| 9 | 1,410 waiting blocks cite one tree of 1,022 twins | 81 ms per sweep (measured once; no test) | Only unapproved twins are approved | 10 ms |

For finding 2, sending what the requester's latest block does not reach would be exact, but costs the server a traversal of the whole uncommitted
DAG per request. Sending what the server never cited would duplicate up to a third of the parents in ordinary fetches. Neither was built.

In the `wide_area` benchmark, with 32% broadcasting to only half, the commit p99 went from 1,279 to 898 ms and the bytes per block from 429 to 475.
Healthy latencies moved by about 2% or less. That covers every change since the previous measurement; the fixes were not measured alone.

## What remains

These are by reading, not by test.

- The bounds on withheld history are large. Each faulty validator can reveal `gc_depth` blocks of 2 MiB at once, and each of their blocks may
  bring 1,024 twins. An exposure after that stalls commits for 1 s per 10 MiB ([equivocation-budget.md](equivocation-budget.md)).
- The ranking is public, so a coalition can behave until it leads a long series of anchors. It can still get honest leaders demoted beforehand.
  A version 1 chain has neither the penalty for indirect commits nor the fix of finding 8.
- Sweeps over the waiting blocks are charged to no peer's budget.

## Strictness of the tests changed since b134e3c

| Test | Judgement |
| --- | --- |
| `twin_history_stall`, `one_validator_cannot_grow_the_dag_while_rounds_stall` | Same execution and assertions as the reproductions |
| `floor_deadlock` | Same, but it tolerated 120 s and a restart. Now every honest validator must commit 20 rounds within 10 s |
| `leader_that_is_always_committed_indirectly_is_demoted` | Same, but any demotion passed. Now only the attacker, in 95% of the rounds, none of them late. Requiring no late round at all was wrong: 4 occur while it is not demoted |
| `Observer` | Its peers announce the highest floor, so the model test never had a shared floor below the own one. One more view per DAG has |
| Retained far blocks (128 to 2,048) and twins (87 to 1,024) | Higher counts, but exactly the new limits in bytes. The twin count must now also stay constant, where it could grow by 4 a second |
| Fetch rate limit | Removed with its mechanism. The tests of the peer budget flood the same request |

## Review of the credit and fetch changes

A model that wrote none of 786a3f2, 365b5e7 and a2cfa6d read them, and traced three simulator failures.

| Execution | Effect | Fix |
| --- | --- | --- |
| 6 of 21 validators fork, and fetches take longer than the leader timeout (seed 30650 at aec76ff) | A block that cites an equivocator arrives late, so its peers time out and cite one too. An occasional decided round keeps the timeout from growing | A quorum without equivocators is awaited for four timeouts |
| A faulty source answers each request with another block | Each delivery renewed the timeout, so it kept the query and its rank | The timeout keeps running |
| Requests are lost while new ones follow within 300 ms | No probe is sent, and later answers count for the lost requests | Requests do not postpone the probe |
| Honest chunks take 7 s, and faulty peers send false snapshots | Each resets all latencies, so no timeout ever covers an honest chunk | Only a verified snapshot resets them |
| 13 small members reveal large blocks in every round (seeds 4096 and 39714 at 53fcd6c) | They complete quorums before honest blocks do, and each relay delays the next honest block | **Partial**: credit by stake, and four timeouts for the first overdraft |

**Forks.** The first guess was that excluded stake ends the wait through "a quorum has proposed". Three seeds of a reduced schedule refute it.
The failure also needs slow fetches: without `backlog_bytes: 2`, at most 3 rounds are uncommitted.

| Version | Most uncommitted rounds |
| --- | --- |
| Before | 21, and two failures at 37 |
| A quorum of proposals does not end that wait | 21 to 30 |
| Four timeouts, with or without that change | 6 |

**Reveals in every round.** `RevealHistory` counts rounds that it cannot sign, such as those before the epoch, towards its minimum of 48.
It then reveals at every occasion. That is a valid attack, so the move is unchanged. With the stakes and limits of seed 4096 and a minimum of 1,
the longest commit gap of each of 60 runs was:

| Version | 8 KiB blocks: p50 / p90 / maximum, s | 3 KB blocks |
| --- | --- | --- |
| Before | 6.0 / 10.4 / 15.6 | 4.4 / 6.8 / 8.6 |
| Credit by stake | 5.2 / 8.6 / 10.2 | 4.4 / 8.2 / 9.8 |
| **And up to three more timeouts for an overdraft** | 2.4 / 4.8 / 9.8 | 4.6 / 7.0 / 9.6 |
| Four timeouts for every shared credit, parents ordered by cost per stake | 0.8 / 4.8 / 6.0 | 6.0 / 10.6 / 13.2 |

With round trips of up to 600 ms the median is still 9 s, and 1 of 40 runs fails. Pipelined requests and a longer wait for received blocks did not help.
A smaller credit during stalls helped little. The coalition's blocks fit their authors' credit, and nothing withdraws it after a relay.

**Withdrawing credit (98243b9, removed).** An author lost its own and the shared credit for 64 rounds once more than 1/3 of stake had fetched its blocks from
this validator. These are 48 runs with the configuration of seed 39714, its Byzantine faults 100 rounds earlier, and a minimum of 1:

| Who loses credit | Longest commit gap: p50 / p90, s | Runs over the 17.8 s limit |
| --- | --- | --- |
| Nobody | 12.2 / 17.6 | 12 |
| Authors that 1/3 of stake fetched | 12.2 / 17.2 | 10 |
| Authors that any peer fetched, also as leaders | 12.0 / 16.4 | 8 |
| The coalition, by an oracle, after 4 uncommitted rounds | 12.0 / 17.4 | 11 |
| The coalition, by an oracle, always | 2.4 / 2.4 | 0 |

So withholding credit works, but only before the first relay: after it, honest blocks are late, and overdrafts cause the next relays. Learning from fetches is too late,
and honest large blocks are fetched too. A validator must know that peers hold a payload before it cites it. That needs payloads that are
sent and acknowledged apart from blocks.

**Not confirmed.** With 1/3 of 31 or 64 validators broadcasting 2 MiB blocks, an honest author's blocks of twice the target size commit within 0.6 s, after 1.3 s for the first.
By reading, the snapshot's minimum rate never recovers within an epoch, so after five slow sources only the 10 s timeout per chunk applies.
