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

## Review of the checks that changed after b134e3c

A model that wrote none of these changes read them, up to 3ce40cb. One change hid a product fault and is reverted.
The review found no other hidden fault, but not every check is as strict as before.

| Check | Against b134e3c, under default limits | Judgment |
| --- | --- | --- |
| Ignored honest blocks, SDK misses, uncited twins | New | They only add failures. |
| Equivocation after a disk loss | Stricter | Only a rollback excuses it, no longer a wipe. |
| Certificate lag: which faults exempt | Stricter | The rounds that count are a subset of the earlier ones. |
| Certificate lag after a dropped block | Equal below a backlog of 192 MiB | That exceeds every heap limit. The exemption trusts the product's `is_backlog_full`, so an overcounted backlog would excuse its own lag. |
| Slash, item and challenge limits | Equal | No load reaches the defaults. A full record may defer slashes, but their order is still checked. |
| Challenge retention (62d1d43) | Equal | The reference was wrong: the ledger of b134e3c already pruned by `max_expiry_round`. |
| Stall timeout | Stricter | It never exceeds the earlier 60 s, and fewer faults excuse it. |
| Stall timeout: fetch estimate (62d1d43) | Equal: it added 0 | **It hid a product fault**, which 371af70 addressed when it removed the estimate ([catch-up-starvation.md](catch-up-starvation.md)). |
| Catch-up timeout: backfill requests | Equal | The added time is 0 under default limits. |
| Catch-up timeout: recovery | **Looser**, by at most 20 rounds | The product now waits for these rounds, for safety. The stall timeout still applies meanwhile. |
| A wiped validator that the quorum needs | **Looser**: the stopped validator now returns | Resuming without it could sign a round twice. `docs/guides/recovery.md` states this wait, and the wait for a backfill between wipes. |
| Heap limit | Equal without a coalition | A member with payload adds 800 KiB, which could hide a smaller leak. A throttled member's messages are dropped where a node delays them, so their late delivery is not simulated. |
| SDK confirmation against an uncongested control | New; the earlier assertions are unchanged | It catches `congestion_always_defers_confirmation`. It asserts neither an absolute send count nor the absence of misses; other tests do, with other proof margins. |
| Fetch rate limit, replaced by the peer budget | **Looser** for one peer: about 200 MB/s, from 32 MiB/s | The new tests cover more message types, many flooders and unsent bytes. They read the rate from the product's own cost estimate, and count real bytes only per step. |

Two more bounds of `acceptance.rs` became looser with the product. A source may have 2,048 small blocks waiting instead of 128, within
the same 8 MiB. Retained twins may number 1,024 instead of 87 after 5 s, but must not grow afterwards, where they grew by four a second.

The review had first accepted the fetch estimate, because it is 0 under default limits. That is insufficient: a lowered limit can model
a ratio that full blocks reach under the defaults. The same doubt applies, untested, to the backfill allowance, the exemption after a dropped block,
`raise_catch_up_rate` and the generator's lower snapshot threshold for small fetch responses.

## Review of the checks that changed after 534b048

A model that wrote none of these changes read them, up to 7344180. For the five renaming commits it only counted the constants, comparisons
and assertions in the diffs; none was removed. Of the new reference files (`offers`, `seeds`, `upgrades`, `details`) it read only parts.

