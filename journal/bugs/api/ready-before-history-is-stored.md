# A ready validator denied verdicts that it had skipped

**Found by** a model that wrote none of the product.

**How it showed.** `/health/ready` succeeded up to 16 s before old verdicts could be queried. On a slow disk they were answered `not_certified`.

**Cause.** There were three. Readiness counted a record as held when it was queued. Queries learned of a snapshot's gap only after the log thread had saved it. And after a catch-up by commits the archive could be periods behind the ledger, with no gap declared at all.

**Fix.** A record counts once it is synced. The sequencer's thread declares the gap before the evaluator gets the snapshot. While a validator is not ready, each certified checkpoint is declared before it is queued, and when it becomes ready those records count as missing until a sync.

**Test.** `records_count_as_missing_until_they_survive_a_crash`, `replayed_records_count_as_missing_until_they_are_synced` and `queued_checkpoint_is_a_gap_until_it_is_stored`. Both original scenarios now pass, like their controls.

**Cost.** `/health/ready` waits for one history sync after each catch-up or isolation.

**Attempts and wrong guesses.** The report blamed the snapshot install alone. With that fixed, the slow-disk scenario still gave 497 wrong answers, which led to the third cause. Tying readiness to the archive's lag at all times was rejected: saving a large snapshot would fail it at every validator at once.
