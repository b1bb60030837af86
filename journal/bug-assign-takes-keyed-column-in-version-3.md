# `market assign` took a commitment that version 3 cannot open

**Found by** a model that wrote none of the product. It was a fault of the fix that gave `provider index` a column for each kind of `compact` commitment.

**How it showed.** On a network in version 3, assigning such rows made a second offer for every file, and no daemon could accept it.

**Cause.** The reader preferred `keyed_commitment` whatever the version.

**Fix.** Before version 4 it prefers `compact_commitment`.

**Test.** `assign_takes_the_keyed_commitment_only_if_the_protocol_version_has_it`, which failed first. The finder's script has no checker, and was not run again.

**Cost.** The same file, applied again after the upgrade, offers keyed slots beside the unkeyed ones.
