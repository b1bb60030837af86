# The wait for a late signer outlasts its fault

**Open.** Found by the simulator: seed 12014650, which also fails on 4bef368.

**Symptom.** Validator 3 of 4 has an empty disk and signs nothing yet, so the other three are all needed. Validator 0 evaluates slowly for 7 s, and proposes round 60.
The other two do not propose that round, also after the evaluator has caught up, and the check gives up after 13 s.

**Cause.** It is the wait of `awaits_late_signer`: the seed passes with a `LATE_SIGNER_TIMEOUT` of 2 s instead of 64. The rest is read from the trace.
Validator 3 counts as a connected validator that has yet to propose its vote. The vote that is really missing is that of validator 0, whose next block needs the round that the others hold back.
So nothing ends the wait before its timeout.

**No fix was tried.** Not waiting for a peer that reports a lost disk would remove this trigger. It changes the pacing of every validator, and no time was left to test that.

**Test.** `known_issue_wait_for_a_late_signer_outlasts_its_fault`.

Seed 12092640 stops in the same way, with a restored backup and a slow link. Its cause was not confirmed.
