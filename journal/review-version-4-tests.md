# Review of the changed tests of version 4

The reviewer is a model that wrote none of the changes and ran no test. It read the commits `adb5614..f94d5a2`.

| Commit | Check | Strictness | Judgment |
| --- | --- | --- | --- |
| 89ac561, 8877e26, 712f5f0 | Simulator: unresolved requests, commit timeout, punctuality in every period | Stricter | Three exemptions are gone. The scenario that needed one is an expected failure |
| 89ac561 | Revealed payloads: `fetch_response_bytes` is 4 KiB instead of 128 | Stricter | The earlier value is restored |
| 8877e26 | Pause after a revealed history: below 1 s instead of 4, and 2 s instead of 6 | Stricter | The deleted lower bound only described the bug |
| 8877e26 | `withholding.rs` also runs in version 2 | Stricter | The further 2.5 s apply only to version 2, which had them before 3332cf4 |
| 8877e26 | Equivocation budget of small keys | Stricter | An eighth of the former bound. Version 2 keeps the expected failure |
| f7c3e9f | Distant validators: 12 runs instead of 2, and a close at most 64 rounds late | Stricter | The lower bound fell from 128 to 16 rounds, but it only shows that the fault has an effect. The seed that failed is included |
| b5a3d45, a938fe2 | Simulator: finality of rejections | Stricter | It also covers market operations and acceptances |
| b5a3d45, a352fac | Reference ledger: used sequences, second reserve of openings | Equal | It follows new rules of version 4, and is still exact |
| a352fac | Openings of any number of customers: 46 more | Looser | Justified. It is the documented cost of each customer's turn, and the count is exact |
| a352fac | `more_flooders_get_no_more_challenges_through_and_leave_a_share` | Looser | The total rate of 20 instead of 16 is the cost of the fix, and the old test asserted the bug. The bound of 512 on `customer_times` was deleted without a replacement, which is not justified |
| b5a3d45, 7aef793 | Invalid operations and limits on offers run in version 4 instead of 2 | Looser | The assertions are as strict. But only the limit per provider is still checked in a released version, and the other limits should be too |
| b5a3d45 | An unexpected version gives `undecided` before version 4 | Equal | The old test asserted a rejection that was not final |
| b5a3d45 | The SDK's cancellation of a rejected operation: deleted | Equal | The SDK now reports an unknown result, and a test checks that for both reasons |
| b5a3d45 | Expected failure for equal concurrent deposits: replaced | Looser | The replacement covers version 4. The bug remains in earlier versions, and no test shows it |
| 8fd8bd7, f94d5a2 | Three expected failures for abandoned histories: now assertions | Stricter | Version 3 and clocks that were ahead keep an expected failure each |
| 8fd8bd7, f94d5a2 | Expected failure for backfilled customers: now an assertion | Stricter | Version 3 keeps the expected failure |
| 8fd8bd7 | Damaged history: partial answers must be prefixes, and lost records need a kept file | Stricter | Sound |
| 8fd8bd7 | Truncation and power cuts of the log remove or restore `0000000000.synced` | Equal | A cut below the synced end is now an error, which a new test requires |
| 8fd8bd7 | A damaged copy for `recover` skips `0000000000.synced` | Equal | The file is new, and an invalid one is ignored by design |
| 982ea5f, 5890e5b | Pinned snapshots: 14 files instead of 6 | Looser | Justified, because the limit is now in bytes. The unit tests still reach it, with snapshots of 1 GiB. The storage test no longer does |
| bbf545b | Stopped supporter: also 5 and 4 rounds before the close | Stricter | The expected failure moved to the last round, where the bug remains |
| bacad3d | Published samples of a small file | Stricter | An assertion for keyed commitments, and an expected failure for unkeyed ones |
| bacad3d, 9b05b3e | Commitment columns and vectors | Equal | They follow the new format. Unkeyed commitments are still compared with the reference |
| d9770e6 | Full uplink: credentials and dropped packets replace a slow proxy | Stricter | The old test was wrong, because it let strangers move deadlines, and it was allowed to fail. No test shows the case of a single provider |
| 3881fbd | Replayed credentials, total memory and idle buffers: now assertions | Stricter | Sound. The memory bound allows `CHARGE_HEADROOM_BYTES`, and now also counts connection buffers |
| 6ace176 | Two API tests also run in version 4 | Stricter | Version 3 keeps its input |
| 0c286b0 | Expected failure for an undone epoch: replaced by three tests | Stricter | The old one demanded the change within one call. No new one covers a client without a session |
| 55e81e8 | Hung name lookups in a limited pool: 60 s instead of 1 s | Stricter | It may no longer fail. The other lookups never return, so any timeout detects the bug |
| 55e81e8 | Load generator: only a final confirmation counts | Stricter | Sound |
| ae05189 | Queries against a lying validator, and the endless list | Stricter | All fields, a second pass, and 2 pages per download instead of 100 in total |
| ae05189 | `wait_for_responses` reads the ledger for each challenge | Stricter | No test reads `confirmed_responses_total` any more |
| 4b7ea6b | Lost state directory, and receipts while the disk hangs | Stricter | Assertions for the fixed cases, and expected failures for the others |
| 781679d | Audit: refused acceptances and rejected operations | Stricter | Two exemptions are gone, and each new check has a mutation |
| 6b176b3 | Audit: the upgrade reaches version 4, with five times the challenges | Stricter | It adds a fault and a required case. The seed is unchanged |
| 4ef3304 | A duplicate deposit renews its reference | Stricter | It follows the new rule, and still checks that an old reference expires |
| 9781b4e | Final confirmation of a response: 3.75 s instead of 5.5 | Stricter | The former bound also held without the fix |
| 0d0e4c6 | Certified time under TLS: the chain is halted at first | Stricter | Sound |
| 59b1077 | Load generator: a span without a quorum starts before the first kill | Looser | The old check was wrong, because it blamed validators that had no quorum. But the new one also excuses the rounds before the kill that ends the quorum, and has no test. The span should start at that kill |

