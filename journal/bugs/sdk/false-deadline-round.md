# Explanations named a false deadline round after a late close

A model that wrote none of the product found it on the real system. They said "deadline round 220 passed" where the certified deadline was
200.

**Cause.** The sentence used the checkpoint's round, which is the deadline only before protocol version 3.

**Fix.** A proof's sentence uses `closed_period_deadline`. No checkpoint has the deadline of a challenge, so that sentence names no round.
`verify` still accepts the sentences of release 0.3, and reports them as `NOT VERIFIED` where they differ.

**Test.** `verify::explanation_of_a_late_close_names_the_certified_deadline`. Both scripts that showed the bug now pass, with and without
their controls.

**Cost.** `verify` of release 0.3 refuses an explanation whose sentence has changed. Evidence files have no sentences.
