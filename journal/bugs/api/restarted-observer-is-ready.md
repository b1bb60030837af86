# A restarted observer was ready with an old or empty ledger

A model that wrote none of the product showed it on the real system. It served an empty list of slashes without the stale header, for up to a second.

**Cause.** An observer counted as current until blocks showed that it was behind, and address records confirmed its history before any block arrived.

**Fix.** After each start and each entry into an epoch, it is catching up until a quorum has sent it a block.

**Test.** `observer::restarted_observer_is_not_ready_before_it_has_caught_up`.

**Cost.** An observer is not ready for about a round at each handover.
