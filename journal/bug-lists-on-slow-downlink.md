# A command downloads a list from nearly every validator on a slow link

**Fixed.** Found by a model that wrote none of the product.

**Symptom.** With 10 validators and a downlink of 1 Mbit/s, `market assign` for a provider with 10,000 slots takes 148 s and 18 MB, where 4 copies of the list have 8 MB.
At 256 kbit/s and 3,000 slots it sometimes fails with "do not give the same answer", and applies nothing. Release 0.3.0 failed there in every run.

**Cause.** `seek_agreement` asks one more validator after each 500 ms without a complete answer. The copies share the link, so some wait 10 s for a frame and time out.

**Failed attempt.** The SDK reported whether a validator was in the middle of a body, and no further copy was requested while such validators had more than 1/3 of stake.
One of them is honest, so liars cannot prolong that wait. It passed the test below, in which each validator has a link of its own.
On one shared link with a queue of 200 ms it gained nothing: 145 s and 18.1 MB against 148 s and 18.4 MB, and the run at 256 kbit/s still failed in 1 of 2.
A trace showed why. The HTTP library delivers whole frames of 16 KiB, so the client saw no byte for the first 1.5 s at 256 kbit/s, and had asked all 10 validators after 3.5 s.
At 1 Mbit/s it stopped at 7. The change was not kept.

**Fix.** The same rule, with bytes counted at the socket, which the SDK's own connections now allow. A complete answer counts too, until the first one's duration has passed again.
Otherwise each copy that finishes would start another beside the remaining ones. The limits on a transfer's time also grow with the number of validators that are sending, because an agreement
among 100 validators needs 34 copies, and 1 Mbit/s gives each less than the minimum of 4 KiB/s.

**Untried.** Ask all but one validator for a digest of the list, which would remove the copies that agreement needs.

**Tests.** `slow_list_is_not_fetched_from_every_validator`, which was an expected failure, and `answers_of_many_validators_at_once_get_more_time_than_one`.
