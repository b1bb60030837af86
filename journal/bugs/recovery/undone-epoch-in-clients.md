# A running client did not follow every recovery

**Found in** the project's own records. A model that wrote none of the product reproduced it: after a `recover` that undid `adopt-compact`, and a second adoption with other parameters, a running daemon missed 3 of 3 challenges.
By reading, a client also ignored a recovered chain whose commit times were behind the lost ones.

**Cause.** `Chain` was append-only, a client fetched no handover for an epoch index that it knew, and a checkpoint does not name its epoch's digest. The newest checkpoint was the one with the latest commit time.

**Fix.** Abandoned certificates stay authentic, so only what validators serve now can tell the histories apart. After any sign of a recovery the client compares its history with theirs. It replaces its epochs if more than 1/3 of stake
has others, and its head if a ready quorum has not evaluated it. Sessions then drop their status and evidence, and start again.

The signs are a checkpoint on the wrong side of a known handover, a new handover, a lower index, a gap between two heads, and a quorum that is behind in a synchronization. The gap matters because a client can miss the whole return to the earlier epoch.

A faulty validator can keep serving the abandoned history. So after a recovery a handover needs more than 1/3 of stake, and a validator that brings an abandoned head back cannot advance the head again.

**Wrong guesses.** Comparing certificates alone would take a late archive for a recovery, so the check reads the ledger's position, which is ahead of every vote. The first version looked only at the first third of a
synchronization's answers, and the test's faulty validator suppressed the check by answering first.

At first only the arrival times measured that gap. `session_takes_the_epoch_that_has_replaced_an_undone_one` then timed out in CI, and in 10 of 40 runs: it had passed only when the comparison at the
session's start came after the recovery. A faulty validator could hide a real gap in the same way, by serving abandoned checkpoints slowly. The commit times now measure it too, and the test waits for the requests of that first comparison. It then failed 17 of 40 runs without this change, and none of 80 with it.

**Tests.** `mock_validators/recovery.rs`, whose first choice keeps serving the abandoned history. It replaces the expected failure `client_leaves_an_epoch_that_a_recovery_has_undone`, which had no session and expected the change within one call.

**Script.** 3 of 3 challenges are answered, and nobody is slashed. The control passes.

**Cost.** Up to three small requests to a third of the stake per sign, at most twice per poll interval once they repeat. A client keeps the replaced epochs in memory.

**Replaced** in protocol version 5, whose signatures name the generation: see [client-restarts.md](../../client-restarts.md).
