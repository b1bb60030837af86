# The verdicts that closed an epoch could not be verified

**Found by** a model that wrote none of the product.

**How it showed.** After two kills, a ready validator served the closing checkpoint with a certificate of the next epoch.

**Cause.** The record was durable and its certificate was not. A snapshot then skipped the replay that would have restored it, and the gap began after the record.

**Fix.** Each history transaction adds the certificates of the handovers and of the latest snapshot, if their records are stored. That also repairs existing directories.

**Test.** `closing_checkpoint_gets_the_certificate_of_its_handover`. The original scenario now passes, like its control.

**Cost.** One lookup per epoch in each transaction.

**Attempts and wrong guesses.** Starting the gap at the last certified record was rejected: a crash during that backfill would join the runs without the certificate again.
