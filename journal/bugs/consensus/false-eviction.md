# `provider status` reported an eviction that did not happen

A model that wrote none of the product found it on the real system. With `eviction_miss_count=2`, a missed challenge, one missing proof and
a release gave `evicted slots 0`.

**Cause.** Slashes for challenges counted in the streak, and only the last period's verdict was checked.

**Fix.** The verdict is checked for every period of the streak that may have been slashed for a challenge. The daemon shares this code.

**Test.** `slashes::slash_for_a_challenge_does_not_count_towards_an_eviction` failed before the fix. The script that showed the bug now
passes, with and without its control.

**Cost.** Up to `eviction_miss_count` requests per such slot.
