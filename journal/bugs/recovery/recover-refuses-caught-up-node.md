# `recover` refused a node that had caught up with two survivors

**Found by** a model that wrote none of the product, as a regression of the check that rounds would resume.

**How it showed.** Two of four disks were lost under load. `recover` without `--from` said that fragments were missing, and advised discarding, although both survivors held them.

**Cause.** The votes in uncommitted blocks order fragments, but a node fetched fragments only for commits, and no commit follows during the halt.

**Fix.** A node that waits for a quorum or for the operators asks one peer a second for those fragments, and logs them. That also completes the copy of a survivor that was briefly down.

**Test.** `node_that_has_caught_up_with_two_survivors_needs_no_copy`. The original scenario passes, with and without its control.

**Cost.** One pass over the uncommitted blocks a second, during such a wait.

**Attempts and wrong guesses.** Skipping the check without `--from` was rejected: one survivor can fill a directory too, and it may lack the fragments.
