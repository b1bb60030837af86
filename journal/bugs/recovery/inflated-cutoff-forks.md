# A Byzantine participant raised the cutoff and forked a survivor

**Found by** a model that wrote none of the product.

**How it showed.** The participant claimed to hold one more round of each lost validator. Their abandoned blocks of that round stayed valid, and they signed it again. The participant gave the old blocks to a survivor, which committed other leaders and stopped as diverged.

**Cause.** A proposal took any participant's unproved rounds, up to one above the own highest.

**Fix.** The round of a validator that can sign the next one is limited by its own report. Validators with a plan first wait until all of them hold their own surviving blocks, because an adopted cutoff would refuse those. One that gets its plan after the agreement signs only above its round in the cutoff.

**Test.** `faulty_participant_cannot_keep_abandoned_blocks_valid_by_claiming_them` fails without the limit. It also claims the rounds after some validators have resumed, with and without a restart of the one that waits. The original scenario, ported to the new messages, passes with and without its control.

**Regression.** A model that wrote none of the product found that the limit broke honest recoveries. A validator that had stopped long before the halt, and caught up by snapshot, reported round 0 for itself. Survivors that held its last block then refused the cutoff for good, or a true backup was moved aside. Every round is now at least the one before the last leader's, below which nobody signs again (`cutoff_keeps_the_blocks_of_a_validator_that_stopped_early`). Both scenarios pass, with and without their controls.

**Cost.** The agreement takes up to 0.5 s longer, and a report has two more flags.

**Not chosen.** Signing above the claimed round alone is safe, but a quorum that skips a round halts. Proposing only the rounds of held blocks would need a transfer of blocks that nobody cites, to validators that may already refuse them.
