# `move` named a false owner

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A repeated move said that its provider "owes it already" while another one did.

**Cause.** Ownership was inferred from the absence of the offer.

**Fix.** The message reads the slot. A file that moves one slot to two providers is refused.

**Test.** `repeated_move_names_the_present_provider`.

**Cost.** One query.
