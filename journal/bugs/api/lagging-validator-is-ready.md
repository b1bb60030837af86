# A validator that lagged by seconds was `ready`

The project's records listed it, and a model that wrote none of the product showed it on the real system. One whose peers' bytes arrived 15
s late exported 0 of 100 slashes without a warning, and its market sequence made a resume pay twice. Consecutive commands could go back in
time, which a barrier in the tests hid.

**Cause.** Behind a slow link, rounds and commits arrive at the usual rate, and nothing in them looks old. After a pause, the messages that
waited look like progress.

**Fix.** The commits show how late the validator's own blocks reach its peers. Beyond 16 rounds and 2 s it is `isolated`: it keeps evidence,
marks its answers and gives no final rejection. After a pause of 2 s it is `isolated` until a later own block is committed, and the API does
not repeat a `ready` that is older than that. Commands have their own [read barrier](../commands/one-validator-truncates-the-export.md), so the
tests' one is deleted.

**Test.** `queries::validator_that_hears_its_peers_late_is_not_ready` fails without the phase. `sequencer::lag` has unit tests for pauses
and epochs. The script that showed the bug now passes, with and without its control.

**Cost.** A restarted or paused validator is ready about three rounds later. One whose uplink alone is that slow is `isolated` too.

The lag changes only the status that clients see. As a phase of the sequencer, it broke the checks that a validator on a slow link finishes
its catch-up. Comparing the commit time with the local clock was rejected: one wrong clock, or a slow network, would stop submissions. Probing the peers
would need new traffic.
