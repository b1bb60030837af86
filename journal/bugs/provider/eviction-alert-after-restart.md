# `ProviderSlotsEvicted` fired after a restart

A model that wrote none of the product showed it on the real system. The samples were 1, 0 and 1.

**Cause.** The gauge was 0 until a validator had answered, and the alert compares it with its minimum.

**Fix.** `evicted_slots` and `debt` have no sample until they are set.

**Test.** `gauges_of_past_losses_have_no_sample_until_they_are_known`.

**Cost.** None.
