# An acceptance took effect after `unknown_signer` (open)

**Found by** the simulator's check of finality, in seed 8203897. It is the only such failure in about 25,000 schedules, and is the same at cf09d10.

**Symptom.** An honest validator rejects an acceptance with `unknown_signer`, which clients take as final. The same bytes later count.

**Cause** (by reading). That validator had not evaluated the provider's registration. `may_take_effect` withholds this reason only for challenges.
The SDK is not misled by one validator, because it takes the reason as final only from more than 2/3 of stake. The API's manual also tells clients to ask another validator.

**Fix.** None was tried. Answering `undecided` is one line, but a provider that is never registered would then get it for ever. Next: withhold the reason only until the acceptance's period has closed.

**Test.** `known_issue_acceptance_of_an_unregistered_provider_gets_a_final_rejection` is an expected failure.
