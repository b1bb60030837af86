# `slashes --period` was empty just after the period's certificate

A model that wrote none of the product found it on the real system. For about a second, the export had 0 of 11 rows, exit code 0 and no
warning.

**Cause.** A miss is slashed after its certificate, and only a later checkpoint lists the slash.

**Fix.** The command waits until more than 1/3 of stake has settled the newest certificate and has certified those slashes. It warns if the
period, or one of its challenges, is still open. `history` waits likewise.

**Test.** `lying_validator::export_during_a_halt_has_what_the_honest_validators_hold` exports as soon as the period is certified. The script
that showed the bug now passes, with and without its control.

**Cost.** Up to about one checkpoint interval, or as long as a mass slashing takes.
