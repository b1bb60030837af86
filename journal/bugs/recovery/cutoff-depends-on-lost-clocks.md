# Abandoned blocks from clocks that were ahead stayed valid

**Found by** the model that wrote the [cutoff](abandoned-blocks-halt-chain.md).

**How it showed.** The lost validators' clocks were an hour ahead. One of their blocks, replayed after the recovery, halted the chain.

**Cause.** Only the time separated the two histories.

**Fix.** A cutoff has a generation, which new blocks carry in the top 16 bits of their timestamp. The comparison of timestamps is unchanged, and the commit time of version 4 leaves those bits out. Snapshots and handovers are covered by [another fix](cutoff-misses-first-rounds.md).

**Tests.** `abandoned_blocks_from_clocks_that_were_ahead_do_not_halt_the_recovered_chain` was an expected failure. `abandoned_snapshot_from_clocks_that_were_ahead_is_refused` is new. No script showed it on real nodes.

**Cost.** None without a recovery, where the bits are 0. Two recoveries from the same state have the same generation, and still rely on the time (`second_recovery_from_the_same_copy_refuses_blocks_from_clocks_that_were_ahead`, an expected failure). No participant then holds any trace of the first, and either could have come first, so no order can separate them.

**Failed attempt at that limit.** Equality can separate what no order does. We put 6 bits of the cutoff's time into each timestamp, and refused blocks of the same generation with other bits. The expected failure then passed, and so did the other tests of recovery.
But a validator still installed a snapshot of the first history, whose recovery point is later than the second cutoff and so confirms it (`second_recovery_from_the_same_copy_refuses_a_snapshot_from_clocks_that_were_ahead`, a new expected failure).
A validator cannot refuse an unknown later point, because a later recovery looks the same. Each point would have to name its cutoff and the previous one, which changes the certified checkpoint. The tag alone also misses one pair of recoveries in 61, so we dropped it.

**Not chosen.** Refusing timestamps that are ahead of the own clock would exclude an honest validator with a wrong clock, and the abandoned blocks would become valid an hour later.
