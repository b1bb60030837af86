# A catch-up by snapshot lost the customers of challenges

**Found by** the project's own records.

**How it showed.** A list of challenges by customer failed with `history_incomplete` for everything that a snapshot had skipped. After each disk had been replaced once, no validator could answer it.

**Cause.** No certificate covers the customers, so the backfill did not fetch them.

**Fix.** In protocol version 4, each group of records waits for its customers. More than 1/3 of stake must attest their digest, and one of those peers sends the values. They are archived with the records, so a restart needs no further state.

**Test.** `backfill_restores_the_customers_of_challenges` was an expected failure. `one_peer_cannot_replace_or_withhold_the_customers_of_challenges` and `customers_that_too_few_peers_hold_do_not_block_the_backfill` are new. No script showed it on a real node.

**Cost.** Two round trips for each group of records that closes challenges, or for each 65,536 of them. Such a group needs an answer from more than 1/3 of stake that holds the customers, or from a quorum.

**Attempts and wrong guesses.** Certifying the customers would change the verdict details and every verifier, for a report. Earlier versions are left out, because their validators never answer, which would block the backfill of verdicts.

**Second fix.** A model that wrote none of the product found three gaps in the first version. One row spanned several checkpoints, so a salvage lost or hid it. Two peers that each lacked a different checkpoint made a new disk drop the whole group. A snapshot that closed version 3 was backfilled without customers. Rows now follow checkpoints, a failed group is requested by checkpoint, and the latest known epoch decides. `customers_are_fetched_and_stored_by_checkpoint_if_peers_lack_different_ones` shows the second, and the scenarios of the first two pass. The second failed once more, by reading because a holder had not connected yet, so a range that such a peer could decide now waits 6 s for it, once per group. A silent peer that cannot decide it costs no wait.
