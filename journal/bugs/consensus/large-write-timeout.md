# A very large `write_timeout_ms` disabled the API

**Found by** a model that wrote none of the product, which tested the node's settings.

**How it showed.** With `write_timeout_ms = 4294967295`, the natural way to switch that timeout off, the node logged that it was ready and dropped every connection.

**Cause.** The value also sets `TCP_USER_TIMEOUT`, which the kernel reads as a signed integer and refuses if it is negative.

**Fix.** That option is capped at 2^31 - 1 ms, or 24 days.

**Test.** `the_largest_timeouts_leave_the_api_usable` sets all four timeouts to their maximum, and failed before the fix.

**Cost.** None.
