# `migrate` accepted backups from before an earlier migration

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** Three of four operators restored backups from before their migration. The node told them to run `migrate`, which chose generation 2, and discarded 44 certified checkpoints and a deposit. An honest provider was slashed.

**Cause.** A migration looked only at the data directory. The `.restart` record only raised the generation, and the `.period` record and the genesis file were read only by `recover`.

**Fix.** Both use [one function](../../chain-knowledge.md), and a migration refuses a base that any source exceeds. The node's error no longer advises a migration then.

**Test.** `migration_refuses_backups_from_before_an_earlier_one` gives each of the three files alone. It has no cost.
