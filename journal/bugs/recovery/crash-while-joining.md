# A validator that crashed while it joined never started again

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** With slow syncs, a candidate that was killed at its handover exited at every start with "belongs to validator 4". Deleting the intact directory made it a lost disk.

**Cause.** One thread stored the identifier as soon as the handover was in memory, and another stored the handover later. The start compared the identifier with the stored handovers.

**Fix.** A directory whose owner no stored handover names is again that of a candidate. The validator signs nothing before that handover is synced, so this forgets nothing. The rule replaces [the special case for abandoned data](joined-validator-on-an-abandoned-backup.md).

**Rejected.** Ordering the two writes would not repair the directories that the release has left in that state. Storing the key in `identity` would change a format that earlier releases must read.

**Test.** `candidate_that_crashed_before_its_handover_was_stored_joins`. It has no cost.
