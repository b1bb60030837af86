# Saturation ended after 10 minutes of an outage

**Found by** a model that wrote none of the product, which did not isolate a slash by it.

**How it showed.** All API uplinks delivered nothing, and saturation ended after about 12 minutes. The guarantees give a deadline 32 response windows, which are 32 minutes by default.

**Cause.** An outage ends all connections, and with them the samples. A saturation without samples was limited to a fixed 10 minutes, so that dead providers or a firewall could not sustain it for good.

**Fix.** The limit is now what the ledger can use: two periods, their 96 rounds each, and 33 windows. Two periods, because an outage that starts after the last proof of one period first endangers the next.
It counts rounds, because a full uplink can slow them. The 10 minutes remain as a minimum, since the round jumps in a catch-up.

**Test.** `outage_saturates_for_two_periods_and_33_windows_however_slow_the_rounds_are` has no, one and two providers, and checks that the saturation ends. With the old limit it fails after 600 s. No outage of that length was run on real processes.

**Cost.** If no provider with a credential gets any answer, because all are dead or none has connected behind a dropping firewall, saturation lasts 2.5 hours by default instead of 10 minutes. The ledger's limits on each deadline are unchanged.
