# The wait for a late signer outlasts its fault

Found by the simulator: seed 12014650, which also fails on 4bef368.

**Symptom.** Validator 3 of 4 has an empty disk and signs nothing yet, so the other three are all needed. Validator 0 evaluates slowly for 7 s, and proposes round 60.
The other two do not propose that round, also after the evaluator has caught up, and the check gives up after 13 s.

**Cause.** It is the wait of `awaits_late_signer`: the seed passes with a `LATE_SIGNER_TIMEOUT` of 2 s instead of 64. The rest is read from the trace.
Validator 3 counts as a connected validator that has yet to propose its vote. The vote that is really missing is that of validator 0, whose next block needs the round that the others hold back.
So nothing ends the wait before its timeout.

**Fix.** The wait must never delay the vote that it waits for, so votes no longer depend on blocks. Once a vote is 8 rounds old and no own block has carried it, the validator broadcasts it
each second, after a sync of its commit. A recovering validator, which signs no block, thereby votes too. The wait then ends as soon as honest validators with a quorum of stake have evaluated the checkpoint.

**Rejected.** Not waiting for a peer that reports a lost disk removes one trigger, but any connected and silent validator is another. A shorter timeout gives up the ten rounds for slow signers.

**Tests.** `wait_for_a_late_signer_does_not_delay_its_vote` fails without the broadcast. The stored schedule passes.
