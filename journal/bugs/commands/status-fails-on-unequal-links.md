# `status` failed on a healthy chain if round trips differed

A model that wrote none of the product showed it on the real system. With round trips of 0, 200 and 400 ms and rounds of 50 ms, 5 of 24 commands
failed with `unavailable`.

**Cause.** The ledger status changes with every commit, and had to be equal at more than 1/3 of stake. A fallback to one validator had hidden that,
until [one way to read](../../one-way-to-read.md) removed it. That change sent the repeated requests at the same time, on the wrong guess that this
would do; it was checked only with 25 validators on equal links.

**Fix.** A validator also confirms a document whose numbers lie between two of its own answers, and whose other fields equal those of one. `quota`
and the accounts in Python use that too. In `provider list`, where every commit of a busy network changes some row, each row is confirmed by itself.
A median of a quorum was rejected, because it mixes the fields of different commits.

**Test.** `queries::status_is_confirmed_although_no_two_answers_are_of_one_commit`, and the tests of `answers.rs`.

**Cost.** `commit_digest` in `status` is now the claim of one validator.
