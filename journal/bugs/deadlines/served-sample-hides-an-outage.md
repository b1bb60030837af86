# A served heartbeat sample hid the outage of the other

**Found by** a model that wrote none of the product, with real daemons. In the first period after 18 of 20 slots had moved, their provider was cut off, nothing paused, and it was slashed. The same happened to a provider in only one sample while all probes failed.

**Cause.** The rule of the majority added both samples, so a fully served one outweighed the loss of the other. The rule of the probes took the better served one.

**Fix.** Each sample can show an outage by itself. The quarter that a silent weight must exceed is of the better known sample, so the first member of a new sample is no majority.

**Cost.** One sample is noisier than two. If 40% of all slots die at once, a pause has a probability of about 1.5% instead of 0.05% (computed). A provider that has given up most of the market's slots, and is then killed instead of stopped, pauses challenges until the period closes.

**Tests.** `served_sample_hides_no_outage_of_the_other` and `first_member_of_a_new_sample_is_no_majority`, with a mutant that requires both samples.
