# After a stop for a fork, the backfill never ended

**Found by** a model that wrote none of the product, in a review of that stop.

**How it showed.** The next start stayed at 40 missing checkpoints until another restart.

**Cause.** The node exited before the installed snapshot was saved. It restarted from the abandoned one, and kept that snapshot's digest as the end of a gap.

**Fix.** The exit waits up to 10 s for an installed snapshot. Adjacent gaps are merged, and fetched from the newer digest.

**Test.** `adjacent_gaps_are_fetched_from_the_digest_of_the_newer_snapshot` covers the merge. Only the original scenario, which now passes with one exit, covers the wait.

**Cost.** None.
