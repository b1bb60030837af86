# Joiners and new disks ended the pause of an outage

**Found by** a model that wrote none of the product, with real daemons. All of them were cut off, while the validators reached each other's APIs. A handover to a joiner with 70% of stake then ended the pause, and so did three new disks in turn. All 30 slots were slashed in two periods.

**Cause.** A validator misses only the providers that it has heard, and those validators had heard none.

**Fix.** Such a validator [inherits the outage](../../inherited-outages.md) that the committed blocks report. That entry has the first fix, which let a Byzantine founder start a pause.

**Tests.** `outage_across_a_handover_causes_no_slash` and `byzantine_founder_starts_no_pause_beside_joiners` failed with the first fix. `outage_during_successive_disk_losses_causes_no_slash` covers the disks, and the detector's unit tests cover restarts, absences and limits.
Both scripts pass with and without their controls, in one run each.

**Cost.** A pause can last longer if most sampled providers have never run.
