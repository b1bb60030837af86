# The chain halted after `recover` from commits that could not be evaluated

**Found by** models that wrote none of the product.

**How it showed.** The survivor had fetched commits but not their fragments, or a handover but not the commits before it. `recover` succeeded, and every validator stayed in `catching_up` for good.

**Cause.** `recover` did not check that the chain can continue from its import.

**Fix.** It refuses a copy that lacks a fragment which a logged commit orders or the votes in uncommitted blocks would order, a handover that the log does not reach, and a block without its parents. `--discard-unevaluated` rewrites the log to end at the last evaluated commit, with its promises. The survivors run it too, because their later blocks would commit the same fragments again. If peers supply such commits after the import, the validator waits with the reason `fragments`.

**Test.** `chain_continues_from_a_survivor_at_any_point_of_its_catch_up` loses the other disks at a seeded step of a replay, a snapshot install, a backfill or a handover. Of 300 seeds, 152 continued at once, 80 with a reported gap in the verdicts, and 68 after a refusal and the discard. The original scenario expects the first `recover` to succeed, so a copy that follows the refusal's instruction was run: the chain continues, as in the control. The handover scenario is refused.

**Cost.** A copy is refused even if another survivor holds the fragments. `recovery_wait` has a new reason.

**Attempts and wrong guesses.** Two designs without a step for the survivors were rejected unbuilt. A rollback on the peers' word would let them erase an intact disk. Evaluating lost fragments as empty needs a record that every later replay agrees on, which is a protocol change.
