# The log stayed above a lowered limit

**Found by** a model that wrote none of the product.

**How it showed.** 46 MiB with `max_log_bytes` of 16 MiB, for good.

**Cause.** A pruned 32 MiB file was reused as a 2 MiB segment without being shortened.

**Fix.** Pruning shortens the file, in paced steps.

**Test.** `log_shrinks_to_a_lowered_limit`. Both original scenarios now stay at 16 MiB.

**Cost.** None.
