# `scrub` omitted accepted offers

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** The documented check before erasing a disk passed, although that disk had the only copy of a slot that was owed from the next period.

**Cause.** It asked for the slots of the open period.

**Fix.** It reads what `ProviderNeeds` lists: the owed and the accepted slots, and those that are no longer owed but have an open challenge. The first version took any certificate, and a tester saw it omit four offers that had just been accepted. So `scrub` and the cleanup now wait for one that includes the current round, and `scrub` asks again after reading, which can take hours.

**Tests.** `accepted_offer_keeps_its_tree_and_is_scrubbed` and `scrub_is_not_misled_by_a_certificate_from_before_an_acceptance`. The script passes, with and without its control.

**Cost.** `slot_count` in its JSON includes those slots. It waits for two certificates.
