# A validator with a slow disk served an old certificate as the latest

**Found by** a model that wrote none of the product, with syncs of 300 ms.

**How it showed.** For about 1 s after a catch-up, `/v1/certificates/latest` was 37 checkpoints old and had no `Proofledger-Stale`. In another run, `history_incomplete` came between two successes of `/health/ready`.

**Cause.** The phase is `ready` once the ledger is current, and the archive thread stores the checkpoints later. Lists report that as a gap, but these two endpoints did not.

**Fix.** Both fail with `not_ready` until the history has the newest checkpoint that the catch-up found certified. A validator that is not ready still serves its marked answer.

**Test.** `no_old_checkpoint_passes_for_the_latest_while_a_catch_up_is_being_stored` fails without the fix. The finder's script passes, with a lag of at most 3 checkpoints, and so does its control.

**Cost.** Readiness follows the archive's write.