## The changes after that review

Another model read `f94d5a2..f20b06a`, and also ran no test. The changes that are not listed are equal or stricter. It found these gaps.

| Commit | Check | Strictness | Judgment |
| --- | --- | --- | --- |
| 1216c10 | Audit mutation `reject_acceptance_that_counts_after_a_deposit` | Looser | It no longer required an earlier refusal, so it did not test the case in its name. Since restored: it needs a refusal, and then a new owner |
| 1216c10 | Expiry of a deposit's reference | Two cases lost | No test checks it after a snapshot, or at the exact boundary after a duplicate |
| 1216c10 | Bound on `customer_times` | Trivial | It is the number of customers, and does not replace the bound of 512 |
| bf214ad | `only_the_request_after_a_timeout_reports_it` | Looser | It misses a header that reappears |
| a1d8f11 | Recovery with two survivors | Another workload | It drops the load, and does not assert that a run reaches a fragment with votes and no commit. Both are restored since |
| 48bed8c | Load generator: the span without a quorum | Stricter | For `wipe` and `rollback` it still opens only after the deletions, so a busy machine can give a false alarm |

## The changes after the second review

A third model read `cf09d10..0ed1c4e`. It wrote none of the changes and ran no test. The changes that are not listed are equal or stricter, and no test is newly ignored.
All six gaps above are closed. The bound on `customer_times` is now 1,056 entries for 10,000 customers, instead of the former 512.

