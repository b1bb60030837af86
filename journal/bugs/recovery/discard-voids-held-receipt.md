# `recover --discard-unevaluated` voided a receipt that a survivor held

**Found by** a model that wrote none of the product.

**How it showed.** Two survivors had evaluated the same commits, and only one had promised a receipted proof. All operators imported the other's copy, and the provider was slashed.

**Cause.** The import replaced the survivor's whole log, with its promises.

**Fix.** The shortened log also gets the promises and recent fragments of the own directory, so that survivor forwards the proof.

**Test.** `survivor_that_discards_its_commits_keeps_its_own_promises`. The original scenario passes, with and without its control.

**Cost.** None. Promises of an epoch whose first commit the copy has not evaluated are still dropped with that epoch.
