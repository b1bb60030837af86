# A restored backup can forget a promise unnoticed

**Found by** the project's own records.

**How it showed.** A validator promises a fragment, and is restored from a backup that lacks that promise but none of its blocks. It trusts the disk, and counts toward the faulty third until the promise is settled.

**Cause.** Only the fragment's author receives a promise.

**Why no complete fix is possible.** Take two runs in which that author is unreachable. In one the validator crashes before the fragment arrives. In the other it promises, and its machine is then restored to the same moment. Its disk and all reachable peers can be identical in both. The first run must resume, because any number of validators may crash, so the second does too.

A second model checked this argument. It skips one option: resuming need not mean clearing. A restarted validator could clear nothing until the others have settled every round that it may have promised. But with four validators and the author down, no round settles without it, so one crash and one ordinary restart would stop all deadlines. The first run must therefore clear too, and the argument holds. Publishing each promise in a block first would reveal the backup, but a receipt would no longer take one round trip.

**Attempts and wrong guesses.** None was built.

- A counter beside the key, or the inode of a file, reveals a copied directory but no restored machine. It would also turn a move of all directories into a halt that needs `recover`.
- Asking a reachable author gains nothing, because it still holds the fragment and has it ordered.
- Adopting the peers' promises, as version 2 did, is no guarantee either: two quorums can share only this validator and faulty ones. Without faulty ones, the other witnesses forward the fragment anyway, and a restarted validator clears nothing for 20 blocks.

- Withholding `cleared_round` only while the others can settle without the validator gains nothing. A quorum that clears without it already shares an honest validator with the promising one. The forgotten promise matters only when the quorum needs the validator, which is when it must clear.

So it is an assumption of the fault model: such a validator counts as faulty. That now holds only for an image of a whole machine, because [a record and a stamp](../../detecting-backups.md) reveal every other backup.

**Tests.** `backup_that_lacks_only_a_promise_costs_no_receipt_without_byzantine_validators` shows that the backup is trusted, and that the receipt holds. `receipt_survives_successive_rollbacks_that_no_block_reveals` shows what holds.