| Commit | Check | Strictness | Judgment |
| --- | --- | --- | --- |
| c4e3390 | Simulator: a fault that ends between two samples restarts the period's timeout | Looser | Justified. A longer fault always did that, the restarts delay a close as documented, and the faults of a schedule are finite. No test has the seed, and no mutant shows that the check still fails |
| 52eb58c | Audit: a period of version 4 may move by 32 further response windows | Looser | It follows the new rule. But the audit allows it after any growth of `saturated_rounds`, where the rule needs a quorum, and no mutation exceeds the new bound. The reference ledger is still exact |
| 52eb58c | Expected failure for full uplinks: now an assertion, with 70% of stake saturated instead of 40% | Another input | Justified, because with less than a quorum an honest validator is reachable. The former input still loses its proofs, and a test now requires that for 60% |
| 52eb58c | Expected failure for a backlog at a minority: now an assertion, with a report of 30% of stake | Another input | Sound. The old input lacked the report that its comment described. A longer backlog and a slow disk have expected failures |
| 77957ff | `receipts` workload: requires a late proof again, but holds the last submissions until the close | Equal | The assertion now holds by construction. If a deadline moves past the load, the test still passes without a proof that races it |
| 346bf5a | Expected failure for late proofs beside a Byzantine third: an assertion in versions 3 and 4 | Another model | Justified. The SDK is unchanged, and the model now adds the 96 rounds that the ledger adds. It does so without checking for saturation. Version 2 keeps the expected failure |
| e1d7aa3 | Expected failures for a sole provider and for an outage of providers: now assertions | Another input | Sound. They add the probes and connections that the fix uses, with negative cases. The false claim keeps its input |
| 98eb86d | Expected failure for forwarding: skips rounds up to 30, and two of its four runs have one holder | Another input | Skipping is sound, because nothing is cleared in the first 20 blocks. But one maximum covers both cases, so it hides that the original case is still 19 to 42 rounds late |
| 98eb86d | Expected failure for filled windows: 16 seeds instead of 8 | Equal | The first 8 are included, and the bug remains |
| 2ea1bd9 | Expected failure for a late signer: 70 s instead of 8 | Stricter | 8 and 60 s are now assertions |
| 88f8934 | A duplicate deposit no longer renews its reference | Equal | It follows the new rule. The expiry is checked at the exact boundary, also after a snapshot |
| f4f1da9 | Expected failure for a checkpoint within two rounds of the cutoff: replaced | Equal | The new test offers the snapshot to a validator, which must refuse it. No test offers such a handover |
| f4f1da9 | Expected failure for a split agreement: the reports are delayed instead of dropped | Equal | The fix waits for those reports, so the old test could not end. Two validators with a plan have an expected failure |
| f4f1da9 | A clock that was ahead: three plans no longer wait for it | Equal | The wait is still required with two plans |
| ddba97a | Expected failure for a full scan during proofs: now an assertion | Equal | The old input passes. The test now requires that scan one period later, as documented |
| ddba97a | `prove_without_state` waits for the stored state before it removes the directory | Looser | A loss of the directory directly after the first proof of a restart was no longer tested. [Restored](bugs/provider/lost-tree-needs-full-hash.md#read-only-slot-directories) |
| e10adf4 | The reason of a stale status is matched in part | Looser | Harmless. The message changed, and the part has the period and the cause |
| 1ac4986 | Simulated SDK: 3 `compact` proofs per submission instead of 5 in version 4 | Equal | Key proofs are larger, and a submission must fit the lowest limit |

After that review, the expected failure for forwarding got its four original runs back, with an assertion of their own.

The two looser checks of c4e3390 and 52eb58c were then tightened, by a model that wrote neither:

| Check | Now | Shown to fail by |
| --- | --- | --- |
| Audit: a period's postponement for an outage | It is allowed only for two rounds per saturated one, as the rule has it, and only if the monitor saw validators with a quorum saturated or unreachable in that period. Byzantine ones always count. Checkpoints do not certify the saturated stake, and polls are not simultaneous, so the validators need not be seen in the same round | `postpone_beyond_saturated_rounds`, `postpone_beyond_32_response_windows` and `postpone_for_outage_without_quorum`. A record exactly at the limit passes |
| Simulator: a period's progress | `short_restarts_count_as_faults_for_the_progress_of_a_period` runs seed 8044191 | The mutant `restart_holds_deadlines_indefinitely`, with which that seed fails this check |

`only_intact_disks_make_a_validator_discard_its_data` had lost the case of a quorum, which is now `quorum_with_lost_disks_makes_a_validator_discard_its_data`. `abandoned_handover_is_refused` offers the handover that no test offered. Both have mutants.

## The changes after the third review

A model that wrote none of the changes read the commits `4bef368..20438ef`, and ran no test. The table lists every change to an existing check, except for renames and moves. No test is newly ignored.

| Commit | Check | Strictness | Judgment |
| --- | --- | --- | --- |
| 985842b | Expected failure for the acceptance of an unregistered provider: replaced by two tests | Stricter | They use a validator's admission, include the final rejections, and have a mutant |
| 4909eff | Audit: the allowance for an outage needs a quorum | Stricter | Two new mutations, and a record at the limit passes. One failed poll anywhere in the period still counts a validator as saturated |
| e52d0d0 | Audit: two unpaid rounds per saturated one instead of one | Looser | Justified. It is the new rule of the ledger, the limit of 32 windows is unchanged, and `postpone_beyond_saturated_rounds` is still 20 rounds beyond the bound |
| e52d0d0 | Reference ledger: an outage adds twice its rounds | Equal | It follows the new rule, and is still exact |
| 0be33bb | Audit: the mutations for an outage add to the recorded deadline | Equal | An absolute deadline could stay within the limit by chance. If the recorded deadline has moved, they exceed the bound by more than 20 rounds |
| c156ff3 | Simulator: `backlog_bytes` from 1 byte instead of 32 KiB | Stricter | The earlier range is restored, and a schedule below 100 bytes is required. Four regression tests raise the drawn value to 32 KiB. The expected failures of seeds 5001470 and 8101208 do not, but they still require their failure |
| 9d084fc | `prove_without_state` no longer waits for the stored state | Stricter | Only the test of the coarse summary still waits. The lost case is back, but with `allow_failure`, so it passes with either result |
| d0c070a | `hold_workers` waits for at least `queued_count` tasks instead of exactly that many | Looser | Harmless. It is a wait of the setup and no assertion, and the count is relative to the start of the call |
| 75342e1 | Load generator: proofs with a negative margin follow the moved deadline | Stricter | Proofs now race the close, and the assertion is unchanged. It still holds by construction, so nothing requires a proof that raced. No fault covers the second close |
| 14a5af9 | Expected failure for forwarding: one assertion per run instead of one per case | Stricter | The six runs are the same, and each must show the delay |
| e38e5f4 | Expected failure for the memory of a long catch-up | Stricter | The same seed must also pass with lower limits and over 512 fetched commits |
| 6093f26 | Pinned snapshots: 4 GiB or a third of the free space | Looser | Justified, because it is the new documented limit. The earlier cases pass no free space, and so keep their bound and the expected failure. The simulator also passes none, so it never uses the new limit |
| d4e850e | `measure_backfill` takes the peers that omit certificates | Equal | The expected failure keeps its input |
| 12fdd49 | Expected failure for a short response window: now an assertion | Stricter | It keeps the old seed, and adds two timings |
| 131118b | `hung_lookup_is_not_late`, and the expected failure for an API without an address: replaced | Another rule | Justified. A hung first lookup is now late until a provider has got an answer in time, and the test checks both cases. The cost is a false saturation with a silent name server, which the README lists |
| 131118b | Expected failure for a distant API: a simulated connection replaces a socket and a sleep | Stricter | It must now fail, and 300 ms must pass. It tests only the timeout of the connection, and no longer a late answer |
| 131118b, 6f96f87 | Probes: late stake, and failed lookups | Stricter | The five earlier cases keep their results, and four are new. The addresses are checked after each lookup |
| 131118b | The silence limit of a saturation: `MIN_SILENCE_TIMEOUT` | Equal | The old test still checks 10 minutes, which is now the minimum. A new one checks the longer limit |
| 20438ef | Mutant `earlier_cutoff_is_never_adopted` | Equal | It follows the changed code, removes the same condition, and has the same test |
