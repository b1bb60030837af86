# `verify` misses some forks, and some forged slashes of protocol version 1 (partly open)

The project's records listed both, and a model that wrote none of the product showed them on the real system. A verdict of a discarded
history beside a much later certificate gave exit code 0. So did an invented slash beside a verdict of version 1, with a `NOT VERIFIED`
line.

**Cause.** A checkpoint commits only to its predecessor. Version 1 serves a slash without a proof if its checkpoint lists more than 128.

**Fix.** A slash for a challenge that had not been filed by the end of its period is now refused. The rest cannot be fixed offline for
released formats. Two distant checkpoints with consistent counters look the same whether or not one descends from the other; that needs an
accumulator of all earlier checkpoints in each one. A consistent forged slash has the form of an authentic answer of version 1, so refusing
it would refuse those.

**Test.** `verify::fork_between_distant_checkpoints_is_reported` and the end of `forged_slash_beside_a_verdict_of_version_1_is_refused` are
expected failures. The script of the slash now passes, because its slash names such a challenge. That of the fork still fails. Both controls
pass.

**Cost.** None.