| Check | Against 534b048 | Judgment |
| --- | --- | --- |
| End of the load (a2e2ede) | **Was looser, restored** | It waits for the closing record, so a deadline that is postponed for ever made the run endless instead of failing it. A period must now close within 60 s of being due. |
| Certificate lag across epochs (39acb49) | **Was looser, restored** | Rounds step back at a boundary, so the next epoch's first certificate hid a late closing one. It now counts only if the own epoch has no timing. |
| `forwarded_blocks_and_invented_parents_do_not_stop_a_catch_up` (aec76ff) | **Was looser** than its first version, **restored** | A 10 s stall had replaced the case without one. Both run. |
| `restarted_validator_serves_the_retained_rounds` | **Looser**, with the product | Only the own history must be served, because uncited blocks are now omitted on purpose. |
| Stall and `Undecided` exemptions for an outdated binary | Equal without an upgrade | They apply only once the handover is known, when such a validator must stop. |
| Equivocation, pacing and uncited blocks per epoch | Equal within an epoch | The first round of an epoch is not paced. Accusing an honest validator is a new failure. |
| Slash amounts | Equal | The reference ledger checks them, with the collateral. A slash's time is new and has only an upper bound. |
| Deadlines and closing of challenges | Equal in version 1 | In version 2 they are ranges, which are exact unless a Byzantine author announces. |
| `bench`: postponement, shared openings, offered slots | Equal | The faults that excused a void period excuse a postponement, of any length. `bench` does not verify the new verdict details. |
| `overload.rs` | Equal | Distinct proofs replace copies; the bounds are the same. |
| Count of history requests | Equal | It ignores the new probes. |
| `credit_is_not_restored_until_a_quorum_references_the_blocks` | New; 14 blocks from 13 | Five validators instead of seven make each author's credit hold a full block. |

