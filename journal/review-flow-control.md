# A second reading of changed tests, and of the streams

A model that wrote none of the code read the tests and checkers that changed between 16dce53f and ae58dc02, and the changes on which receipts rest. The conditions were that a wrong test is replaced by one as strict, and that no Byzantine test or bound gets weaker.
[Another reading](review-outage-evidence.md) covers the outage rule, shedding and the walk. The judgements are by reading, unless a row names a run.

## Findings

1. **A false `Confirmed`** for a session that has only its new key. It was [fixed later](bugs/sdk/new-key-under-index-0.md).
2. **Two rejections that the API called final are not.** The simulator found that a lagging validator answers `unknown_signer` to an operation that then takes effect, and the checker was exempted instead of the answer changed. `invalid_signature` for a new key is alike.
   The API's manual and the known issues now say so. There is no expected failure. For operations the fix is a case in `may_take_effect`.
3. **`many_sessions_at_ten_times_the_link_capacity_miss_nothing` failed** at ffe9a6a0 with seed 1: a validator stays `CatchingUp`. The test is unchanged, and we did not trace it.

## Weaker

| Test or bound | Change | Judgement |
| --- | --- | --- |
| `Finality` | Exempted four reasons in every schedule | Weaker. It no longer checked that a challenge's `unknown_signer` is final. Three exemptions now apply only to the 30% of schedules with lifecycle operations, in which that gap remains. `missing_approval` concerns only new operations, and committee changes need it |
| The close behind unlisted evidence (two tests) | An expected failure at 10 rounds became a passing bound of 86 to 122 rounds, or 215 to 245 for a sole witness | Weaker as a promise, with no fix. The recorded lags are 19 to 42 and 63 to 142, so the tests would pass a regression by a factor of 1.7 or more. Before, they had no upper bound at all |
| `known_issue_filled_windows_delay_the_close…` | Deleted. The test that allows a move of 96 rounds has 16 seeds instead of 8 | Weaker as a promise: the defect is now a stated limit |
| A series of faulty anchors; a signer that is 70 s late | Expected failures at 10 rounds became exact or linear bounds | Weaker as a promise, with tight bounds |
| `backup_that_lacks_only_a_promise…` | It expected the backup to be found stale, and now asserts that it is trusted | Weaker as a promise. The fault model counts that validator as faulty, and the test has no Byzantine validator |
| The equivocation budget in a stall | It asked for under 64 MiB with 4 validators. Now a key of 64 must not get 100 MiB within a minute | The growth is much lower, but the old assertion is not met: the linear part follows the key's share of 1 GiB |
| Suspension for forwarding | One round per 256 bytes became 1,024 rounds per window | A weaker bound for small amounts: 256 KiB suspended for 1,024 rounds, and now for about 100 with 100 validators. The worst case of one window per 1,024 rounds is the same, and has a new test. The suspension for forgery is unchanged |
| A long download from a full volume | The expected failure with 33 peers that pin snapshots is deleted | Its replacement shows that a restarted download keeps its segments, with 1% of them changing. No test combines that with the pins |
| `second_load_table_exposes_a_false_overload` | Deleted with the rule for copies | `copies.rs` has no table that falsely reports everybody as overloaded. The censors of both simulations still send one, so misses are checked, but the time until a copy is not |
| The walk's dials, samples and first contacts | 30 to 50, 4 to 8, 3 to 5 samples, one to two samples | Looser limits on cost, with the rule. The case of a second sweep after a newer checkpoint is gone, and the tests of hidden challenges are stricter |

### Restored by a third reader

Another model, which wrote none of these changes, restored the tests.

| Test | Now |
| --- | --- |
| The close behind unlisted evidence | Each test has its expected failure at 10 rounds again, as the known issue `late-close`. It is on the worst run: after a change of the ticks, one run was on time, because its trace showed rounds of a second while the witness forwarded. Each run has its own bound: 43 to 61 rounds for lags of 26 to 33, and 161 and 184 for 90 and 131 |
| Filled windows | The expected failure at 10 rounds is back, on the same 16 runs as the bound |
| A long download from a full volume | It has its 33 pinning peers and its limit of 96 saves again, with the real `SnapshotFetch`. It takes 48 saves if the same 11% of the segments change, and 65 if another 1% does each time. **If all change it takes 313**, so the deletion hid a case that is still open: `evicted-snapshot`, with an expected failure |
| A false overload in a load table | `second_check_exposes_a_false_overload_of_the_whole_network` has the old limit of 200 ms, for a silent and for an answering censor. It expects one copy instead of three, as the rule now sends |
| Faulty anchors; the late signer | Unchanged. Both assert a lower bound above 10 rounds, so they fail on a fix as an expected failure does |
| The backup that lacks a promise, the equivocation budget, the suspension, the walk | Not restored. Their rules changed on purpose, and the old assertions cannot hold |

