# `recover` confirmed a checkpoint that the log lacked

**Found by** a model that wrote none of the product.

**How it showed.** The survivor's history was synced while its log stalled. `recover` reported checkpoint 20, the chain continued from round 98, and all validators listed slashes that the ledger never took.

**Cause.** `recover` trusted records beyond the log, and an insert skipped any index that was stored.

**Fix.** After the replay, records beyond the ledger are hidden until the ledger computes them again. If it computes another, the stored ones are deleted from there on, which also repairs the survivor. `recover` reports only what the log reaches, and names a later certified checkpoint as abandoned.

**Test.** `checkpoint_that_the_log_does_not_reach_is_not_confirmed_or_served` and `records_that_the_log_does_not_reach_are_hidden_and_then_replaced`. The original scenario now passes, like its control.

**Cost.** After a crash, such records are served a moment later.

**Attempts and wrong guesses.** Deleting them at every start was rejected: a directory that has lost only its log would lose its whole history.
