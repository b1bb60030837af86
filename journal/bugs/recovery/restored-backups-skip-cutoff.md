# A recovery that relies on restored backups got no cutoff (partly open)

**Found by** a model that wrote none of the product, in a review of the [cutoff](abandoned-blocks-halt-chain.md).

**How it showed.** Three of four validators lost their disks. One restored a backup, which was the newest surviving state, and only one other ran `recover`. A later backup of the third then halted the chain.

**Cause.** A cutoff needs proposals from more than 1/3 of stake. The backup looks like an intact disk, so its validator has no plan and proposes nothing.

**Fix.** The third validator runs on an empty directory, and now supports the proposal without a plan. The fault model counts lost disks together with Byzantine validators, so their support cannot complete a false agreement within it.

**Tests.** `recovery_from_a_restored_backup_agrees_on_a_cutoff` was an expected failure. `lost_disk_and_faulty_validator_cannot_impose_a_cutoff_within_the_fault_model` is new. The original scenario passes, with and without its control.

**Cost.** Faulty validators and lost disks that together exceed 1/3 of stake can now impose a cutoff, and so halt the chain, as they could already by silence. Once intact validators have adopted it too, the others move their data aside.

**What remains.** If the third validator is excluded instead, there is still no cutoff (`recovery_from_a_restored_backup_with_an_excluded_validator_agrees_on_a_cutoff`, an expected failure). The two others then see one validator that claims a plan, and one that is silent. A Byzantine validator and a short partition look the same. If they adopted the proposal, that validator could give the fourth a block that they refuse, and halt the chain for good. So the consent must come from their operators, with `recover --discard-unevaluated`.

**Attempts and wrong guesses.** Making the recovering validator wait for more plans would be safe, but would stop the documented recovery with one lost disk and one excluded validator of four. A provisional cutoff that a stall revokes was designed and not built: a Byzantine validator could revoke a real one in the same way.
