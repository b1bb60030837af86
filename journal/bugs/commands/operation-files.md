# Holders lost signatures, and a cancelled proposal was "applied"

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** Concurrent `operation sign` commands replaced each other's file. Submitting a cancelled proposal again printed "The operation is applied."

**Cause.** The file had no lock. The validators repeat the result of an operation, whatever followed it.

**Fix.** `sign` locks the file. `submit` says that the operation was applied earlier, and whether its proposal has ended.

**Test.** `holders_that_sign_one_file_at_once_lose_no_signature` and `resubmitted_proposal_is_not_reported_as_pending_after_its_cancellation`.

**Cost.** None.
