# Applying an `assign` file again created every slot twice

A model that wrote none of the product found it on the real system. The second command asked a validator that lagged by 3 s, or one that hid
its offers, and made 100 slots for 50 rows.

**Cause.** One validator's lists decided which rows to skip.

**Fix.** Every query that decides a signature needs the same answer from more than 1/3 of stake, after the [read
barrier](one-validator-truncates-the-export.md). That covers the slots, the keys, the offer limit, the identifiers and the sequence
number.

**Test.** `market::resume::assign_reads_the_compact_column_and_ignores_a_validator_that_hides_offers`. Both scripts that showed the bug now
pass, with and without their controls.

**Cost.** The lists are downloaded from more than 1/3 of stake: twice with four validators, 34 times with a hundred. `market` signs nothing
while it cannot show that the network is current.

The certified offers and `owed_digest` would need one download, but they omit pending moves and releases, and the new slots of protocol
version 1.

One script waits for the validator that lags by 3 s to be `ready`, which [it no longer is](../api/lagging-validator-is-ready.md). It passes without that wait, and with a lag of 1.4 s.
