# An excluded validator split the agreement on a cutoff

**Found by** a model that wrote none of the product.

**How it showed.** Two of four validators imported a copy and excluded a third. That one told each that it had adopted its proposal. They adopted different times and waited for each other, again after every restart.

**Cause.** `--exclude` removed a validator from those that must agree, but its reports still counted toward the 1/3 of stake for an adoption.

**Fix.** A validator with a plan does not count them. It proposes only if the participants with lost disks exceed 1/3 of stake, so it needs no other support.

**Test.** `excluded_validator_cannot_split_the_agreement_on_a_cutoff` fails without the fix. The finder's script passes (2 of 2), and so does its control.

**Cost.** None.

**Limit.** A survivor has no plan, so it still counts them. By reading, they can keep it on a time that its proposer has [withdrawn](validators-adopt-different-cutoff-times.md) in a race. A restart of the importers then proposes a later one.
