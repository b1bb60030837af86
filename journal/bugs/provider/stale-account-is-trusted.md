# The daemon served a replaced key, and exited with its current one

A model that wrote none of the product showed it on the real system. A liar repeated the account of an isolated validator, and the two had more than
1/3 of stake.

**Cause.** The agreement of the SDK counted answers that were marked as stale.

**Fix.** A marked answer never counts, and the exit needs the read barrier; see [one way to read](../../one-way-to-read.md). The same code returned
one validator's `not_found` if that was its last error, and now needs more than 1/3 of stake for it.

**Test.** `current_answers::liar_and_stale_validator_do_not_confirm_a_replaced_key`, and two more tests in that file.

**Cost.** Downloads stop during a halt. The cache of keys lives 3 s instead of 5 s.
