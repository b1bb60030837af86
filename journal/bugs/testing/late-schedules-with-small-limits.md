# Two schedules with small limits miss their time limits

Found by the simulator. Both are fixed, the first below and the second [elsewhere](../consensus/few-fragment-requests-in-flight.md).

| Seed | How it shows | Cause | Its expected failure then |
| --- | --- | --- | --- |
| 12018708 | No commit for 18 s, while rounds advance slowly | `backlog_bytes` is 1, so each sync drops the blocks that arrive meanwhile. It passes with the former minimum of 32 KiB. So that minimum did hide a failure, but no node can have such a value | `known_issue_backlog_limit_of_one_byte_delays_commits` |
| 12023931 | A validator with an empty disk is not ready after the allowed 78 s. It gains about 180 commits every 10 s | Not traced. The steps suggest a timeout in each request. It also fails on 4bef368 | `known_issue_catch_up_on_an_empty_disk_is_late` |

They come from a sweep of the 100,000 seeds from 12000000 on, at c49882d and fec8d28, which have the final ledger rules. No safety check failed. Its four other failures:
12014650 and 12092640 [wait for a late signer](late-signer-wait-outlasts-its-fault.md). In 12055769 validators withhold their support, and an [upgrade is late](upgrade-late-in-random-schedules.md); it was not traced further.
In 12083042 the SDK misses a proof in version 2, with one item per block. It passes with larger blocks, and in version 4.

## The fix for the first

After its conversion to version 5, the schedule passed with its own seed. But 1 of 800 other timings failed, and the longest pause between commits was 46% of the limit in the median and 89% at the 99th percentile.
A block that arrived during a sync was dropped, and came again only with its author's rebroadcast a second later. The log now takes two rounds of blocks whatever the limit, as other limits admit one item.
The same percentiles are then 16% and 18%, in 100 timings. A slow disk or evaluator still drops blocks, so the simulator still reaches that path. A node's limit is far above two rounds, so nodes behave as before.

Holding the messages until the sync ends was rejected: they would share a queue with the answers that a full backlog can be waiting for. Excusing the pause in the check would have made it weaker.
