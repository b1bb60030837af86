# What the simulator found

A seed reproduces only at its commit: `cargo run -p proofledger-sim -- replay SEED`.

## Bugs in the product

| Seed, commit | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 31 and 4 at `37d4961`; about 20 of the first 500 seeds | A panic in the history backfill, or a backfill that never ends | The filled gap was removed inside the arguments of `info!`, which are not evaluated when that level is off. The replay prints a trace, so it passed: the failure vanished when observed. A node with a quieter log level would have crashed after its first snapshot install. | `bc43eeb` |
| 570, 1381, 2020 and 3538 at `bc43eeb`; 4 of 4,000 | An honest validator signed an old round twice | After a rollback it asked its peers for its latest block. They had all restarted, and a restart reads only recent blocks, so a quorum knew nothing newer than the stale disk. | `8dde801`: a starting validator also catches up to the round that a quorum reports. The history then shows its blocks, or a snapshot puts it past them. |
| 29306 at `e770ae0` | A request was never answered | Admission gave market operations no deadline, so a validator whose blocks were never ordered proposed them again for ever. | They expire with the period, as the ledger's own check says. |
| None; found by reading the safety argument | A witness could promise to forward in a round that it had already proposed | It compared the round with its latest own block, which a pruned log or a lost disk can make it forget. | `7c1e6ef`: it compares with the highest round of its DAG too. No schedule reaches this case. |

The first 20,000 schedules found no disagreement, no wrong verdict and no broken receipt.

## Runs of seeds 0 to 99,999

Each has 9 million rounds, 475,000 faults and 20 million receipted obligations, and takes 10 minutes on 8 cores.

| Commit | Failures | Causes |
| --- | --- | --- |
| 9752271 | 8 | 2 `liveness` (29306, 98080), which pass since market operations expire; 6 `certificate-lag`, below |
| 3b315f6 | 1 | 40154, below |
| a7f8470 | 0 | |

## Late certificates after an equivocation, and a stall beyond the fault model

Seed 8728 (the first schedules, before `5629405`) took 12 rounds to certify, with no fault active. An
earlier equivocation had been seen by two of three honest validators. Those two stopped citing its author and the
third went on, so each round that the author led had a split vote, although it now behaved. Leader
reputation was expected to end this, and did not. Of about 51,000 schedules at `4573fa1` and `e770ae0`, seeds 19482, 40154
and 41360 took 14, 11 and 11 rounds from the checkpoint's round, each after an attack with twins had
ended. The trace of 19482 shows the same split: four validators cite the author and four do not.

The guarantee counts from the close, and exempts Byzantine leaders from the stricter bound. The check applies
that bound as soon as an attack ends, and was left so, because honest validators cause this split.
An exclusion now ends when no quorum shares it, which fixed 19482 and 41360
([random-workloads.md](random-workloads.md)). Seed 40154 still took 11 rounds. Its attack ends in round 101, but
had signed twins ahead for rounds up to 108 at least, so the equivocation goes on while the check counts from the deadline.
That was an error in the check: a round for which a Byzantine validator has signed twins now counts as
Byzantine, so its ten rounds count from the close, as they do during the attack.

An experiment went beyond the fault model: one minority died for good while another lost its disks.
The one failure in its first 8,000 schedules was a permanent stall. A wiped validator's last block cited a block
that only the dead validator still had. Nobody could accept it, its author would not sign that round
again, and the quorum needed that author. The way out is an equivocation, or the return of the dead
validator. With 60% of stake faulty no liveness is promised, so the product was not changed, and the
schedules kill for good only the validators that count as faulty.

## Failures that were the simulator's own

| Seeds | Wrong assumption | Change |
| --- | --- | --- |
| 7445, 11831, 11991, 12869 | A slow evaluator's delay was added when a job was queued, so a backlog stayed slow for a minute after the fault had ended. | The delay applies while the job runs. |
| 5747 | The disk kept one snapshot, where the real one keeps two. With a snapshot every round, it was replaced within the round trip between asking for its checkpoint and asking for its bytes, for ever. | The disk keeps two, and the `Store` contract now says so. Schedules have at least four rounds between snapshots. The limit is real: a download must be faster than the snapshot interval, unless peers still have the commits. |
| 7146 | A backup contained an unsynced block that a later power cut dropped. The rollback brought it back beside its replacement. | A backup holds synced writes only, like a snapshot of the device. |
| 250 | The reference ledger kept a slot's miss count when a move to the same owner overrode its eviction, and the ledger reset it. | Neither was specified. The reference was changed to match; the ledger then changed the other way (`7d81f6d`), and the reference went back. |
