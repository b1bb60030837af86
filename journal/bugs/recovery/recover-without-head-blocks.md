# No round started after `recover` from a replaying survivor

**Found by** a model that wrote none of the product.

**How it showed.** All validators completed their recovery and stayed `isolated` at one round.

**Cause.** A fetched commit or a snapshot holds only the leader's block of its last round. The next round needs a quorum of that round, and the pacemaker signed only above it.

**Fix.** A validator that has no block in the last leader's round signs one, if that round has lacked a quorum for 2 s and at most 1/3 of stake is known to have passed it. To consensus this is an ordinary late block.

**Test.** `chain_continues_from_a_survivor_at_any_point_of_its_catch_up`. The original scenario now passes, like its control.

**Cost.** A validator that is cut off during a replay signs one useless block.
