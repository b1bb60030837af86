# An outage of providers counts as a full uplink (open)

**Found by** a model that wrote none of the product, in the [fix for full uplinks](bug-full-uplink-moves-no-deadline.md). It is a regression of that fix.

**Symptom.** Two of four providers lose power. After 40 to 60 s, all four validators report a saturated API for 48 to 68 s, in 5 of 5 runs. Killing the daemons instead causes none.
Challenge deadlines move, customers have only their allowance, and the log blames the uplink. No verdict is wrong.

**Cause** (by reading; it fits the timing). The keep-alive ping on a dead provider's idle connection stays unacknowledged, and gives a late sample every 500 ms.
Healthy providers that are idle at that validator give no sample, so the dead ones are the majority.

**Fix.** None was tried. The earlier fix stays, because the bug that it removed slashed honest providers.
Counting the idle providers' old samples would also hide a real full uplink. Next: ping their connections before reporting saturation.

**Test.** `known_issue_outage_of_providers_counts_as_saturation` is an expected failure.
