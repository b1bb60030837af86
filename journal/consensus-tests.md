# Testing consensus

## The random model

`crates/consensus/tests/consensus/model.rs` builds DAGs of 30 rounds (4 to 10 validators, uneven stake, twins,
`gc_depth` from 3, a ranking change every 1 to 5 commits). One author is a real `Consensus`, and six more instances
see partial views, with restarts, synced commits and snapshots. It has no second implementation of the rules, which could share
a misreading. It checks that views agree, that nothing is ordered twice and that secured blocks are ordered in time.

`tools/mutants/run.py tools/mutants/consensus.toml` plants 23 bugs. Of the 17 that break safety, 16 must be caught by the
model alone. `k <= D` and the exclusion of the closing commit are not in this crate.

Two variants were hard to reach:

- `k - r <= gc_depth` survived four versions of the model. Hiding the proposer's blocks for `gc_depth - 1` rounds was not
  enough: the tracker keeps only `gc_depth` proposals, so it drops block r on proposing round k, and the bug shows only when
  round k blocks arrive before the own one. A fifth of the DAGs now have a hidden, late proposer among fully connected peers.
- A direct commit on certificates from just over 1/3 is unsafe only through twin certifiers. Two of four versions of the
  generator reached it within 600 DAGs, so its mutant runs a constructed case instead.

An earlier version of the generator (93864b6) ran 10,000 DAGs, with 220,748 commits and 273,071 secured blocks, without a violation.

## Bugs that the tests found

| Test | Bug |
| --- | --- |
| `committee_recovers_from_random_losses_pauses_and_power_cuts`, seed 75 | A restarted validator reloaded only 2 × `gc_depth` rounds, so a lagging peer could not fetch its gap |
| The same | A response without parent digests closed its query, which was repeated at once, to the same peer, for ever |
| `two_rounds_delivered_at_once_each_get_an_own_block` | Passing over round k once k-2 is decided drops the vote for k-1. Now k-1 must be decided |
| `commit_digest_covers_every_byte` | Borsh accepts unsorted maps by default, so `CommitState` had several encodings |

## Published incidents

Tests are in `crates/consensus/tests` unless another crate is named.

| Incident | Test |
| --- | --- |
| Disagreement at the GC edge (sui 24856) | `all_views_agree_and_secured_blocks_are_ordered`; sim `blocks_that_arrive_at_the_gc_floor_break_no_receipt` |
| Round jumping (iota 13115) | `two_rounds_delivered_at_once_each_get_an_own_block` |
| Second leader after a schedule change (sui 18206) | the model |
| Crash on a schedule boundary (sui 17654) | `restarts_before_on_and_after_each_boundary_change_no_commit` |
| Sampler changed by a library (iota 12743) | `ranking_matches_the_golden_vectors`, computed separately in Python |
| Hash order in commits (iota 11558) | the model; the crate has no hash map |
| Per-author committed mark (sui 20250) | `block_that_its_author_bypassed_is_ordered_after_the_authors_later_blocks` |
| No retry for collected blocks (sui 19572) | sim `proofs_in_collected_blocks_are_proposed_again` |
| Unsynced writes (sui 24697) | `unsynced_proposal_is_neither_sent_nor_counted`; sim `power_cut_right_after_a_broadcast_causes_no_second_block` |
| Blocks logged without their floor (sui 22628, 28243) | restarts in the model; sim `power_cut_during_a_catch_up_leaves_a_usable_disk` |
| Blocks released by GC (sui 20492, iota 13811); endless fetches (sui 20992) | `rising_floor_releases_a_waiting_block_and_ends_its_fetches` |
| Anchor's parent under the floor (iota 12887) | the model; `commit_orders_exactly_the_blocks_above_the_floor_of_the_previous_commit` |
| Own block completes the quorum (sui 16722, iota 9538) | `bare_quorum_commits_every_round_and_exactly_two_thirds_commits_nothing`, `validator_with_a_quorum_of_stake_commits_alone` |
| Nothing sent after a restart (sui 16751, 26720) | `restart_of_everyone_between_write_and_send_resumes` |
| Amnesia recovery bypassed (sui 19774, 24698) | sim `validator_with_a_stale_or_empty_disk_signs_no_round_twice` |
| Sync outran execution (sui 18438) | sim `catch_up_with_a_slow_evaluator_stays_within_a_memory_limit` |
| Future blocks and twins piled up (iota 11920, 12539) | `far_future_blocks_and_invented_parents_take_bounded_memory`, `conflicting_blocks_that_cite_each_other_are_retained_only_within_the_budget` |
| Eviction followed a frozen author (iota 11148, 13871) | `blocks_of_an_author_that_is_never_committed_are_evicted` |
| Slices kept receive buffers alive (iota 13455) | decoding copies each payload; sim `heap_does_not_grow_with_the_length_of_a_run` |
| Block lost around a subscription; silent stream (sui 27057, 27387) | `committee_recovers_from_random_losses_pauses_and_power_cuts`, `paused_validators_cost_one_timeout_in_total` |
| Unchecked author indexes (sui 24497, iota 11202) | `edited_message_is_harmless`, `signed_edited_header_is_accepted_only_if_valid` |
| Certificates recomputed per block (iota 13034) | no test; the `wide_area` benchmark reports CPU time with withheld blocks |
| Cancelled search stored (sui 28243); disk reads under a lock (sui 27536, 24292) | not applicable: the crate has no cancellation, disk access or lock |
| Quorum overlooked after a bad share (sui 26553) | sim `bad_votes_are_evicted_under_real_signatures`; the ledger's certifier tests |
