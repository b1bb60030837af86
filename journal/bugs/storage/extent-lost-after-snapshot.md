# A crash after installing a snapshot lost an extent that had been served

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** A validator served an extent, was cut off, installed a snapshot, and was killed. It then answered 404.

**Cause.** The history is synced only before an own snapshot, because a replay restores the rest. An installed snapshot also moves the start of the replay, but did not sync it.

**Fix.** The installation first syncs the archive's queue and the history. That alone leaves a race, because the evaluator can still be at earlier commits. So an extent of a challenge that the latest snapshot covers is synced before it is served.

**Cost.** One sync of the history per installed snapshot, and one per batch of such extents for the next response window.

**Test.** `extents_survive_a_crash_after_a_snapshot_is_installed`.
