# One lying validator could grow a daemon by 500 MiB through its cleanup

**Found by** a model that tested the fix above and wrote none of it.

**How it showed.** A validator answered the list of owed slots without end, while the cleanup had a tree to remove.

**Cause.** The fix for [deleted trees](../provider/tree-of-accepted-offer-deleted.md) had moved the commands' unbounded fetch of that list into the daemon.

**Fix.** `ProviderNeeds` uses the session's fetch, which stops at the certified count and fails over on a wrong digest.

**Tests.** `endless_list_of_owed_slots_is_refused_at_the_certified_count`. Without the fix it fetched 3,282 pages.

**Cost.** None.
