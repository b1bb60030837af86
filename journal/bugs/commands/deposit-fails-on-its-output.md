# A deposit exited with 1 if only its output failed

A model that wrote none of the product found it on the real system. `market add-collateral > /dev/full` applied the deposit and reported
only a full disk, which invites a second one.

**Cause.** The error of the last write became the exit code.

**Fix.** The result goes to standard error, and the exit code is 0. After a closed pipe the code stays 141, and the journal makes a
repetition harmless.

**Test.** `market::resume::only_a_deliberate_repetition_deposits_again`. It had no script.

**Cost.** None.
