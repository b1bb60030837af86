# Old misses evicted a slot after one more

**Found by** a model that wrote none of the product, in random records of real processes. `eviction_miss_count` went from 2 to 0 and back. A slot missed the last period before, proved all periods between, and was evicted for its first miss afterwards.

**Cause.** The close of a period rebuilds the counts from its misses, and returned before that if the parameter was 0. So no proof reset a count.

**Fix**, in protocol version 6. An epoch that follows one without evictions starts with no counts. Clearing them at each close would have missed a chain whose upgrade and change of the parameter fall on one checkpoint, because that close is still under version 5.

**Test.** `misses_before_periods_without_evictions_do_not_count_after_them`.

**Cost.** None.
