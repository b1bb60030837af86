# No archive could be started after a lost range

**Found by** a model that wrote none of the product, on the real binaries.

**How it showed.** With `lost_history_ranges`, `history export` failed for good, so the remaining history could not be archived.

**Cause.** An archive always started at checkpoint 1.

**Fix.** `--first-checkpoint` starts a new one later, and the error names it. The archive stores that index, so `verify` still fails for a lost beginning.
Skipping the range by default was rejected: a client cannot tell a lost range from a backfill, and would silently archive less.

**Test.** `archive_starts_after_a_lost_range_and_a_late_validator_returns_that_range`. It has no cost.
