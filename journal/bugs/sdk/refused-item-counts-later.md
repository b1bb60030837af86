# A refused acceptance or a shed challenge could still count

**Found** in the project's own audit and in its work on [unknown results](../../unknown-results.md).

**How it showed.** An acceptance got the final rejection `insufficient_collateral`, and a copy counted after a deposit. The SDK reported a challenge that all asked validators had shed as
`Rejected`, although any of them could still file it.

**Cause.** Both took a validator's present refusal for a final result. The first had only been documented.

**Fix.** Validators answer such an acceptance with `undecided`. It becomes `applied`, or `too_late` when its period closes. `file_challenge` returns `UnknownResult` for a challenge that
was sent and then shed or limited, with the refusal as its cause.

**Tests.** `challenge_that_every_validator_sheds_or_limits_has_an_unknown_result`, and the ledger's test of collateral. Three tests of the SDK expected `Rejected(Overloaded)`, and now expect the
unknown result with that cause. The audit's runs must contain an `undecided` acceptance instead of one with `insufficient_collateral`. Neither bug had a script.

**Cost.** An API client learns of a lack of collateral only from its status.

The audit first lost its check of a false refusal, because a timeout also gives `undecided`. It now counts the answers that come within 2 s, and reports more than two for a provider with ample
collateral. It also no longer accepts a final `insufficient_collateral`. Each check has a doctored record that fails it.
