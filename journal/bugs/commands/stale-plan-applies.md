# Two operators' commands gave a row two slots, and reverted a quota

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** Overlapping `assign` files gave their shared row two slots. A `set-quota` file without `extent_quota` reverted another operator's change.

**Cause.** The rest of a request applies although its first number is taken. The quotas were also read before the state that gave the sequence number.

**Fix.** Each request of an `assign` file ends with another kind of operation, quotas are read with the plan, and an overwritten value is restored. See [the design](../../market-results.md) for the options.

**Test.** `row_of_two_concurrent_files_gets_one_slot`, `extent_quota_that_a_concurrent_command_has_set_is_kept` and `customer_that_a_concurrent_command_has_set_is_kept`.

**Cost.** One deposit of 0 per request that has no customer.
