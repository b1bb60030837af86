# `recover` read one certificate per file

**Found by** a model that wrote none of the product.

**How it showed.** A verdict file certified the miss in checkpoint 12 and its slash in 13. `recover` accepted a copy that ended at 12, and the chain certified another 13.

**Cause.** It took the first of three fixed JSON paths.

**Fix.** It takes every certificate at any depth.

**Test.** `chain_continues_from_the_only_surviving_disk` passes such a file. The original scenario now passes, like its control.

**Cost.** None.
