# A named `schedule-upgrade` or `adopt-compact` failed when it was repeated later

**Found by** a model that wrote none of the product, which repeated every command after every upgrade.

**Symptom.** The manual says that all commands with one `--idempotency-key` exit with 0 once their operation is applied. After the new epoch had started, these two exited with 1. Nothing was applied twice.

**Cause.** `schedule-upgrade` checked the version before it read the journal. `adopt-compact` needed a pending adoption for its report.

**Fix.** The version is checked with the other preconditions, so only for an operation that is still to be signed. Both commands report a change that has started.

**Test.** `commands_are_repeated_after_the_epoch_has_changed`, which failed before the fix.

**Cost.** None.

**Left.** We looked for the same mistake elsewhere, and found one. A named `assign` of rows with several commitments is refused after such a change, because the journal identifies rows by their operations.
An identity by all commitments would also resume a signed batch that has the commitments of the old scheme, so it was not built. The end of the same test is the expected failure.
