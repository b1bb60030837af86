# A recovery that relies on restored backups gets no cutoff (open)

**Found by** a model that wrote none of the product, in a review of the [cutoff](bug-abandoned-blocks-halt-chain.md).

**How it showed.** Three of four validators lost their disks. One restored a backup, which was the newest surviving state, and only one other ran `recover`. A later backup of the third then halted the chain.

**Cause.** A cutoff needs proposals from more than 1/3 of stake. The backup looks like an intact disk, so its validator has no plan and proposes nothing.

**Attempts and wrong guesses.** None was built. Letting validators without a plan second a proposal would let one faulty validator start an agreement in a running network. Those that adopt it would refuse blocks that others have cited, and halt. A sound fix needs an operator's consent at the restored node too, which `recover --discard-unevaluated` gives today.

**Test.** `recovery_from_a_restored_backup_agrees_on_a_cutoff` is an expected failure.
