# A scheduled upgrade is late in random schedules (open)

**Found by** 22,500 random schedules from seed 7000000, at be065bf. No safety check failed.

**Symptom.** In 11 of them an epoch had not ended within the checker's limit: seeds 7001262, 7002391, 7002831, 7003499, 7006472, 7019508, 7020204, 7021667, 7022057, 7022071 and 7022297.
Whether it ends later was not checked.

**Cause.** Not traced. In the three that were replayed, validators log that they withhold support because the supporters that still sign blocks are no quorum.
The suspect is the [guard for a stopped supporter](bug-supporter-stops-before-upgrade.md), which now reacts to a block that is three rounds old. A Byzantine or slow supporter may trigger that at each deadline.

**Fix.** None was tried. Next: replay these seeds without that guard.

**Test.** `known_issue_scheduled_upgrade_is_late_under_faults` is an expected failure.
