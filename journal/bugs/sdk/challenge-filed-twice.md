# One call filed two challenges after a long outage

**Found by** a model that wrote none of the product, with 30 ms rounds and an outage of 26 s that began between a submission and its answer.

**Symptom.** One `challenge` command filed two challenges, used two of the customer's quota, and printed only the second.

**Cause.** The ledger prunes a challenge 200 rounds after it has closed and expired. A resubmission then gets `too_late`, like one that was never filed.
`file_challenge` took that for "never filed" and signed a new nonce. With the default rounds, the 30 s of `retry_timeout` end first, unless the machine was suspended.

**Fix.** `too_late` counts as "never filed" only if it arrives less than 200 minimal rounds after the signature, by the wall clock. Later it gives `UnknownResult`.

**Test.** `challenge_that_the_ledger_may_have_forgotten_is_not_signed_again` returned the second identifier before the fix.

**Not chosen.** Validators could answer `undecided` for every challenge that expired over 200 rounds ago. A client that sets a wrong `expiry_round` would then never get a final answer.

**Cost.** A challenge that really expired unfiled after 20 s (at 100 ms rounds) is reported as unknown instead of being signed again.

**Script.** One challenge is filed, and the command reports an unknown result. The control files one and prints it.