The reviewing model changed two checks itself, for the [longer overdraft wait](review-consensus.md#review-of-the-credit-and-fetch-changes):
two tests of `credit.rs` wait three leader timeouts more.

## 100,000 schedules at ec773c6

They had 53,344 handovers and no safety failure. Two failed, both in protocol version 1 with `gc_depth` 3 and away from a boundary.

| Seed | Failure | Cause |
| --- | --- | --- |
| 44850 | A ready validator leaves a request unanswered for 60 s | The simulator's. A forking validator completes the others' quorums, so this one stays more than `gc_depth` rounds behind and none of its blocks is cited. Its response has 600 rounds left. A node answers `undecided` after `submit_timeout_ms`, which is [now modelled](simulator-streams.md) |
| 74807 | Round 42 is committed only in round 53, and certified in round 54 | The product's, and not due to the schedule's power cut: [a new ranking changed signed rounds](ranking-delay.md) |

## Fresh seeds after the fixes for conflicting histories

No schedule failed among 5,805 from seed 1,000,000 at d333c95, 10,500 with [those fixes](conflicting-histories.md), 2,366 at e7746dd and 4,500 at 76bdb12. That bounds the
rate only to about 1 in 8,000. The closest runs used 58% of the commit timeout and 49% of the catch-up timeout, and two certificates took 9 of their 10 rounds.
Thirty other timings of each of seven such schedules passed too, with at most 60%, 46% and 9 rounds.

## Seed 5001470: overload in version 2

One of 1,500 fresh schedules failed `Punctuality`. It runs version 2 with `block_items = 1`, and 8 of 11 validators are down from round 35. Three items a round then carry a load of about five.
The missed proof had been sent to all three running validators by about round 76 of 133. That matches the known overload of that version. The generator gives SDK schedules default byte limits, but leaves `block_items`.
`known_issue_schedule_that_overloads_version_2_causes_a_miss_only_there` confirms it: the same schedule passes with the default `block_items`, and also in version 4.

## Seed 8044191: restarts between two checks

A period was still open 60 s after it was due. Validators that the quorum needed had restarted seven times, at most 16 rounds apart, and each start holds deadlines back for 20 blocks, as documented.
The check is meant to restart its clock at every temporary fault. But it sampled them every 200 ms, and all seven fell between two samples. It now also notices a fault that has ended since the last sample. Its timeout is unchanged.

## Seed 8101208: memory during a long catch-up

A validator that lost its disk held 5.0 MB, where the schedule allows 2.9 MB. It was catching up on about 1,030 commits of nine validators, with snapshots disabled and the default limits. The failure is the same at cf09d10.
It crashed in the middle of that catch-up, which is when the heap is measured. Dropping its parts one by one under the counting allocator gave these sizes.

| Part | Bytes | The product's limit, in encoded bytes |
| --- | --- | --- |
| Downloaded commits that await their turn | 3,084,228 | Eight ranges of 2 MiB |
| 236 commits that await evaluation | 1,241,277, for 899,973 encoded | 48 MiB |
| Consensus | 352,105 | |
| The rest | 292,048 | |

So nothing leaks, and the first guess, the evaluator's backlog, explains only a quarter. The allowance of 256 KiB per validator omits both buffers, which few schedules fill and then crash.
Raising it by their limits of 64 MiB would hide real leaks, and smaller buffers in the product would slow every catch-up.
The check was wrong, because it forbade what the product's limits allow. The allowance of a validator that is catching up now grows by 1.5 times the encoded size of the commits that it has not evaluated, up to those limits. The factor is for decoding, which the table puts at 1.38. For all others it is unchanged.
`long_catch_up_holds_no_more_than_the_commits_that_it_lacks` also shows that the same schedule keeps the old allowance with smaller buffers.

## Fresh seeds of version 5, from d998935a

Six of about 11,800 schedules failed, on d998935a and several later commits. About 3,050 had committee changes, 2,650 were selected for a restart and 1,900 for extents. The seeds are parts of 400,000,000 to 403,000,300 and of 1,400,000,000 to 1,402,000,200.
None was a safety failure of the product. Seed 1000001464 was known before.

| Seed | Failure | Cause | Change |
| --- | --- | --- | --- |
| 1000001464 | `liveness` | The product's: [candidates dropped blocks](bugs/consensus/candidate-drops-blocks.md) while they evaluated a commit | Fixed |
| 402002527, 402002556 | `liveness` | The product's: [a round trip for each small segment](bugs/consensus/small-segments-slow-a-snapshot.md) | Fixed |
| 1400000126 | `finality` | The check's. An acceptance was ordered without effect, got `unauthorized_key` after a rotation, and counted under the new key. The reference took both copies for effective | A copy is effective only if its offer is then accepted |
| 400001474 | `verdict` | The reference's. When collateral covered one slot, it kept a waived slot before a proved one. The protocol keeps those with a counted proof first | The reference follows the protocol |
| 400000216 | `certificate-lag` | The check's. With one item a block and one validator down, a needed validator's backlog held the close for 45 rounds, as guarantee 4 allows. The check knew only the saturation of more than 1/3 of stake | **Looser:** the 40 rounds count from the last delayed evidence of an honest author that holds the close back |
| 1402000083 | `liveness` | The check's. Two Byzantine candidates ran two instances each on one slow link, and were never ready. Without their attack, 8 of 8 timings pass instead of 2 | **Looser:** if only Byzantine candidates can be the cause, their attack ends and the timeout starts again |

The first correction for 400000216 required the author's cleared round to equal the settled round. A variant with all evidence at one validator still failed in 2 of 8 timings, because a stopped validator's higher round was the settled one.
That backlog never saturated its validator, because it is smaller than the 8 KiB on which the delay meter's first rate rests. Only the tests' `block_items` make so few bytes take seconds.

Three planted bugs show that the first three corrected checks still fail. They were not kept as mutants, and the fourth check has none.

| Planted bug | Caught by |
| --- | --- |
| An accepted acceptance gets `unauthorized_key` after a rotation | `finality`, in the 79th timing of a schedule with rotations and offers |
| Proved slots have no priority for the collateral | `verdict`, with seed 3 |
| Every validator clears 42 rounds late | `certificate-lag`, with seed 3 |

**Seed 1403000447 is open**, as the known issue `nearly-full-link`. A wiped validator kept installing snapshots, and its backfill made no progress, in 10 of 12 timings. It fetched the same 512 checkpoints at least three times, and each install restarts that batch.
The generator means to give a link at least three times the steady traffic, but drew it for the 4 founders of a committee that grew to 13 and ended with 7. At 315 kB/s instead of 180, 8 timings pass with at most 53% of the timeout, and at 585 kB/s with 1%.
The generator now scales the rate to the largest committee, which **eases** the committee schedules with finite links. The product's behavior on such a link was not fixed, and the schedule is kept.

That seed was the one failure of 4,451 further schedules shortly before 2c32c44a, from 404,000,000 and 1,403,000,000. With all these changes, shortly before ab8749d4, none of 4,513 failed: 3,812 from 405,000,001, 406,000,001 and 407,000,001, and 701 from 1,404,000,001 and 1,405,000,001.
That bounds the rate only to about 1 in 1,500.

The simulator still has no slot with a tuple commitment, no coalition and no restart beside a committee change, no `.period` record that reveals a backup, and no unlimited grace.

## A long run of version 5

This run was of a development build after 0.5.0. We stopped it after 47,218 of the intended 100,000 schedules, for lack of CPU time: 39,004 without and 8,214 with committee changes. Eleven failed. Of the three that the table lacks, 1500006965 and 1500007235 failed `memory`, and pass with the
corrected limit. **500036203 still fails `memory`**, by 0.9%, and has not been diagnosed or stored.

These seeds failed in the runs from 500,000,000 and, with committee changes, from 1,500,000,000. None was a safety failure of the product, which was not changed. Each schedule is stored.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 500004682 | `verdict` | The check's. An extent counted and closed in commits that only a recovery's replay evaluated. The product archives it, but the check read only the replay's records and certificates | The check also verifies the replay's extents. 100 timings pass |
| 500016341 | `crash` | The model's. `prepare` rightly refused a backup that an earlier recovery had abandoned, with an error that the simulated operator did not know | The operator prepares from the later history, and the check requires that the refused one is earlier. The recovery guide lists the error. 200 timings pass |
| 1500002557 | `memory` | The generator's. The limit was that of the one founder, in a committee that grew to 5. A fixed committee of 5 holds 1.01 MB after both 6 and 12 periods, against 0.83 MB here | **Looser** with committee changes: the limit is that of the largest committee. 16 timings pass |
| 1500003766 | `memory` | The same, with 4 founders and 14 members. Far-future blocks of four Byzantine validators also took 1.1 MB of the 2.5 MB | The same |
| 1500004655 | `memory` | The limit of one founder, with 7 members | The same |
| 1500001076 | `liveness` | The product's. A candidate needs 10 s for each snapshot of 30 kB from the committee's only member, with 16 items a segment and latencies of up to 150 ms. 6 of 8 timings fail, and none with the default `segment_items` | Open: `snapshot-from-one-peer` |
| 1500005189 | `liveness` | The same, for a rolled-back member of a committee of two: 20 to 30 s a snapshot, with latencies of up to 300 ms. All 8 timings fail, and none with the default `segment_items` | The same |
| 500017812 | `liveness` | The product's. After a recovery, 13 Byzantine validators reveal histories to three honest ones that the quorum all needs. Commits resume after about 18 s, where 14.4 s are allowed. 1 of 8 timings fails. Without the CPU limit of 200 kB/s, or with the default fetch limits, all 8 take under 30% of the timeout | Open: `revealed-history`. The stored timing passed after a later change, so its test now tries 64 |

The liveness causes come from changing one group of settings at a time, not from a trace of the messages.

The first explanation of 1500003766, the committee's size alone, was incomplete. With a fixed committee of 7 and two permanent `Flood` attackers, the heap grew like a leak: 1.0, 2.2 and 3.7 MB after 2, 8 and 16 periods.
It then levels off, at 4.1, 4.1 and 4.4 MB after 32, 64 and 128 periods. Each attacker adds one far-future block a round, until 2,048 fill its `waiting_bytes`. With 64 KiB for that limit, 16 periods end at 0.7 MB, as without an attack.
The heap limit has no allowance for these blocks, because megabytes per attacker would hide leaks. So a long schedule with a permanent flood can still fail `memory` within the product's limits.
