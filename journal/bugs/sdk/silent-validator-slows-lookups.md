# One silent validator slowed a manifest to 23 slots a second

A model that wrote none of the product showed it on the real system. 400 small files took 17 to 29 s instead of 2 to 4 s.

**Cause.** A query hedged, but recorded nothing, so each one waited for the same validator again. Queries of one validator had the same fault.

**Fix.** A validator that has left a query to others is asked last for 20 s.

**Test.** `current_answers::silent_validator_delays_only_the_first_query`.

**Cost.** One hedge delay every 20 s remains.