It also read the two later commits.

- **36e9154d** is stricter than what it replaced. Only `clients/lifecycle.rs` rotates keys, and only under `has_lifecycle_operations`, so the exemption covers no other schedule.
- **baa5eea5** changes no test, and no safety rule: a request that is not sent delays only evaluation. A commit that blocks evaluation still goes to any peer. It does weaken one bound, as its entry says: a silent peer limits
  each other peer to 8 open requests for 60 s. Ten rounds a second then need a round trip below 0.8 s per honest peer, which is 1.6 s in a committee of four, for all commits but the oldest. That has no test.

## Changed to pass, and as strict

Both simulator scenarios changed in c67910a1, whose message and journal entry do not mention it. We ran their earlier forms on the current code.

| Test | Change | Evidence |
| --- | --- | --- |
| `forged_lists_get_no_vote…` | Proofs are sent 12 rounds earlier | The earlier form misses two honest proofs, but breaks no promise. It was wrong: of 40 seeds, 3 failed before that commit and 7 after it. The new form fails in none, with 403 hostile promises instead of 387. It still catches votes for a false size and for another author's fragment |
| `blocks_that_arrive_at_the_gc_floor…` | `max_pause_rounds = 0` | The earlier form fails only its check that the deadline was contested. The new one keeps that check, and no pause can save a receipt |
| `OutdatedStops` in the random schedules | A test of its own searches 3,000 seeds | It checks only that the case is reached, and the 200 schedules still run |
| The audit's `postpone_without_cause` | Doctors the first of three periods whose announcement a slash dates | The same mutation must be caught. It shows a limit of the audit: without such a slash, a period's deadline has no upper bound |

## Changed with their rule, or stricter

| Test | Judgement |
| --- | --- |
| `Finality` exempts `sequence_used` beyond 16 results | With the rule. It applies only to the new operations, and only once the reference ledger has forgotten the result |
| The sender's tests of listing, opening and expiry; `starvation.rs`; the window's tests | With the rule, and as exact. The earlier expiry equals the last round in which `PayloadOrder` keeps the list |
| `promise_waits_for_the_sync_of_its_fragment` | It had stopped reaching its check when acknowledgements began to wait. 4c60dddb made it stricter than before |
| Three tests of promises have authors with more stake | With the windows by stake. They keep their earlier window. `small_key_gets_a_small_receive_window` keeps the expected failure's limit |
| Backfill: readiness, disk replacements, the peer that answers just in time | Stricter. The last has batches of 32, and its assertion is unchanged |
| Stale supporters; the outage from genesis; the audit's deleted `known_issues.py` | Stricter: exemptions are gone |
| Key proofs: counts of checks became `invalid_block_of_an_offender…` and `key_proofs.rs` | With the rule |
| `snapshot_is_kept_until…` | With the rule: a pin outlives its download. The limits on pins are unchanged |
| The simulator's liveness check | Exempts non-members, and gives a committee change one more attempt. Earlier schedules are not affected |
| The simulator's check of receipts | Accepts any `key_index`, so it does not notice a false one. The client's tests cover that |
| Saved schedules | Lost only three limits that nothing read |
| `bench`'s violations, the audit's verification | As strict: they follow committee changes and slot states |

## The streams

| Question | Answer |
| --- | --- |
| Is a promise sent before its sync? | No. It is filed under the next sync's number, its log record is appended before that sync can start, and only finished syncs release it. A repeated fragment and the own witness take the same path |
| Can a promise end early, or a deadline pass it? | The clearing limit and the ending of promises are unchanged. The new conditions only refuse promises |
| Can attested and unattested validators differ on a key proof? | We found no case. An attester verifies every item that has a statement, and gives no result if another state may have one. `wrong_provider` and `unknown_slot` are fixed within a period, and a slot's content and scheme never change |
| At an epoch's start? | The attester's thread can still see the closed epoch. That is safe only because no proposal changes the sample counts, and adopting `compact` affects only later slots. **A proposal of proof parameters would break it** |
| With rotated keys? | No. A key list only grows, and evaluation looks the key up and verifies approvals whether or not the fragment is attested |
| Can a client void an honest fragment with forged evidence? | We found no way. Admission drops the forged and the undecided proofs, and refuses such acceptances whole |

One cost remains: an item without a statement, such as a late proof beside a valid one, leaves its whole list unattested, and the attester tries again for up to four rounds.

## Not read

- `streams/batching.rs`, `sender/peer.rs`, the receipt timer, the snapshot download, readiness and the transport. `streams/forwarding.rs` is unchanged.
- The simulator's reference for offers, the market, periods and restarts, its clients, and the coalition's blocks.
- The tests of the ledger, `migrate`, the API and the CLI, and those of the storage but for the one above.
- No mutant ran but the two named above, and no real process.
