# An observer ran with the key of a validator that had joined

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** With a genesis file from before the join, the observer kept running, and the peers reported the stopped validator as connected.

**Cause.** Only the start checked the key, against the genesis file.

**Fix.** The node exits as soon as a handover lists its transport key with another signing key than its own. It has no cost.

**Test.** `candidate_joins_after_a_recovery_and_its_key_runs_no_observer`.
