# A validator that lags behind a key gives a final rejection

**Found by** the simulator, whose `Finality` check had been given an exemption for it.

**Cause.** A submission names no key. A validator that has not evaluated a rotation finds that the signature matches nothing, and answered `invalid_signature`. The same bytes then took effect through another validator.
Three more answers were of that kind: `unknown_signer` for the operation of a provider that is about to be registered, `unauthorized_key` for evidence, which counts under every key of the list,
and `missing_approval` for a proposal by the committee of the next epoch.

| Option | Result |
| --- | --- |
| Answer only after a commit that follows the request | It removes the lag, but the rotation can follow the answer, and anybody can send the bytes again. It also holds a request for each forged signature |
| Activate a key only when a period opens | A stolen key stays valid for up to an hour |
| Sign and send the key's index | The only way to keep `invalid_signature` final for a wrong key. Every client would have to look up its index before it signs, and one that does not gets a final rejection for a valid key |
| Declare `invalid_signature` retryable | It is final where the signature names its key, as in an approval or a key proof |
| **A retryable reason, `unknown_key`, for all four** | Chosen. An Ed25519 signature does not reveal its key, so no validator can ever tell a wrong key from a future one |

A wrong key is the commonest mistake, and the first fix reported it as an unknown result. So the calls that sign now compare their key with a quorum's before they send anything, which makes that rejection final. Any other call ends once more than 2/3 of stake has given that answer, with an unknown result that names the cause. A session no longer draws conclusions from refusals:
its certified status shows the key, which deleted its rules for temporary refusals.

**Tests.** `submission_that_precedes_its_key_gets_no_final_rejection_and_then_takes_effect` and `rotation_voids_no_fragment` failed before the fix. `Finality` has no exemption by reason now.
For the three reasons that judge signatures, it asks whether the rejected copy is the one that took effect.
