# One validator emptied the verified billing export

A model that wrote none of the product found it on the real system. A replayed certificate that was 20 s old, or a 404 during a halt, made
`slashes` print 0 of 500 rows with exit code 0.

**Cause.** One validator named the newest certificate, and any age below 34 s passed as current.

**Fix.** A command first asks every validator for its round and evaluated checkpoint. The bounds that a quorum reports cover all that was
committed or certified anywhere, because two quorums share an honest validator. This read barrier is accepted once more than 1/3 of stake
has passed it. If that fails, the command warns, waits for every validator, and takes the newest certificate that any of them holds. Lists
and point queries need the same answer from more than 1/3 of stake after the barrier, which also ends a liar's endless pages.

**Test.** `lying_validator::queries_print_the_truth` runs 16 queries against a validator that replays, denies, omits or invents.
`export_during_a_halt_has_what_the_honest_validators_hold` covers the halt. Both scripts that showed the bug now pass, with and without
their controls.

**Cost.** Each query waits about three rounds, and polls every validator meanwhile. During a halt it waits 2 s, or 10 s if a validator
hangs. Unverified lists are downloaded from more than 1/3 of stake.

Taking the best answer of the first quorum is not enough: one honest validator may be alone with a new certificate. Waiting for all would
let a silent validator delay every command.

Another model found two regressions in the first version. It polled every 40 ms, and `--follow` surveyed every second, so 75 followers filled links of 1 Mbit/s during
a halt; polls now back off. And `market` gave up on a network whose rounds took seconds, because that looks like a stall; it now waits 40 s for the barrier.
