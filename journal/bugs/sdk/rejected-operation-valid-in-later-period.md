# A market operation was reported as rejected, and a later period allowed it

**Found by** a model that wrote none of the product, through the CLI of 52d8e0b. The SDK had the same fault.

**How it showed.** An operation got `too_many_offers` or `inactive_kind`. It kept its sequence number, so the same bytes applied after the next period or version had begun.

**Cause.** A rejection consumes no sequence number. Most reasons depend only on the applied operations, and so are final anyway. Four can change when a period opens: `too_many_offers`,
`limit_exceeded`, `inactive_kind` and `unexpected_version`.

Two signers that sent equal deposits with one sequence number both got `applied`, because the bytes were the same.

**First fix.** The CLI and the SDK used the number with a deposit of 0 before they reported such a rejection. A program that used the HTTP API was not protected.

**Fix.** In version 4 a commit decides these rejections, and records them under the operation's sequence number. A resubmission gets the same reason. Earlier versions cannot make
them final, so validators answer `undecided` until the number is used. The new operation `deposit` has a reference, which tells two signers apart and is credited once among the
latest 65,536 operations. The SDK's cancellation is deleted. The CLI still cancels the operations that follow a rejected one.

| Option | Why not |
| --- | --- |
| Remember the rejected bytes, and leave the number unused | The same operation could never be repeated in a later period |
| A signed expiry | It needs a new kind of submission, so programs written for 0.3.0 would keep the fault |
| A new retryable reason for earlier versions | A program that follows the list in the docs of 0.3.0 would take it as final |

**Tests.** `operation_with_too_many_offers_does_not_apply_in_a_later_period` and `only_one_of_two_equal_concurrent_deposits_is_reported_as_applied` replace two expected failures.
`operation_of_a_later_version_is_undecided_until_its_sequence_is_used` covers admission. The simulator's finality check now includes operations and acceptances, and the audit has `operations`. The finder's scripts for a replay, a rejected row and concurrent deposits pass, and so do their controls.

**Cost.** Such a rejection takes a commit, and the next operation of the request then applies. Snapshot format 4 lists the retained rejections. Before version 4 the reason is hidden,
and the SDK and the CLI retry for 30 s before they give up or cancel. Two equal `add_collateral` with one sequence remain one submission: no validator can tell them from a resubmission.

**Found by the wider check.** In 2 of 1,150 random schedules (seeds 1276 and 2083), a validator that was still in version 1 answered an acceptance with `inactive_kind`, and the others counted it
in version 2. That reason is now `undecided` for every kind (`acceptance_is_undecided_in_version_1`). By reading, a validator between the close of version 3 and the start of version 4 gave
a valid key proof `invalid_evidence`. It now answers `not_ready` (`key_proof_for_the_first_period_of_version_4_gets_no_final_rejection`).

**A regression of this fix**, found by a model that tested it. The CLI cancelled every `undecided` operation and told the user to correct or delete its row, also after an ordinary outage. It now does
that only for `adopt-compact` before version 3, and otherwise reports an unknown result (`undecided_row_is_neither_cancelled_nor_blamed`).

Another model ran a file of 40,000 deposits three times without its journal, and it paid twice: the duplicates pushed the references out of the retained operations. A duplicate now renews its
reference (`reference_is_credited_once_while_it_is_retained_also_after_a_snapshot`).
