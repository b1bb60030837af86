# A deadline passed before daemons had noticed a recovery

**Found by** a model that wrote none of the product, on real processes.

**How it showed.** The only survivor was cut off 110 rounds before a deadline. Six daemons then got their receipts, and the other validators lost their disks. After `recover`, two daemons were slashed for all their slots.

**Cause.** A session whose evidence is confirmed learns of a recovery only from its next status, up to 15 s later. Validators waited for resubmissions only for the 20 rounds of any start, which suffice for clients that are already retrying.

**Fix.** A validator that completes a plan starts those 20 rounds two poll intervals after its first block, and clears nothing before. Together with the lost disks that have no plan and clear nothing either, that is over 1/3 of stake.
It counts time, because rounds become slow once 128 are unsettled. No ledger rule changes, and daemons of earlier releases gain too.

**Rejected.** Faster polls after a halt would add load when validators are weakest, and would still lose a deadline that is a few rounds away.

**Test.** `deadline_waits_for_the_next_status_poll_after_a_recovery` fails without the fix.

**Script.** 20 of 60 slots were slashed before the fix, and none after it, also with the cut 40 rounds before the deadline.

**Cost.** After a recovery, verdicts wait 30 s by default, and so does a lost disk without a plan. The wait is not stored, so a validator that restarts during it waits only its 20 rounds.
Before protocol version 3, validators cannot hold a deadline back in this way.
