# Queries of the history hung on a frozen disk

**Found by** a model that wrote none of the product, once, with `fsfreeze`.

**How it showed.** `/health/ready` named the stalled threads, but `/v1/slashes` gave no answer until the disk thawed. In a rerun, that happened in one of three freezes: the one that also stopped the `archive` thread.

**Cause.** A stalled validator still serves what is certified, so it runs the query before it decides on `not_ready`. The query waited for the database, without a timeout.

**Fix.** While a thread is stalled, a query of the history or a read of the slash stream fails with `not_ready` after 1 s.

**Test.** `a_history_query_that_hangs_fails_during_a_stall` occupies the query threads, and fails without the fix. In three runs of the finder's script, which has no control, all nine freezes gave answers, also the three that stopped the `archive` thread.

**Cost.** During a stall, a query that is merely slow fails too. Without a stall there is still no timeout.
