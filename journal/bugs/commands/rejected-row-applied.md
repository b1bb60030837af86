# `market` applied a row that it reported as rejected

A model that wrote none of the product found it on the real system. The command resent a batch for 30 s. The cause of the first row's
rejection ended meanwhile, the row was applied, and the first answer was printed. A validator could also send a rejected operation again
much later.

**Cause.** A rejection does not use up the sequence number, so the signed bytes stay valid.

**Fix.** After a rejection, `market` uses up the batch's remaining numbers with deposits of 0, then sends the originals again. Each is now
answered `applied` or `sequence_used` for good, and only that is reported. This needs no ledger rule, so it holds in every protocol version.
Deposits that would overflow a balance are now refused before signing.

**Test.** `market::resume::signed_rows_that_were_not_applied_cannot_apply_later`, and for the overflow
`only_a_deliberate_repetition_deposits_again`. The three scripts that showed the bug now pass, with and without their controls. Two of them
pass because the file is refused before signing.

From version 4 on, the [ledger itself](../sdk/rejected-operation-valid-in-later-period.md) makes the rejection final.

**Cost.** A rejection uses up to 2,048 sequence numbers and two more commits. Before the first provider is registered, a deposit of 0 is
invalid, so nothing can be cancelled; the command warns of that.

**Later.** Without a provider, `end_grace` is now the cancellation: it is always valid, and nobody can be slashed. `signed_rows_are_cancelled_before_a_provider_is_registered` shows it.
