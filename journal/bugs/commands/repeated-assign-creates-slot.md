# A repeated `assign` file created a slot again after a move

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A named file with an `existing_slot` row was repeated after that slot had moved. The row got a new slot, and the customer was billed for three instead of two. An unnamed file did the same for any row.

**Cause.** The journal recorded only signed rows, and forgot a completed file without a name.

**Fix.** Every row has a record with its slot, and a completed file leaves a marker in the ledger. See [the design](../../market-results.md).

**Test.** `repeated_row_keeps_its_slot_whatever_has_happened_to_that` and `named_assignment_is_refused_without_its_journal`.

**Cost.** Ordering a released slot again with the same file needs a new name. An edited file without its journal still orders it again, because nothing tells that from a new order.
