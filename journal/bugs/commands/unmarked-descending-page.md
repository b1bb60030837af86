# An isolated validator served newest-first pages without `Proofledger-Stale`

A model that wrote none of the product found it on the real system. Such pages lacked slashes and challenges that the others had certified
seconds before.

**Cause.** Every page with a `next_cursor` counted as final, which holds only in ascending order.

**Fix.** A descending page is never final.

**Test.** `staleness::an_isolated_validator_marks_each_answer_that_can_change`. Both scripts that showed the bug now pass, with and without
their controls.

**Cost.** None.
