# An acceptance that had taken effect got the final rejection `unauthorized_key`

**Found by** a model that wrote none of the product, in 3 of 16,400 random schedules.

**Cause.** The order was the reverse of what the checker's message suggests. A provider accepted its own slot again after a release, which leaves no trace once the period has closed, so the ledger answers a repetition with `undecided`.
The provider then rotated its key. Admission replaced every result but a known one with `unauthorized_key`, although that reason says only that the item cannot take effect any more.

**Fix.** A rotation overrides no result by which the ledger says that it does not know: `undecided`, `sequence_used` and `too_late`. The last two also stand for results that it has forgotten. No rule changes, so version 5 is fixed too.

**Test.** `acceptance_that_took_effect_gets_no_final_rejection_after_a_rotation`.

**What failed.** The three seeds passed on the code of that day even without the fix, and so did 300 other timings of two of them, because other changes had moved their traces. So the cause was found by reading, and is confirmed by the test and not by those schedules.

**Cost.** A repetition of such an acceptance under the replaced key is `undecided` for the rest of one period.
