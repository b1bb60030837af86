# `schedule-upgrade` did not name a provider whose new slots it would release

A model that wrote none of the product found it on the real system. In version 1, slots that were assigned in the open period gave no
warning, and version 2 released them.

**Cause.** The check used the slots of the open period, although pending assignments and moves take effect before the upgrade.

**Fix.** It counts each slot for its provider in the next period.

**Test.** `market::schedule_upgrade_warns_of_the_slots_that_it_will_release`. The script that showed the bug now passes, with and without
its control.

**Cost.** Scheduling version 2 downloads every provider's slots.

A released slot that was moved in the open period is in no list of version 1, so it is still not counted.
