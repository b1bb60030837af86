# After `recover`, a lost operation was reported as applied

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A lost named refund or release was "applied earlier" once 65,536 operations had followed. A lost customer was never set, and lost deposits of release 0.4.0 were called credited. In reverse, a kept operation that validators had forgotten was applied again.

**Cause.** A run was checked only by its last row, and only while validators retained it. Unnamed runs of earlier releases were not checked.

**Fix.** Each record names the operation that it depends on, and the log gives the last one that a recovery has kept. A partly discarded file now resumes instead of being refused. See [the design](../../market-results.md).

**Test.** `repetition_after_a_recovery_applies_exactly_what_was_discarded` and `discarded_rows_in_the_journal_of_an_earlier_release_are_credited`.

**Cost.** A repeated command searches the log.
