# A coalition that withheld fragments delayed a certificate

**Found by** a model that wrote none of the product, with a Byzantine peer on real processes.

**How it showed.** Ten keys with 30% of stake sent 170 MB of fragments to two of three honest validators, signed no checkpoint, and refused the third one's requests after 290 ms. The certificate came 15 to 21 rounds after the close.

**Causes.**
1. The first holder was drawn uniformly, so ten of twelve requests went to the coalition. A refusal just before the timeout cost a key only 300 ms, and two of them filled the fetch window.
2. While a certificate was overdue, the other validators slowed to 250 ms a round. That leaves a late signer about one second, whatever it has to fetch.

**Fix.**
1. Every draw is by stake. A peer that refuses is asked last for the wasted time divided by its fraction of the stake, so a coalition wastes the same share of the window however many keys it has.
2. The last five rounds within the promise take 250, 500, 1,000, 1,000 and 1,000 ms while a connected validator has not proposed the round in which its vote is due. The wait ends when the vote arrives.

**Failed attempts.** At first the longer rounds applied to every overdue certificate, and two simulator scenarios failed.
- With a crashed signer the wait helps nobody, so it now needs a connected validator that is behind. It is also skipped while certificates are late all the time.
- The other scenario showed [an older bug](slow-rounds-relapse.md).

**Tests.** `small_keys_that_refuse_late_delay_a_fetch_by_few_timeouts` and `certificate_that_needs_a_late_signer_is_within_ten_rounds_of_the_close` (14 rounds before) both failed before the fix.
In the original scenario the certificate now takes 8 to 9 rounds, and 1 in the control.

**Cost.** Large validators serve more of the fetches. A late certificate can slow the chain by up to 2.5 s more.

## A signer that is later than that

With a signer that needed over 4 s, the certificate still missed the ten rounds: the longer rounds were a fixed sum. They are replaced by one wait. The ninth round after the close waits for the certificate
while a connected validator has yet to propose the block with its vote.

That gives a coalition no new power. Honest validators that have reached this round have voted. If they are no quorum, the round needs the coalition, which could cause the same wait by proposing nothing.
The wait needs the own vote to have been sent, or validators that restart together could wait for each other. It ends after 64 s, the longest supported round trip, in case a vote was lost in some other way.

**Test.** `certificate_that_needs_a_late_signer_is_within_ten_rounds_of_the_close` now has delays of 3, 8 and 60 s. The one of 8 s was an expected failure.
The original scenario takes 7 to 9 rounds, and 1 in the control.

**Cost.** While a coalition withholds its votes and a needed signer is always late, the chain advances about twelve rounds per delay of that signer, instead of running on without certificates.
If withholders and crashed or recovering validators together exceed 1/3 of stake, and some connected validator is behind, the rounds pause once for 64 s. A signer that is later than that remains an expected failure.
