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
