# The SDK reported a market operation as rejected that a later period allowed

**Found by** a model that wrote none of the product, through the CLI of 52d8e0b. The SDK had the same fault.

**How it showed.** An operation got `too_many_offers` or `inactive_kind`. It kept its sequence number, so the same bytes applied after the next period or version had begun.

**Cause.** A rejection consumes no sequence number. Most reasons depend only on the applied operations, and so are final anyway. Four can change when a period opens: `too_many_offers`,
`limit_exceeded`, `inactive_kind` and `unexpected_version`.

**Fix.** For those four, `apply_market_operation` uses the number with a deposit of 0 before it reports the rejection, as the CLI does. The CLI's cancellation took a cancelled
operation of an inactive kind for an unknown result, because validators check the kind before the sequence. It now reports the rejection.

**Tests.** `market_operation_that_a_later_period_could_allow_is_cancelled_before_its_rejection` and `operation_of_a_later_version_is_cancelled_and_blocks_no_other_command`.
The finder's four scripts for market operations pass, and so do their controls.

**Cost.** One more commit per such rejection.

**Not solved.** A program that uses the HTTP API must cancel by itself (`known_issue_rejected_market_operation_applies_in_a_later_period`). Answering `undecided` would hide the reason, and
would never become final. Two signers that send equal operations with one sequence number both get `applied`
(`known_issue_equal_concurrent_deposits_both_get_applied_for_one_deposit`), because the bytes are the same. A signed expiry and a nonce in a new kind of submission would close both. Neither was built.
