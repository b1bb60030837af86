# A challenge with a final rejection was filed

**Found by** models that wrote none of the product, on the binary of 52d8e0b.

**How it showed.** In three ways. A challenge got `unknown_slot`, and the same submission filed it because the next period had opened meanwhile. `proofledger challenge` reported
`quota_exceeded`, and a stalled validator filed its copy in the next period. Under overload, a challenge got `limit_exceeded` while its fragment was still on its way.

**Cause.** A validator reported what its ledger would do now as final. But the signed bytes stay valid until their `expiry_round`.

**Fix.** `may_take_effect` says which rejections can still change. Owners and quotas change only when a period opens, so those rejections are final exactly if the challenge
expires by the open period's deadline. That also holds at a validator that lags. A limit can end in any round, so its rejection is never final. Admission answers `undecided`
or `overloaded` instead, which every released client retries, and checks each such item again after its submission's commit. No rule changes, so this holds in every version.

**Tests.** `challenge_is_rejected_for_its_period_only_if_it_expires_in_that_period` and `challenge_beyond_a_limit_gets_no_final_rejection_and_is_reported_if_it_is_filed`.
The simulator's property `finality` and the audit's check `challenges` require that no finally rejected challenge is filed. The simulator counted limited challenges by
the API's reason, and now counts them in its reference ledger. The finder's two scripts for the first two ways pass, and so do their controls.

**A regression of the first fix.** With periods shorter than a challenge's lifetime, `proofledger challenge` took up to 59 s to reject an unknown slot. The SDK now lets its first
attempt expire with the period (`challenge_expires_with_its_period_unless_that_has_been_too_early`).

**Cost.** In a period's last 20 rounds, a customer without quota waits for the next period instead of getting an error at once. The API no longer tells a limit from overload.
