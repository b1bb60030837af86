# An abandoned snapshot within two rounds of the cutoff stayed valid

**Found by** the model that wrote the [cutoff](abandoned-blocks-halt-chain.md).

**How it showed.** Both histories certified a different checkpoint 3, and the cutoff abandoned neither. A faulty peer could serve the wrong one to a new disk.

**Cause.** The first commits after a recovery take their time from surviving blocks, so no field of their checkpoints tells the histories apart.

**Fix.** The burden of proof is reversed. A checkpoint needs the recovery point of the continued chain, or else must come from more than 1/3 of stake. One of the validator's own last commit needs neither, because only a few peers may hold a new handover.

**Test.** `abandoned_snapshot_within_two_rounds_of_the_cutoff_is_refused` offers that snapshot to a new disk. It replaces an expected failure that asked the cutoff alone to decide, which no rule can. No test offers an abandoned handover, which passes the same check. No script showed it on real nodes.

**Cost.** Until the first snapshot after a recovery, a download starts only after peers with more than 1/3 of stake have been asked, one every 0.3 s: about 13 s with 100 validators.
