# Restarts in the simulator

`migrate` and `recover` had only example tests, written by their author. The simulator assumed one history that only grows: one map of commits, one reference ledger, and epochs named by their index.
A recovery breaks all three, and the validators that miss it continue the old history beside the new one.

## Following two histories

| Option | Result |
| --- | --- |
| Rewind the one checker when a manifest is certified | Rejected. A validator that has missed the manifest still logs commits and records of the old history, which would be violations or would have to go unchecked. With split votes, the winner is unknown while validators already archive their closing records |
| Start a new simulation from the manifest | Rejected. It loses what matters: stale validators, backups, and faults that span the restart |
| Rebuild the reference ledger from genesis for each manifest | Works, but must repeat the order of records, handovers and earlier manifests |
| One checker per incarnation, forked from a copy of the state after each checkpoint | Chosen. The existing checks run unchanged in each history. The copies are made only in schedules with a restart |

A process is checked by the incarnation of the last manifest that it has applied or stored. The clients, the coalition and the liveness checks follow the highest certified one.
The exports can decide commits that no validator has. Those go into the old history's checker, so a stale validator that decides them later must agree.

## What the operator may do

The first idea was to let every validator that accepts a bundle apply it. But a migration that Byzantine votes certify turns each honest refuser into a lost disk, and together they exceed the fault model.
So safety and execution are separate. Safety is checked when the bundle is prepared, as soon as its acceptors and the faulty validators are a quorum. The bundle is applied by a quorum only if the correct acceptors alone are one.
Otherwise fewer apply it, and the next bundle has all exports. That one must be accepted, even with forged exports in it.

The reference ledger takes the unordered submissions from the exports, not from the bundle. It would otherwise inherit any omission of `BundleBuilder`.

## What is modelled, and so not tested here

The files of `apply`, the import of the history, the check of `--certificate` and the record beside the key are in `commands.rs` and the storage crate. The simulator models their effects. It migrates only from version 5 and its test successors.
A replayed message goes only to a validator that has the manifest: one on an empty disk would take an old recovery answer for a current one, which an authenticated connection rules out.

## Findings

**A power cut made a validator abandon the manifest that it had just certified.** It failed 8 of the first 1,050 random schedules, of which three in ten have a restart. The archive and the log sync independently, so the manifest's snapshot
can be durable while its handover is not. The next start installed that snapshot, which leaves no unsettled checkpoint, and the node looked for its applied manifest only among those. It took its own handover for a missed restart, and moved its data aside.
After a recovery, one power cut could so make the only holders of the history start empty. The evaluator now keeps the manifest until the next epoch starts.

**The liveness check expected a quorum that did not exist** (seed 22001429). One validator was down, and another had missed the bundle. That one counted as lost only once the manifest was certified, which needed it or the first. It now counts as lost from the final bundle on.

## Planted bugs

| Bug | Check that fails | Scenario |
| --- | --- | --- |
| `apply` ignores the submissions that a bundle lacks | `receipt-before-migration-prevents-slash` | `migration_counts_receipted_proofs_that_no_commit_has_ordered` |
| An export omits the unordered fragments | The same | The same |
| `apply` ignores its commits and checkpoints beyond the base | `one-history-per-incarnation` | `migration_keeps_the_checkpoints_that_its_source_has_missed` |
| A node that has missed a manifest keeps its data | The same | `validator_that_misses_a_recovery_abandons_its_history` |
| A recovery does not raise the sequence number | `verdict` | The same |
| No grace, or challenges keep their old deadlines | `verdict` | `migration_just_before_a_deadline_lets_no_cheater_escape` |

The first scenarios missed the first, third and fourth. The refusals overlap, so a source that lacks submissions was also refused for lacking commits, and a validator with a later epoch abandons its data for another reason too. Each scenario now leaves one reason.
Ignoring only the commits beyond the base fails no scenario: with the other two refusals in place that loses only challenges, which no check requires a migration to keep.
