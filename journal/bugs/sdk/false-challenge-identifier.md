# One validator's false identifier made a cheater pass

A model that wrote none of the product showed it on the real system. A validator filed the first challenge honestly, and for 5 s answered the others
with the identifier of an answered one. Python and `challenge --from-csv` took it.

**Cause.** The default `challenge_audit_interval` trusted a validator between audits.

**Fix.** The default is 0. Checking the slot of the verdict alone would not do: the liar can name an earlier challenge of the same slot.

**Test.** `customer::honest_first_identifier_earns_no_trust_for_the_next`.

**Cost.** Each batch goes to more than 1/3 of stake. That was not measured with 100 validators.
