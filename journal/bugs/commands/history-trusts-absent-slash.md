# One validator hid a slash from `history` and `explain`, or made them fail

A model that wrote none of the product found it on the real system. An authentic verdict with `slash: None` gave a clean record, and one
with an invented slash gave exit code 1.

**Cause.** Only a claimed slash was verified, and the honest answer that there is none counted as a failure.

**Fix.** The slash, or its absence, needs more than 1/3 of stake after the read barrier. A slash is then checked against a certificate as
before. `explain` waits for the slash of a missing verdict for as long as checkpoints are certified, instead of 10 s.

**Test.** `lying_validator::queries_print_the_truth`. Both scripts that showed the bug now pass, with and without their controls.

**Cost.** One page of history per 256 periods from more than 1/3 of stake.

No certificate proves an absence without downloading all slashes since the period opened.
