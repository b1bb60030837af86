
## The fix for the first

After its conversion to version 5, the schedule passed with its own seed. But 1 of 800 other timings failed, and the longest pause between commits was 46% of the limit in the median and 89% at the 99th percentile.
A block that arrived during a sync was dropped, and came again only with its author's rebroadcast a second later. The log now takes two rounds of blocks whatever the limit, as other limits admit one item.
The same percentiles are then 16% and 18%, in 100 timings. A slow disk or evaluator still drops blocks, so the simulator still reaches that path. A node's limit is far above two rounds, so nodes behave as before.

Holding the messages until the sync ends was rejected: they would share a queue with the answers that a full backlog can be waiting for. Excusing the pause in the check would have made it weaker.
