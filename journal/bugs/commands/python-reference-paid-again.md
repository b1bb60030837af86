# A payment from the Python guide was credited again by the commands

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** The guide hashed the text with SHA-256, and the commands with a tagged hash of its normal form.

**Cause.** The package had no function for it.

**Fix.** `compute_deposit_reference` is in the SDK, and Python and the commands call it. Ledgers hold references of the old recipe for ever, so the commands look that one up too.

**Test.** `payment_with_the_reference_of_the_earlier_python_guide_is_not_credited_again`, and `test_deposit_reference_is_that_of_the_commands` in Python.

**Cost.** A second lookup per new reference. A program that keeps the old recipe still does not see what the commands have credited.
