# One validator made an export succeed without any certificate

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** A validator served true records without their certificates. `history export` succeeded, and `history verify` called the archive empty.

**Cause.** The export verified the certificates that were present, and required none.

**Fix.** It fetches a certificate for its last checkpoint, for each that closes a period or an epoch, and after each run without one. If that certificate signs a later checkpoint, the export continues to it.
Requiring each checkpoint's own certificate was rejected, because honest validators lack some after a backfill.

**Test.** `export_fetches_the_certificates_that_a_validator_omits`. It costs a request only where a certificate is missing.
