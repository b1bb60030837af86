# `provider status` failed for good after a lost range of the history

A model that wrote none of the product showed it on the real system. Every validator was ready, but the command exited with 1, also for a provider
without a slash.

**Cause.** Its list of slashes starts at genesis.

**Fix.** If more than 1/3 of stake reports the gap, the slashes, refunds and evictions are shown as unknown.

**Test.** `status_reports_unknown_slashes_if_a_range_of_the_history_is_lost`.

**Cost.** Those fields of the JSON can be null.
