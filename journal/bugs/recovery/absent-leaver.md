# A validator that was absent at its removal never learned that it had left

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** It stayed `leaving`, so its operator kept the node and the key.

**Cause.** It waited for a certificate of the next committee that it had evaluated itself, but the peers refuse it after 600 rounds.

**Fix.** The search over HTTP, which finds the handover, also fetches the latest certificate. That costs one request per search of a validator that has left.

**Test.** `validator_that_was_absent_at_its_removal_learns_that_it_has_left`.
