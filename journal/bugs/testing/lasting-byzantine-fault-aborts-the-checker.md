# A Byzantine fault that was never undone aborted the checker of `bench`

**Found by** a model that wrote none of the product, in three of three runs of a workload with lasting bad votes.

**Cause.** A fault excused a late announcement until its own end. Without an end, the allowed deadline was the largest round, and the next addition overflowed.

**Fix.** Saturating the addition would have left the deadline unchecked. Beside an honest quorum, Byzantine validators can delay an announcement only for a limited time, so their fault now excuses at most 104 rounds after it was due, whether or not it ends.
That is the allowance for a restart and the expiry of a fragment, which the checker already had. The time without a quorum ends at the period's close at the latest.

**Test.** `byzantine_fault_excuses_a_limited_postponement_even_if_it_is_never_undone`. The earlier test of a long stall now has no quorum, with the same limit.
