# Copies for a silent validator, and none for a slow network

## Problem

While every quorum needs a slow validator, all receipts are late and all mempools are empty. The load table so showed an idle network, and each session sent three copies after 350 ms.
That added 30% to 62% to the load, although no validator could be faster. A silent validator, in which a copy does help, cost a timeout, then a table's timeout, then a second table.

## Decision

A copy costs all 100 validators its bytes, and a load table costs one validator 100 bytes. So the session asks before it copies, and it asks the question that matters: *how long would a receipt take there?*
Each author measures that on its own fragments, including the oldest that still waits, so the figure rises as fast as the client's own wait.

| Controller before | After |
| --- | --- |
| A table of four cases, by the queue of the own validator and of half the stake | One comparison with another validator's `receipt_delay` |
| A window for copies | A budget of a tenth of the sends, against false tables |
| Tables from alternating sources; a rule for silence under saturation; one for `undecided` | The source of the table is the target of the copy, so a false table affects only its source |
| Urgent checks, wide queries, and limits on timeouts and backoffs in the last 16 rounds | One more condition of the fallback, which also decides per validator |
| Three copies after a plain receipt, once a table had arrived, and then a wait for a status | One copy at once, up to three times |

| Option | Why not |
| --- | --- |
| A timeout from a high quantile of recent receipts | A daemon has a receipt every few seconds, or none. It cannot tell its first slow one from a slow network |
| A budget alone | Each of 40,000 daemons starts with credit, so all would copy at the onset of a slowdown |
| Wait 1 s for a validator that answers others | It needs a shared client, and it delays the escape from a slow disk or a selective censor |
| Add the quorum's delay to `stall_delay` | A slow validator's table would then show everybody as slow, which needs a second table to refute |
| A copy that the validator refuses if it is slow | It saves a round trip to a nearby validator, but uploads 32 KiB over a link that may be the cause |
| Ask three other validators at every timeout | Three handshakes per daemon at the onset of a slowdown. Only silence justifies that |

## What failed

- The first version copied to any validator that promised less than the wait. With tables that reported 2 s of queue and no answers, 40 batches made 440 copies. A saturated validator now gets none.
- An answer to evidence cleared the mark of an open request for a table, so the table of the validator that had just won was ignored.
- With 4,000 separate clients on too few cores, one validator served 18,000 probes and 5,000 new streams to 400 clients. Every API was slow, so each client's own validator looked silent beside whichever answered first. Silence is now relative to the other table's delay, and an open request for a table is repeated only after 1 s.
- An urgent copy first needed only an idle target. In a simulated overload that left three of ten validators idle, each got the whole backlog, for 4.3 sends per proof. Its table must now show an idle majority too, as under the old rule.
- With 4,000 seeds, 9 of 383,000 modeled obligations missed. I suspected the new rules, but the model's client had a `session_count` of 0, and so never [walked](bugs/sdk/challenge-hidden-by-chance.md). With 1, none missed.

## Measurements

On the scale model, in the dev profile, before the validators' own flow control changed. The two builds ran side by side on six cores of a machine with a load average of 130 to 780, and differ in a few unrelated commits.
The generator lagged by up to 667 ms, so most runs would not count for a target. Each cell lists every run, and all had exact verdicts.

| Scenario | Build | Receipt p99, ms | The 5 s of the fault's start | Refused challenges | Sends each |
| --- | --- | --- | --- | --- | --- |
| `pause` | Before | 584; 419; 841; 369 | 1,438; 1,268; 2,535; 1,182 | 30; 0; 2,692; 0 | 1.03 to 1.07 |
| | After | 474; 2,623; 631; 372 | 701; 675; 1,057; 662 | 0; 1,738; 49; 0 | 1.02 to 1.10 |
| `starved-pause` | Before | 3,387; 3,224; 3,471 | 4,714; 6,836; 6,820 | 6,053; 8,783; 9,276 | 1.20 to 1.24 |
| | After | 2,505; 1,800; 1,786 | 2,290; 1,619; 1,999 | 8,800; 5,610; 9,226 | 1.13 to 1.19 |
| `starved-double` | Before | 3,670; 3,060; 4,219; 4,563 | | 32,443; 33,106; 29,550; 35,700 | 1.23 to 1.26 |
| | After | 2,671; 2,994; 4,084; 1,458 | | 25,188; 13,233; 17,116; 9,787 | 1.11 to 1.14 |

The run with 2,623 ms had 4,379 in the seconds after the validators resumed. I did not find out why.

With 1,000 providers that each have their own client and a heartbeat sample of 16, on later validators, one run each:

| Scenario | Receipt p99, ms | Worst 5 s | Sends each |
| --- | --- | --- | --- |
| `kill` | 334 | 608 | 1.02 |
| `pause` | 562 | 750 | 1.03 |
| `slow-disk` | 356 | 1,132 | 1.03 |
| `slow` | 675 | 1,634 | 1.06 |
| `byzantine`, to the covering receipt | 314 | 877 | 1.05 |

`slow` misses both targets, 600 and 1,200 ms, and I did not trace it. 4,000 separate clients need more than six cores in the generator, and those runs measured only the generator.

## A p99 of 3.5 s that no provider had

`byzantine` gave 3.0 s before and 3.5 s after, but 600 to 800 ms while its faults were active. The high figures were those of the seconds in which every validator behaved. `bench` takes such a validator to be dishonest for the whole run,
and ended a response's latency at its final confirmation, which waits for a status. The response had a covering certified receipt all that time, exactly like one from an honest author.
`bench` now counts that receipt, if the confirmation upholds it without new evidence. **That corrects the measurement, and is no gain.**
A [second reading](review-outage-evidence.md) moved that figure to `covering_receipt_latency_ms`, so that `receipt_latency_ms` keeps its definition.
