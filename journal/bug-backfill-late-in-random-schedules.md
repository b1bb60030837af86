# A backfill is late in random schedules (open)

**Found by** the same 22,500 schedules as the [late upgrade](bug-upgrade-late-in-random-schedules.md).

**Symptom.** With seeds 7001711, 7003280 and 7014453, a validator takes part in consensus, but still lacks 162 to 419 checkpoints after 60 to 147 s. Whether it gets them later was not checked.

**Cause.** Not traced. The suspects are the [backfill of customers](bug-backfill-loses-customers.md), which can take a round trip per checkpoint, and the [search below a lost range](bug-lost-range-blocks-older-records.md).

**Fix.** None was tried.

**Test.** `known_issue_backfill_is_late_under_faults` is an expected failure.
