# `explain` and `verify` accused an honest validator after `recover`

**Found by** a model that wrote none of the product.

**Symptom.** A daemon got receipts in a history that `recover` then abandoned, and was offline when the continued chain repeated that period.
Both commands printed "PROOF AGAINST validator 1 ... An honest validator never does that", although the manual says that such a receipt accuses nobody.

**Cause.** `find_broken_receipts` compared only obligations. The manual's sentence had been advice to the reader, which the output contradicted.

**Fix.** If a verified checkpoint lists a recovery point, the finding is `UNDATED RECEIPT`. It names the validator and the recovery's round, and `explain --json` omits it from `broken_receipts`.

**Test.** `receipt_beside_a_recovery_accuses_nobody`, which failed before the fix.

**Cost.** A plain receipt has neither a round nor a time. So on a chain that was ever recovered, no plain receipt is proof by itself any more; the reader must know when it was signed.
A time in the receipt would remove that cost, but changes a signed format that clients verify. It was not tried.

**Left.** Checkpoints before version 4 do not show a recovery, so the files are the same as those of a real fault. The accusation then ends with "unless `recover` has voided the receipt".
No test can tell the two cases apart; `fork_between_distant_checkpoints_is_reported` is the expected failure for the missing recovery points.

Another model showed the same in version 4, with a verdict of the abandoned history beside a receipt of the continued one. Those files show no recovery either, unless a newer certificate is added.
