# One faulty validator slowed the rounds with approvals

**Found by** a model that wrote none of the product, by reading, and then on real processes. One validator of four filled its windows with authority operations that each had four valid approvals by unknown keys. Rounds fell from 9.8 to 1.9 a second.

**Cause.** The parser verified each submission's approvals by themselves. That is too few for a batch, and no attestation covered them, so a megabyte cost five times as much as one of signed duplicates.

**Fix.** Approvals are collected with the commit's other signatures and verified in the same large batches, which changes no result in any version. Attesters verify them too, but evaluation relies on that only from protocol version 6 on, because an attester of release 0.5.0 does not.

**Test.** `attestation_covers_approvals_from_version_6_on`.

**Measured** with the script that had shown it, a debug build and four cores of a busy machine: 54 ms of CPU time per megabyte, against 55 for signed duplicates, and 3.1 rounds a second against 2.6. Before, it was 149 against 28 with a release build.
One run of two failed its limit on unready time, while a simulation shared those cores.

**Cost.** None for honest traffic.
