# A served heartbeat sample hid the outage of the other

**Found by** a model that wrote none of the product, with real daemons. In the first period after 18 of 20 slots had moved, their provider was cut off, nothing paused, and it was slashed. The same happened to a provider in only one sample while all probes failed.

**Cause.** The rule of the majority added both samples, so a fully served one outweighed the loss of the other. The rule of the probes took the better served one.

**Fix.** Failed probes count if either sample has a silent member. The majority is judged by one sample: the current one once over half as much of it has been heard as of the previous one, which stands in until then.

My first fix let each sample show an outage by itself, and I listed its cost as acceptable: a provider that has given up most slots, and is then killed, pauses everybody. The model that had found the bug showed that with real daemons minutes later, and proposed the present rule.

**Cost.** One sample is noisier than two. If 40% of all slots die at once, a pause has a probability of about 1% instead of 0.05% (computed).

**Tests.** `served_sample_hides_no_outage_of_the_other`, `first_member_of_a_new_sample_is_no_majority` and `outage_of_70_percent_lasts_when_only_the_spared_members_of_a_new_sample_are_heard`. A mutant judges by the previous sample.
