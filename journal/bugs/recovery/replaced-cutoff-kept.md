# A survivor kept a replaced cutoff, and the chain halted for good

**Found by** a model that wrote none of the product, in about one of 30 honest recoveries with a delay of 30 ms.

**How it showed.** A survivor adopted a cutoff, which was then raised for one more block. The survivor stored both, and refused that block through every restart.

**Cause.** A cutoff replaced the earlier one only if some report showed it as a proposal. The [broadcast of adoptions](split-agreement-on-cutoff.md) let a survivor learn it from other survivors first.

**Fix.** A cutoff always replaces one with the same time and generation and lower rounds, which is never adopted again. It also replaces an unused one of the same generation, whoever reports it.

**Test.** `later_cutoff_of_the_same_recovery_replaces_the_earlier_one` fails without the fix. The scenario is a race, so a passing run of it proves little.

**Cost.** None.
