# A replaced disk blocked the rollback in version 2

**Found by** a model that wrote none of the product.

**How it showed.** On a chain founded in version 1, a validator with a new disk refused peers of the earlier release, and that release refused its directory.

**Cause.** An empty directory starts in the version of genesis. The format version and the accepted releases were fixed from that. Saving the handover to version 2 also raised the format version.

**Fix.** A lost disk's format version rises only when it may sign in version 1. Each handshake decides from the latest known epoch.

**Test.** `replaced_disk_keeps_format_version_1_unless_it_signs_in_protocol_version_1`. The original scenario now passes, like its control.

**Cost.** None.
