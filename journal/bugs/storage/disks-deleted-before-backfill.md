# Deleting every disk before its backfill has ended lost verdicts

**Found by** the project's own records.

**How it showed.** Each disk is deleted as soon as the previous validator takes part in consensus again. No disk then holds the oldest verdicts.

**Cause.** The operator deletes the last copy. A snapshot has a bounded size and the history does not, so some time passes in which a new disk lacks it.

**The first judgement: no fix is possible.** A stopped program cannot refuse the deletion of its directory, and no transfer is faster than every operator. Withholding blocks until the backfill ends was rejected, because it stops no deletion,
keeps a validator out of the quorum for a time that grows with the chain's age, and for ever behind a gap that nobody can fill.

**What that missed.** No program prevents `rm`, but the validator told its operator that it had recovered: it signed blocks and reported the phase `ready`. The loss was silent, with a live chain and never more than one faulty validator.

**Fix.** A validator with a lost disk signs nothing until it has synced the whole history. So it counts toward the faulty third until then, and the usual assumption covers the history too. An operator who does not wait halts the chain
at a third of the stake, with the reason `operator`, while two thirds still hold every verdict. `lost_history_ranges` ends the wait behind a gap that nobody can fill, and the wait's message names it.

**Cost.** The validator is out of the quorum for the duration of its backfill.

**Test.** `verdicts_survive_disk_replacements_that_do_not_wait_for_readiness` failed first.
