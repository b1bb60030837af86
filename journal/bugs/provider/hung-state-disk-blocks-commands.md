# A hung state disk blocked `index` and `scrub` without a timeout

**Found by** a model that wrote none of the product, by reading.

**How it showed.** Both commands waited for as long as the disk hung, and printed nothing.

**Cause.** They read the catalog in their main process.

**Fix.** A worker reads it, before any other use of the state directory, and the command fails after `--read-timeout-seconds`.

**Test.** `index_and_scrub_report_a_hung_state_disk`.

**Cost.** None.

**Later.** `index` still created the directory and linked trees by slot in its main process, so a hang that started after the read blocked it. Workers now do both
(`index_reports_a_state_disk_that_hangs_after_the_catalog_was_read`).
