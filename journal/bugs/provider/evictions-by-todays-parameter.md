# Past evictions were judged by the present `eviction_miss_count`

A model that wrote none of the product showed it on the real system. `provider status` listed a released slot as evicted after the parameter rose
from 0 to 2, and no slot after it rose to 100. The daemon and the explorer had the same logic.

**Cause.** Evictions were derived from streaks of slashes and the latest epoch.

**Fix.** All three read the events, which state the reason. The streaks remain for the periods before protocol version 5, with the parameter of
genesis; the explorer does not mark those. Using the parameter of each past epoch was rejected, because it would repeat the rules of the ledger.

**Test.** `lost_history::evictions_are_not_judged_by_a_later_eviction_miss_count`, and a browser test.

**Cost.** A daemon that has been slashed reads its events once after each start.
