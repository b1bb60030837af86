# `market assign` took a commitment that version 3 cannot open

**Found by** a model that wrote none of the product. It was a fault of the fix that gave `provider index` a column for each kind of `compact` commitment.

**How it showed.** On a network in version 3, assigning such rows made a second offer for every file, and no daemon could accept it.

**Cause.** The reader preferred `keyed_commitment` whatever the version.

**Fix.** Before version 4 it prefers `compact_commitment`.

**Test.** `assign_takes_the_keyed_commitment_only_if_the_protocol_version_has_it`, which failed first. The finder's script has no checker, and was not run again.

**A regression.** The same file, applied again after the upgrade, then gave every file a second, keyed slot. We had noted that as a cost, and another model showed it as a broken promise.
A row is now skipped if its provider has a slot for either commitment. The end of the test shows it, and failed first. That model's script passes, with and without its control.

**Cost.** None.
