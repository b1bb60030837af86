# A revealed history paused commits

**Found in** the project's own records ([the pause](../../revealed-history.md)). A model that wrote none of the product then showed it on real processes.

**How it showed.** A coalition shows withheld blocks to one validator that the quorum needs. That one cites them, and commits wait until it has relayed them: 4.8 s with 100 simulated validators, and 5 s for 178,000 conflicting blocks on loopback.
In versions 1 and 2 the pause had no bound, and the simulator's timeout had been lengthened to accept it.

**Cause.** [The credit for referenced bytes](../../reference-credit.md) was deleted with version 3, for all versions. Small blocks were expected to replace it, but conflicting blocks multiply them.

**Fix.** The credit is back, in every version. Its unit was 12 MiB, which is more than a whole history of version 3. It is now at most one round of the largest blocks.
[The equivocation budget by stake](small-keys-multiply-equivocation-budget.md) refuses the trees of the real scenario before the credit is needed.

**Tests.** `revealed_history_pauses_commits_for_less_than_a_second` was an expected failure. The tests of `withholding.rs` again run in version 2 too, and those of `credit.rs` are restored.
The simulator's commit timeout no longer adds a relay time.

**Result.** With 100 simulated validators the pause fell from 4.8 to 1.4 s, and with 31 to 0.9 s. On real processes it is 0.3 s instead of 5, and 0.7 s in the control.

**Cost.** Each new block adds a pass over the uncommitted ones before a proposal. A validator whose backlog exceeds the credit is ordered over several rounds, by the leaders.

**What remains.** The victim still relays the coalition's credit and one leader's allowance. [Repeated ancestors](answers-repeat-withheld-ancestors.md) made that take longer than necessary.

**Wrong guess.** The earlier comparison on paper dismissed the credit for version 3, because it delays distant honest validators. But it defers nothing until the uncommitted blocks exceed the authors' credits by a whole unit.
