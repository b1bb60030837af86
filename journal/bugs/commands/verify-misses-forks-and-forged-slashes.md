# `verify` misses some forks, and some forged slashes of protocol version 1 (partly open)

The project's records listed both, and a model that wrote none of the product showed them on the real system. A verdict of a discarded
history beside a much later certificate gave exit code 0. So did an invented slash beside a verdict of version 1, with a `NOT VERIFIED`
line.

**Cause.** A checkpoint commits only to its predecessor. Version 1 serves a slash without a proof if its checkpoint lists more than 128.

**Fix.** A slash for a challenge that had not been filed by the end of its period is now refused. The rest cannot be fixed offline for
released formats. Two distant checkpoints with consistent counters look the same whether or not one descends from the other; that needs more
in each checkpoint. A consistent forged slash has the form of an authentic answer of version 1, so refusing
it would refuse those.

**Second fix.** Within the fault model only `recover` forks the chain. In protocol version 4, blocks announce its [cutoff](../recovery/abandoned-blocks-halt-chain.md),
and every later checkpoint lists the round and time of an early commit after it. Commit times never decrease, so `verify` reports a checkpoint
from that round on with an earlier time. The point is a fact of the own history whatever was announced, so it cannot accuse a checkpoint of that
history. `verify` now also compares the commit times of any two checkpoints.

**Third fix.** A slash that names a filed challenge still passed beside the verdict of a proved slot, so a file could accuse a slot that had missed nothing.
A slash without a proof now needs a certified miss in the same file. That also refuses an authentic answer of version 1 for a proved slot with a missed challenge,
if the slash's checkpoint lists more than 128 slashes; the error names the challenge's verdict, which does verify. What remains is a false provider, amount or
sequence beside a real miss: version 1 signs none of them there, and refusing all such files would refuse every verdict of an outage.

**Test.** `verify::checkpoint_that_a_recovery_has_abandoned_is_reported_as_a_fork` and `checkpoints_after_a_recovery_contradict_only_the_abandoned_ones`.
`verify::fork_between_distant_checkpoints_is_reported`, which has no recovery point, and the end of `forged_slash_beside_a_verdict_of_version_1_is_refused` are
expected failures. Both scripts pass, with and without their controls; that of the slash because its slash names a challenge that was not filed.

**Cost.** A further encoding of checkpoints, used only after a recovery, with 16 bytes for each of the last 16.

**Attempts and wrong guesses.** An accumulator of all earlier checkpoints was rejected: two files alone would still lack the path between them.

**Still open.** A model that wrote none of the product showed that a checkpoint in the 2 to 4 rounds between the survivor's last commit and the point
is not reported. The continued chain's own commits there have old times too.
