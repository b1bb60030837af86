# Replayed blocks of an abandoned history halted the chain

**Found by** a model that wrote none of the product.

**How it showed.** A peer sent each recovered validator its own last abandoned block. Each then waited to sign above that round, which the chain could not reach.

**Cause.** Nothing told a block of the abandoned history from one of the continued chain. Any validly signed own block counts as the latest, and any other one occupies its position, so the new block looks like equivocation. The same cause let a [backup](longer-abandoned-history-replaces-chain.md) halt the chain and a peer serve an [abandoned snapshot](abandoned-snapshot-changes-verdicts.md).

**Fix.** In protocol version 4, the validators agree on a cutoff before they resume: each author's last surviving round, and the time. Blocks already sign a timestamp and checkpoints a commit time, so those two numbers separate the histories without a new signature format. `docs/guides/recovery.md` has the rules.

**Test.** `abandoned_own_blocks_do_not_halt_the_recovered_chain_after_a_restart`, `chain_passes_the_rounds_of_a_restored_backup_of_an_abandoned_history` and `snapshot_of_an_abandoned_history_at_the_current_height_is_refused` were expected failures, and pass. New are `blocks_of_both_abandoned_histories_are_refused_after_a_second_recovery`, `replaced_disk_learns_the_cutoff_from_its_peers` and `one_validator_cannot_impose_a_cutoff`. On real nodes, the scenarios of the replayed blocks and of the restored backup pass, the latter with a restart of the node that exits. In that of the snapshot, the faulty peer's checkpoint is refused in every attempt. All controls pass.

**Cost.** One peer message, one small file, and a few round trips more in a planned recovery, which now also waits for the latest clock among the recovering validators.

**Limits.** Versions 1 to 3 have no cutoff, because a validator of an earlier release would cite blocks that the others refuse. There, a process that has completed a plan only ignores own blocks that it does not hold. That has an expected failure in the same file. The first version had four more gaps: [clocks that were ahead](cutoff-depends-on-lost-clocks.md), [the first two rounds](cutoff-misses-first-rounds.md), [restored backups](restored-backups-skip-cutoff.md) and [a split agreement](split-agreement-on-cutoff.md).

**Attempts and wrong guesses.**

- Storing the flag "ignore unknown own blocks" was rejected: a backup would keep it, and then hide that it is stale.
- A generation number in each signature needs no clock. But two recoveries from one copy would derive the same number, so it needs the same agreement, and no block verifies until a validator has learned it.
- Letting each author void its own blocks needs no agreement, but a Byzantine author could tell only some validators. They would then refuse every block that descends from one of its blocks, and halt.
- Resuming in a far range of rounds would pass every deadline at once.
