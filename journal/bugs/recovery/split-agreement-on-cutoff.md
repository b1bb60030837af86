# A Byzantine participant split the agreement on a cutoff (partly open)

**Found by** a model that reviewed the [cutoff](abandoned-blocks-halt-chain.md).

**How it showed.** One validator of four had a plan. A faulty one claimed a plan too, until a survivor had adopted the proposal. The first then resumed without a cutoff, so the two refused different blocks.

**Cause.** A validator could decide that no cutoff was needed after it had published a proposal.

**Fix.** A published proposal binds its process until every participant has adopted it. A validator that proposes nothing waits while it and a participant differ in an unused cutoff, which covers a restart. Each adoption is broadcast, because survivors otherwise hear only from validators with a plan.

**Test.** `faulty_participant_cannot_split_the_agreement_on_a_cutoff` was an expected failure. It now delays the reports instead of dropping them, because a correct validator must wait for them, and also restarts the validator. No script showed it on real nodes.

**Cost.** After such an attack, more operators may have to run `recover`.

**What remains.** With several plans that total at most 1/3 of stake, the faulty validator can show its claim to one validator after another has resumed (`faulty_participant_cannot_split_two_validators_with_a_plan`, an expected failure).

**Attempts and wrong guesses.** Both were rejected on paper. A binding decision to propose nothing would deadlock honest validators that decide before and after another operator's `recover`. Dropping a cutoff that more than 1/3 of stake lacks would let excluded and faulty validators undo a real one.
