# A peer served an abandoned history to a new disk

**Found by** a model that wrote none of the product.

**How it showed.** Long after `recover`, a validator installed an abandoned snapshot and then a true one, backfilled both gaps and became ready. It reported receipted proofs as missing.

**Cause.** Any certified snapshot above the own commit was accepted, and nothing joined the two gaps.

**Fix.** Records must join their stored neighbors, so such a validator stops and backfills again. A snapshot below the one that more than 1/3 of stake claimed is refused, which excludes an abandoned history once the chain has passed it.

**Test.** `snapshot_of_an_abandoned_history_that_the_chain_has_passed_is_refused`. In the original scenario the faulty peer's checkpoint is refused in all six attempts, so it ends without reaching its comparison. `snapshot_of_an_abandoned_history_at_the_current_height_is_refused` was an expected failure until the [cutoff](abandoned-blocks-halt-chain.md), which refuses an abandoned snapshot at any height in protocol version 4.

**Cost.** An honest peer that lags by a snapshot is passed over.

**Attempts and wrong guesses.** An upper bound from the claims was first left out, because on a slow link an honest answer is newer than the claims. That was [wrong](longer-abandoned-history-replaces-chain.md). Indexes cannot tell two histories of equal height apart. Asking for the summary of the snapshot's commit could, unless it is pruned, and was not attempted.
