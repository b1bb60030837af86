# Correcting a clock did not end the wait for a cutoff

**Found by** a model that wrote none of the product.

**How it showed.** One recovering validator's clock was an hour ahead, so the others waited for that time. They still did after the clock was corrected.

**Cause.** A proposal's time could only rise.

**Fix.** A proposal that is not adopted and is ahead of the own clock is made again.

**Test.** `recovery_ends_once_a_clock_that_was_ahead_is_corrected`. The original scenario passes.

**Cost.** None.
