# A hung state disk blocked `index` and `scrub` without a timeout

**Found by** a model that wrote none of the product, by reading.

**How it showed.** Both commands waited for as long as the disk hung, and printed nothing.

**Cause.** They read the catalog in their main process.

**Fix.** A worker reads it, before any other use of the state directory, and the command fails after `--read-timeout-seconds`.

**Test.** `index_and_scrub_report_a_hung_state_disk`.

**Cost.** None.

**Left.** `index` creates the directory and links trees by slot in its main process, so a hang that starts just then still blocks it.
