# A fork that an earlier release had stored was still served

**Found by** a model that wrote none of the product.

**How it showed.** A validator that had mixed two histories under 52d8e0b was ready after the upgrade, and served the abandoned verdicts.

**Cause.** The hash chain was followed only after damage, and no later insert touched the broken link.

**Fix.** The first start follows it, and leaves an empty table as a mark. After a fork, the records above the newest broken link are copied to a new file.

**Test.** `fork_that_an_earlier_release_stored_is_removed_at_the_start`. The original scenario now passes.

**Cost.** One pass over the checkpoints at the upgrade. If every validator has the fork, the records below it remain only in the renamed files.
