# An acceptance that counted was answered `too_late`

**Found by** a model that wrote none of the product, on the binary of 52d8e0b, without any fault.

**How it showed.** About 10 acceptances per run were ordered in the commit that closed the period, and got the final rejection `too_late`. Their provider owed the slots,
did not prove them, and was slashed.

**Cause.** A validator computes the result after the commit. By then the period had closed and the offer had ended.

**Fix.** For the period that closed last, the result follows from the slot's owner: `applied` if the provider has just become it, and `too_late` only if it is not the owner.
An owner that accepted its own slot again after a release leaves no trace in the state, so it gets `undecided`. Recording the acceptances would have needed a new
snapshot field, and so would not have helped earlier versions.

**Tests.** `acceptance_that_counts_in_the_closing_commit_is_not_too_late`, and the audit's check `acceptances`. Both of the finder's scripts now show no rejected slot that is owed, with and without their controls.

**Cost.** None in format or speed. As for a proof, the result is available only until the following period closes.
