# A second cutoff made honest validators discard the continued chain

**Found by** a model that wrote none of the product.

**How it showed.** A Byzantine participant confirmed the cutoff to one recovering validator and not to the other, so the chain resumed while the second kept its plan. It then proposed a later time to that one. Together they exceeded 1/3 of stake, and the two running validators moved their data aside as abandoned.

**Cause.** A plan could produce any number of cutoffs, and the word of 1/3 of stake sufficed to discard a directory. During a recovery, that much can be one faulty validator and one that it misleads.

**Fix.** The time of an adopted cutoff is final for its recovery, and a plan ends once a commit follows it. Only validators with intact disks count toward the 1/3 of stake that makes a validator discard its data, unless a quorum agrees.

**Tests.** `faulty_participant_cannot_add_a_cutoff_against_the_continued_chain` and `only_intact_disks_make_a_validator_discard_its_data` fail without their parts of the fix. The original scenario, ported to the new messages, passes with and without its control. With `--cut` the delayed validator has already resumed, so the attack finds no plan.

**Cost.** A node on a backup of an abandoned history keeps running until that much intact stake has told it. `recovery_ends_once_a_clock_that_was_ahead_is_corrected` now needs two plans to show a wait, because the third of three follows the cutoff of the others.

**Failed attempt.** Requiring a quorum instead was safer against faulty validators, and broke ordinary cases, which a model that wrote none of the product showed on real nodes. With one other validator down, a backup kept serving abandoned verdicts. After two recoveries, it exited as forked at every start. `abandoned_backup_is_marked_while_another_validator_is_down` covers both, and their scenarios pass.

That model then found two more regressions, whose scenarios now pass. Counting only intact disks missed a backup during a second recovery (`abandoned_backup_is_marked_during_a_second_recovery`). And a process that had completed one plan reported that in the next recovery too, which froze its first proposal (`plan_of_an_earlier_recovery_does_not_count_as_completed_in_the_next`).

**What remains.** If every trace of the first agreement is lost, because the validator that resumed has restarted and the waiting one has run `recover` again before any commit, a second cutoff replaces the first, and readmits the abandoned blocks of the round that the first has signed (`repeated_recover_keeps_the_cutoff_under_which_restarted_validators_have_signed`, an expected failure).

**Failed attempts at that.** Each made the expected failure pass, and broke a recovery without any faulty validator. No earlier test noticed, so both tests are new.

| Attempt | Result |
| --- | --- |
| Every validator that has signed under the cutoff vouches for it | After a real second loss, a survivor can be in that same state. The recovery then gets no new cutoff, and a whole abandoned history stays valid (`second_loss_gets_a_cutoff_although_the_survivor_has_no_commit_after_the_first`) |
| A new generation keeps the unused cutoff instead of replacing it | The cutoff of an interrupted agreement keeps refusing a survivor's block (`unused_cutoff_of_an_interrupted_agreement_is_replaced`) |
