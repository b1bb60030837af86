# A recovery disabled a pending candidate for good

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** A candidate with an intact disk stayed `uninitialized_candidate` after a recovery, and needed a new key and a new proposal.

**Cause.** It moved its data aside with the signing floor, which is the only evidence that it has signed nothing.

**Fix.** The new log gets a floor if the old one had one, the directory is no copy, and the key is no member in the continued history. What it has signed in an abandoned generation binds nothing.

**Test.** `candidate_joins_after_a_recovery_and_its_key_runs_no_observer`. It has no cost.
