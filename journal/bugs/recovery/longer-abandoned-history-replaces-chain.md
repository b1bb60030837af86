# One restored backup replaced the recovered chain

**Found by** a model that wrote none of the product, in a review of the check that joins stored records.

**How it showed.** A backup of an abandoned history was restored while the recovered chain was shorter. The three other validators installed its snapshot. The new check then blamed their own history, so they replaced it, changed final verdicts and halted.

**Cause.** A stalled validator took a certified snapshot on one peer's claim. It also took relayed blocks of the abandoned history for the network's progress.

**Fix.** A download starts only when more than 1/3 of stake claims the snapshot's commit. The honest voters of a certificate hold that much, so this costs no liveness within the fault model. After 2 s and two round trips another peer is tried. A validator's round counts only from blocks that are accepted or that it sent itself.

**Test.** `backup_of_a_longer_abandoned_history_does_not_disturb_the_other_validators` and `snapshot_of_an_abandoned_history_that_the_chain_has_not_reached_is_refused`. The original scenario now passes.

**Second fix.** A second review found that the others still halted about 100 rounds below the backup's round: they fetch its abandoned blocks, and their own then look like equivocation. The test above stops before that round. `chain_passes_the_rounds_of_a_restored_backup_of_an_abandoned_history` shows it, and passes with the [cutoff](abandoned-blocks-halt-chain.md).

**Cost.** Up to one more round trip before a download. Survivors with at most 1/3 of stake can no longer supply a snapshot, so `recover` needs `--from` there, as documented.
