# A survivor that was catching up from an earlier epoch halts `recover` (open)

**Found by** a model that wrote none of the product, in about half the runs of its scenario.

**How it showed.** Every importer waited for the `answer` of a second survivor, which kept catching up without progress. Only a restart of that survivor helped.

**Cause**, by reading. It had learned of a snapshot of the lost validators, and refuses every older one. Only a cutoff resets that, and none is proposed, because a validator in another epoch answers no recovery query.

**Not attempted.** It was found too late for a tested change of the catch-up. The finder suggests lowering `min_commit_index` with the claims. That bound also keeps out the snapshots of an abandoned history, so such a change needs those tests.

**Test.** `survivor_that_was_catching_up_from_an_earlier_epoch_takes_part_in_a_recovery`, an expected failure that also shows the remedy.
