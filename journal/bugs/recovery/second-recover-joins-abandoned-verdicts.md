# A second `recover` could import verdicts that the first had abandoned

**Found by** a model that reviewed `recover`, by reading.

**How it showed.** The own directory is a backup of an abandoned history, and the copy has a gap that reaches above it. The abandoned records then filled the lower part of the gap, where no digest links them to the copy.

**Cause.** Across a gap, only the counters of two records can be compared.

**Fix.** `recover` refuses if a [cutoff](abandoned-blocks-halt-chain.md) of either directory abandons the newest checkpoint of the other. It also copies the customers of challenges with the records that it keeps.

**Test.** `second_recovery_joins_no_verdict_of_the_history_that_the_first_abandoned`. No script showed it on a real node.

**Cost.** None. Before protocol version 4 there is no cutoff, so only the backfill from a peer reveals such records.
