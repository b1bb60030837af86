# Every user could read the masking keys of `compact` files

**Found by** a model that wrote none of the product.

**How it showed.** Trees and summaries had mode 644.

**Cause.** They were created as Bao trees are, which hold no secret.

**Fix.** They get mode 600, and the cleanup changes those of earlier releases.

**Tests.** `compact_trees_are_readable_only_by_their_owner`.

**Cost.** `index --state-directory` must run as the daemon's user, or the daemon hashes the files again.
