# Nodes of a closed epoch waited without a reason, and `recover` refused them

**Found by** a model that wrote none of the product.

**How it showed.** Three of four disks were replaced with backups or empty directories after an epoch boundary. The nodes learned the handover, could not catch up from one survivor, and named no reason. `recover` said that the backups needed no recovery.

**Cause.** Recovery paused once a handover was known, and only a peer of the same epoch can show that a disk is stale.

**Fix.** Such a node keeps asking its peers. More than 1/3 of stake has synced the closing commit, so it reports `operator` if fewer can still hold that. `recover` accepts an own directory that knows a handover which it has not reached, because all its promises have ended.

**Test.** `backups_of_a_closed_epoch_ask_for_the_operators_and_are_recovered`. The original scenario passes with backups, with empty directories and with its control.

**Cost.** None.
