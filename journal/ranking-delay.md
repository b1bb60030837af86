# A new ranking applies eight rounds later

Schedule 74807 at 3e8063d certified round 42 only in round 54. The first explanation blamed its power cut, but it fails without
any fault. Its `reputation_interval_commits` is 1. A new ranking applied to rounds whose votes and precommits were already signed.
Nobody had waited for the new first rank, so it was decided only indirectly, and that commit changed the ranking again. Leaders 40,
41 and 42 were committed in rounds 45, 49 and 53.

In protocol version 3, a ranking applies from 8 rounds above the leader whose commit computes it. A direct commit is known 3 rounds
after its leader and an indirect one usually 6, so no block of a changed round is signed yet.

**Agreement** holds as before. `CommitState` gives every later round one ranking, and is a function of the commits. Validators with
the same commits therefore decide the next leader by the same rankings. Every round above the leader is still decided afresh, even
one that keeps its ranking, because its anchor can be in a changed round.

`changes_of_the_ranking_delay_no_certificate_without_a_fault` has the stakes, delays and parameters of that schedule, with 20 seeds.
Its latest certificate takes 7 rounds without the delay, and at most 5 with it. The seed itself no longer gives that schedule,
because the generator has changed. No other distance than 8 was tried.

The state needs one more field, and its version 2 encoding runs to the end of the input. So `CommitState` is encoded by its
epoch's version, instead of marking the new format with an impossible value.
