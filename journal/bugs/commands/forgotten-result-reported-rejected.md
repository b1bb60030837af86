# An applied deposit was reported as rejected, and an old batch blocked its journal

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** After 65,536 other operations, a suspended deposit was "rejected", and its repetition paid twice. Any other interrupted command made every command of its journal fail until the file was edited.

**Cause.** Validators answer `sequence_used` for an operation that they have forgotten, and only deposits had another source.

**Fix.** The event log settles every batch. A batch that precedes the log of a migrated network fails only its own command. See [the design](../../market-results.md).

**Test.** `deposit_that_validators_have_forgotten_is_not_reported_as_rejected` and `interrupted_operations_are_settled_after_validators_have_forgotten_them`. The batch that precedes the log has only the unit test of the search.

**Cost.** Settling waits for a certificate.
