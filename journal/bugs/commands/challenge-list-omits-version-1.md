# The list of challenges silently omitted those of version 1

**Found by** a model that wrote none of the product.

**How it showed.** After an upgrade, `/v1/challenges?slot=9` was empty although `/v1/missed-challenges` listed a challenge of that slot.

**Cause.** Version 1 stored no slots, and the list took its first stored row for the boundary of expiry.

**Fix.** The boundary follows from the latest challenge. The list fails with `history_incomplete` at a challenge without a slot, and the error names the next cursor that works.

**Test.** `list_of_challenges_fails_where_their_slots_are_absent`. `challenges_are_listed_by_slot_and_customer_in_both_orders` had asserted the omission, and now runs on a history whose version 1 closes no challenge. The original scenario now passes, like its control.

**Cost.** On a chain with challenges of version 1, an ascending list needs that cursor until they expire.
