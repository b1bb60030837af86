# `verify` accepted an evidence file with an altered `version`

A model that wrote none of the product found it on the real system. A change from 3 to 2 went unreported.

**Cause.** The field was only checked against the supported range.

**Fix.** It must be the proof's protocol version. Release 0.2 always wrote 1, so that value is reported as `NOT VERIFIED`.

**Test.** `verify::altered_files_are_refused`. It had no script.

**Cost.** None.
