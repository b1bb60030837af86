# Scenarios for the traps of streams

The design of the streams came with a list of cases that a simulator must cover, and marked those for which its safety model had a planted bug.
This file maps each case to its test, and records what the last ones showed. Tests are in `testing/sim/tests/scenarios`, named by the start of
their function. Planted bugs are in `tools/mutants/simulated_streams.toml`, unless another file is named.

## The map

| Case | Test | Planted bug |
| --- | --- | --- |
| A promising witness is cut off, and the Byzantine one does not vote | `deadline_waits_while_promised` | `promise_is_cleared` |
| Only 1/3 of stake clears | The same | `one_third_of_stake_clears_a_deadline` |
| One validator is down, and a Byzantine one clears everything | `provider_that_keeps_submitting` | `admitted_evidence_is_cleared` |
| The others then retry; or restart | The same | `expired_batch_is_not_retried`; `restart_clears_before_resubmissions` |
| Late evidence in every round | `late_evidence_in_every_round` | `late_evidence_holds_its_deadline` |
| An author never lists a promised fragment; or forges its list | `witnesses_forward_the_evidence`; `forged_lists` | `witnesses_forward_nothing`; `list_with_a_false_size_gets_votes`, `list_of_another_author_gets_votes` |
| A power cut between a fragment and its sync | `power_cut_right_after_a_promise` | `promise_precedes_its_sync` |
| A restart after forwarding; after the expiry | `promises_survive_restarts` | `promise_ends_with_its_forwarding`; `restart_forgets_the_promise_of_an_expired_fragment` |
| A restart after the fragment was ordered and ignored | `evidence_beside_an_invalid` | `restart_forgets_the_promise_of_an_ignored_fragment` |
| `due_round` is cleared, or far ahead | `due_round_that_is_cleared` | `promise_is_due_in_a_cleared_round`, `promise_is_due_far_ahead` |
| `due_round` is past the epoch's end | `due_round_past_the_end` | `promise_is_due_after_the_epoch` |
| Evidence beside an invalid signature, or nested | `evidence_beside_an_invalid` | `promise_ends_with_an_ignored_fragment` |
| A response is listed before its challenge | `conflicting_premature_and_repeated`, with a fragment that is listed before its `round`. Nobody can compute a response before its seed is committed | `premature_list_gets_votes` |
| The witness lags behind the obligation | `witness_that_lags` | `promise_is_checked_before_its_round_is_evaluated` |
| Conflicting blocks with different lists | `ordered_conflicting_blocks` | `vote_counts_for_a_conflicting_list` |
| One of them is below the floor; or follows the other's ordering | The same, with `gc_depth` 3, and random schedules | `simulator.toml`: `vote_counts_for_a_list_below_the_floor`; `conflicting_block_follows_an_ordered_one` |
| A fragment is listed after its lifetime; or twice | `conflicting_premature_and_repeated` | `expired_list_gets_votes`; `fragment_is_ordered_twice` |
| Witnesses lose their disks in turn | `witnesses_that_lose_their_disks` | `lost_disk_signs_before_settlement` |
| Windows are full of overdue promises; an obligation never exists | `deadline_passes_although_overdue` | `full_window_stays_closed`; `promise_waits_for_an_unknown_obligation` |
| An upload takes 10 s | `submission_that_takes_ten_seconds` | `retry_gets_no_time_to_upload` |
| Round trips exceed `gc_depth` rounds | `rounds_slow_down_until_distant` | `rounds_stay_fast_while_unsettled` |
| A holder trickles; all restart with incomplete commits; peers have pruned fragments | `holder_that_trickles`; `evaluation_resumes`; `snapshot_replaces_a_waiting_commit` | `trickling_holder_is_awaited`; `restart_drops_incomplete_commits`; `waiting_commit_blocks_a_snapshot` |
| A close is 320 rounds late | `close_that_is_320_rounds_late` | `late_close_prunes_an_open_challenge`, `late_close_selects_the_seed` |
| A receipt's `due_round` lies between the deadline and the close | `receipt_that_is_due_after`, also with a fragment that precedes its obligation | `sdk_relies_on_a_receipt_that_is_due_after_the_deadline`, `sdk_relies_on_a_receipt_that_precedes_its_obligation` |
| A coalition stops the seed chain; or alone reveals | `deadline_waits_while_a_coalition_stops`; `deadlines_pass_while_only_a_coalition` | `ledger_and_reference_need_no_new_reveal`; `coalition_can_vary_the_commit_digest_in_the_seed` |
| The ranking changes before a certificate | `changes_of_the_ranking` | `ranking_changes_signed_rounds` |
| One customer fills the limit on openings | `customer_that_fills_the_limit` | `one_customer_displaces_the_others` |
| 2,048 market operations in one request; an invalid promise | `market_operations_of_the_largest`; `forged_promises_reach_no_receipt` | `market_operations_of_a_request_are_separated`; `forged_promise_reaches_a_receipt` |
| One provider, and 8 gateways, at ten times the capacity | `one_provider_at_ten_times`; `eight_gateways_at_ten_times` | `slow_disk_is_reported_as_idle`, `slow_evaluator_is_reported_as_idle` |
| A retry time past the deadline | `refusals_that_last_past_the_deadline`. The SDK reads no retry time, so this is the nearest case | `one_refusal_delays_every_retry` |
| 30% of stake claims saturation, and one validator is flooded | `false_claims_and_one_flooded`, `lasting_saturation` | `saturation_postpones_challenges_without_limit` |
| Large blocks are revealed in every round | `coalition_that_reveals_large_payloads` | `blocks_carry_large_payloads` |
| An upgrade with old promises and mixed binaries | `promises_in_old_logs`. The old release is modelled by what it wrote to the logs | `old_promises_are_not_restored` |

