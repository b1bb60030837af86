# One author's overdue fragments stalled the evaluator

**Found by** a model that wrote none of the product, with a Byzantine peer on real processes.

**How it showed.** One validator of four sent a receive window of fragments, each full of copies of one valid proof with an invalid signature, and never listed them. Sixteen rounds later the witness
verified 570,000 signatures on its evaluator's thread. The certificate came 18 to 22 rounds after the close. Sent to all validators, the fragments paused commits for 10 to 15 s. With valid signatures every copy was forwarded, which took 521 MiB.

**Cause.** All overdue fragments were queued at once, ahead of the commits, and nothing limited their results.

**Fix.** Checks run on their own thread, one at a time, each with about one fragment of the largest size. Authors take turns by stake, so a crashed honest author does not wait behind a flood.
An author's further fragments wait while it has one pending submission per KiB of its window. By their turn the first copy has counted, and the rest cost no signature check.
Waiting is safe, because an open promise holds its deadline back.

**What we rejected.**
- Ending an author's promises at its first forged signature. A receipt must protect valid evidence even beside forged submissions, so each candidate signature has to be tried.
- Small checks on the evaluator's thread. One fragment still takes about 100 ms, or a round.
- Dropping copies by obligation. A response's fate depends on the challenge that it names, and the limit on pending submissions already bounds the memory.

**Tests.** `overdue_fragments_are_checked_one_portion_at_a_time_and_in_turns_by_author` and `copies_of_one_proof_are_checked_and_forwarded_only_up_to_a_limit`. They use the new report, so they do not compile against the old code. Each fails with its limit removed, as a mutant in `validator_limits.toml`.
In the original scenario the certificate now takes 1 round, as in its control, and the longest commit pause is 0.2 s.

**Cost.** One thread. The verification still takes its 10 s of one core, once per key, witness and restart, and a deadline within the promises' range waits for it.
