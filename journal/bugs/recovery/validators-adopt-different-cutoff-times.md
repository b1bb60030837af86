# Honest validators adopted different times for a cutoff, and waited for each other (partly open)

**Found by** a model that wrote none of the product. In one of seven runs of another scenario on busy cores, all importers waited for 60 s for the survivor's `answer`. The survivor's log was lost, and ten more runs passed, so we cannot prove that it had this cause. Another model then saw the first deadlock below on real nodes with link delays.

**How it showed.** We ran honest recoveries of 4 to 7 validators with random link delays and clock offsets. 8 of 600 never resumed, and in one more a survivor kept another time than the rest.

**Cause.** A validator adopts what more than 1/3 of stake proposes in the reports that it has, which can be old. Since [another fix](second-cutoff-discards-chain.md), one that has adopted a time keeps it, even if it had proposed a later one. That gave two deadlocks:

1. A minority adopts the later time, and its proposers adopt the earlier. Nobody adopted an earlier cutoff after a later one.
2. A minority adopts the earlier time, and its other proposers move to the later. Neither has 1/3 of stake.

**Fix.** Both parts act only after 5 s, so an agreement that does not stall is unchanged.

1. If no report has changed for that long, an earlier cutoff replaces an unused one that at most 1/3 of stake still supports.
2. A validator that has adopted nothing returns to the earliest time that a peer with a plan has adopted. It does not go below its own first proposal, so a faulty peer cannot choose an early time.

**Tests.** `validator_gives_up_a_cutoff_whose_proposers_have_adopted_an_earlier_one` and `proposal_without_support_yields_to_an_earlier_adopted_time` replay seeds of that search, and fail without their parts. `earlier_cutoff_replaces_only_one_that_has_lost_its_support` checks the limit. Of 1,500 new runs, none of the 1,000 without restarts stalled, and 4 of the 500 with restarts did, as described below.

**Cost.** Such a recovery takes 5 s longer, or a multiple if several validators return in turn.

**Failed attempt.** Returning at once ended the first deadlock in 3,600 runs. But in one of them the validators alternated between two times, one resumed in between, and the others raised the cutoff above its new block (`validator_keeps_a_cutoff_while_the_reports_change`).

**What remains.** A proposer that restarts forgets its first proposal, so the second deadlock can last until the adopter restarts too (`agreement_continues_after_the_restart_of_a_proposer`, an expected failure that also shows the remedy). Storing proposals would change the plan's file.
A survivor can also adopt a later time from old reports after the others have completed. It then differs only on blocks between the two times, which takes clocks that differ by more than the agreement lasts. No run stalled on that.