With false claims alone, providers that release their proofs at the best rate moved a deadline by 175 rounds, of a limit of 176. With one flooded
honest validator they reached the limit of 736 exactly.

## Tests that caught nothing

**The lagging witness.** A check of a promise waits behind the commits in the evaluator's queue, so a slow evaluator does not expose an early check.
The witness must lag in consensus. Four earlier variants limited its link, and none caught the bug. The one that does has three
validators with stakes of 3, 1 and 7. The large one and the coalition are a quorum for rounds, so delaying the large one's messages leaves only the small one behind. It also sends no proofs, because an
overdue promise for one would prevent the promises for responses.

**The heap of a catch-up.** The new scenario with 380 MiB of fragments passed even without the limits on the backlog, and so did the older one for version 2.
We first blamed the rate of fetching, and measured later, which changed nothing. The cause was the commit limit: with periods of 40 rounds, commits stop
80 rounds ahead of the evaluator. With periods of 500 rounds, the planted bugs raise the heaps to 259 and 365 MiB, above limits of 128 and 160.

**The cases without a star** had no planted bug at first. When each got one, four scenarios turned out to test less than their names said:

| Scenario | Why its bug survived | Repair |
| --- | --- | --- |
| The slow upload | It took 5 s, so no fragment expired. The link's fault also ended before a failure could show | Uploads of 11 s and over 25 s, which must count during the fault |
| The trickling holder | No request ever timed out: there were about five in a run, and the fetching validator was not needed | The holder's checkpoint votes are invalid, and there are 24 runs |
| The limit on openings | It was reached with one timing, and no other customer's challenge was in flight then | An earlier saturation, and seven other customers |
| Large payloads in every round | The attacker's blocks had at most 8 KiB, whatever the protocol allowed | They have the largest valid size |

**`promises.toml`** caught 13 of its 16 bugs at its first run, and all after these repairs:

| Survivor | Why | Repair |
| --- | --- | --- |
| A promise does not limit clearing | The forwarded batch held the same deadline back | A test whose `due_round` is below the deadline |
| The promise of an ordered fragment is not restored | The restart came before the evaluation was durable | It comes a few rounds later |
| A promise outlives the epoch | The test computed its expectation from a commit limit that had moved, so it expected two promises | A fixed limit |

## Ten times the capacity

The bottleneck carries 100 KB/s, and the sessions start 36,000 proofs 20 rounds before the deadline. Except with one provider, another provider cheats
on every slot. No run missed a proof of the SDK, and each completed run slashed exactly the cheater. The ranges are over three seeds, and were measured before blocks voted for their parents' predecessors.

Counting sends by call site showed that most copies left in the first seconds. The load went straight through the mempools into fragments, so
`queue_delay` was 0 while a sync or an evaluation was seconds late. Blocks stopped, so load tables kept their old zeros. An idle network and a near
deadline make a session copy everything. Now a validator whose log or evaluator is 300 ms late reports that delay to clients, for every validator.

| Validators, sessions | Bottleneck | Sends per submission, before | After | Goodput after, % of capacity |
| --- | --- | --- | --- | --- |
| 4, 1 | Links | 1.09 to 1.17 | The same | 41 to 96 |
| 4, 8 | Links | 1.26 to 1.51 | The same | 62 to 70 |
| 4, 8 | CPU | 1.39 to 1.48 | 1.00 | 68 to 78 |
| 4, 8 | Disks | 2.59 to 2.70 | 1.27 to 1.60 | 72 to 74 |
| 10, 16 | CPU | No commit for 15 s at the first seed | 1.32 to 1.45 | 71 to 88 |
| 10, 16 | Disks | 10.7 to 11.0 | 10.6, at one seed | 65 |
| 10, 64 | Disks | 11.5 to 11.7 | 11.2 to 11.4 | 51 to 54 |

The target of 80% is mostly missed. Goodput counts from the last checkpoint without a proof to the first with all, and the capacity of a link ignores blocks.

With the change, 800 random schedules with the SDK passed. So did one run of ten real validators on one core, with 1.55 sends per submission. A run
without it had 1.4, so real processes have shown no gain.

| Option | Why not |
| --- | --- |
| Put the delay into blocks too | A stalled validator signs none, and it would change what moves deadlines |
| Include the wait for fragments | A faulty author could make every table look busy, and so delay failovers |
| Report the time since the last round | A crashed leader would look like an overload |

The options were not built.

### Open

These cases have no test, because they fail. `check_stampede` in `overload.rs` runs them.

| Validators, sessions | Bottleneck | Result |
| --- | --- | --- |
| 10, 64 | CPU | One of two seeds has no commit for 15 s. The sessions' initial windows hold the whole load, which takes 20 s to evaluate |
| 10, 16 | Links | About 3.3 sends. In one of three seeds a validator evaluated nothing for over 100 s, even on an idle network. After [a fix](simulator-streams.md), 2 of 18 seeds still fail, with a validator that trails by 5 to 30 rounds |
| 10, 64 | Links | At the first seed, two validators fall into catch-up, and one is not back 60 s after the close. Not repeated after that fix |

With slow disks and ten validators, the first sync stops the rounds before any commit can postpone the deadline. The fallback then correctly sends to
every validator, which explains the 11 sends.

## `compact` in random schedules

A second random stream gives a quarter of the schedules of version 3 `compact` evidence, so every other draw of a seed is unchanged. 300 schedules took
142 s of CPU with it and 124 s without, so the mean schedule is about 3% slower. At first 5 of 600 failed, because the simulated SDK built submissions
above a lowered `submit_bytes`, which no fragment could hold. After that fix, 1,500 passed. So did 200 with forged lists.
