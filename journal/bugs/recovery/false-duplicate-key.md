# Replacing a proposal raised a false alert of a duplicate key

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** Proposals named one candidate, another, and the first again. The validators then reported two processes with one key.

**Cause.** All three got the same identifier, and the transport kept its history of processes when the key changed.

**Fix.** It resets that history with the key. It has no cost.

**Test.** `candidate_that_gets_its_identifier_back_is_no_duplicate`.
