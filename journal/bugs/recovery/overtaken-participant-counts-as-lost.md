# A participant that the others overtook counted as a lost disk

**Found by** a model that wrote none of the product.

**How it showed.** After `recover`, a node had adopted the cutoff, and was restarted or merely slow. The others resumed, and it waited 70 rounds as with a lost disk. One crash in that time halted the chain, with 80% of stake connected.

**Cause.** A running quorum always ended a plan that way, because a copy says nothing about what its validator signed in a running network. The wait for the cutoff made that likely in an ordinary recovery.

**Fix.** Once every participant has answered and the node holds all that they report, it stores its highest own round and commit time in the plan. If a quorum then runs, the disk counts as intact, and gets the usual checks for a stale one.

**Tests.** `participant_that_the_quorum_overtakes_is_available_after_the_next_crash` fails without the fix. `backup_of_a_participant_that_awaited_the_cutoff_is_found_stale` shows that the stored round hides no later block. The original scenario passes, with and without its control.

**Cost.** One more record in the plan's file, which earlier releases ignore.

**Failed attempt.** The first version passed its test and not the scenario, because a real node holds log commands until the next sync, and a halted network causes none. The plan and an adopted cutoff now request one.

**Not chosen.** An adopted cutoff is no proof of participation: a node that imports an old copy into a running network learns it too, and may have signed since.
