# A key rotation stopped the heartbeats, and a clean stop after it paused the market

**Found by** a model that wrote none of the product. A provider with most of the slots rotated its key and was stopped, and deadlines stayed paused. Without the stop, the rotation paused 145 rounds.

**Cause.** Validators revoke the old key's credentials at the commit, but the session changed its credential only with its next status, up to 15 s later.

**Fix.** If a validator calls a provider unauthenticated although its credential was just shown, the heartbeat is repeated with the other key. The choice is per validator, because a faulty one could otherwise spoil the credentials for all.

**Test.** `heartbeats_show_each_validator_the_key_that_it_accepts`. The finder's script pauses no round.

**Cost.** A validator that refuses both keys gets three requests per heartbeat instead of two.
