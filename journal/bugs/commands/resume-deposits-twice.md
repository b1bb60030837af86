# The documented resume of a deposit file paid twice

A model that wrote none of the product found it on the real system. Two validators paused in mid-file, the result was unknown, and the user
resumed as documented: 7,048 deposits for 5,000 rows.

**Cause.** The user had to infer from `status` that nothing was pending, and `--first-row` then signed with fresh sequence numbers. The
pending batch committed about 0.9 s after every validator was ready. No waiting rule can be right, because a signed operation never expires.

**Fix.** `market` syncs each batch to a journal beside the key before it signs it. The same command, run again, sends that batch with its
original sequence numbers, which cannot apply twice, and plans the rest afterwards. A different command first
cancels the batch with deposits of 0, and asks which rows had applied. Finished deposit files are remembered by their digest, so a
repetition after a lost success is refused. `--idempotency-key` names a deliberate one.

**Test.** `market::resume::files_that_are_interrupted_at_random_apply_exactly_once` kills commands at seeded times while validators pause
and one withholds and later sends what it received. `deposit_with_an_unknown_result_is_resumed_at_once` and
`only_a_deliberate_repetition_deposits_again` cover the rest. The script that showed the bug now passes, with and without its control.

**Cost.** Two syncs per batch, and a writable directory. A deposit file that is applied twice on purpose needs `--idempotency-key`. After an
unfinished single deposit, the next equal one completes it and pays nothing new, which it says. A second machine without the journal has no
protection.

Rejected designs:

- Printing the first sequence number for a `--first-sequence` option fails when the output is lost, and `assign` skips rows, so row and sequence do not stay aligned.
- Always cancelling the old batch has one code path, but wastes sequence numbers on each resume.
- Remembering an unfinished `move` across other commands would swallow a later, deliberate one. Only deposits and creations are remembered that long.

Another model then broke the first version in five ways, all in how a command was matched with an earlier run. `interrupted_command_does_not_change_the_meaning_of_another` covers them.

- It ignored a changed `--first-row` while resuming, to protect users who miscount, and so deposited 3,000 excluded rows. Now a signed row that the option excludes is cancelled.
- A command without the option inherited the interrupted one's, and lost rows. A run no longer stores it.
- Any `--first-row` counted as consent to forget a run whose file had changed. Now it must lie beyond the applied rows.
- A deposit without `--idempotency-key` completed an equal one with a key, so two successes paid once.
- The newest match won, so a match by path hid an older one by contents. Now the strongest wins.

It also found two errors that `discarded_or_cancelled_deposit_is_applied_by_its_retry` covers. The retry of a deposit that `recover` had discarded reported
success; now the validators must confirm the run's last operation, while they retain it. And a row whose cancellation had been interrupted was reported as
rejected; now it is signed again.

**Two more finds**, by a further model that read these fixes:

- After a `recover` had discarded operations before an interrupted batch, every market command failed and advised deleting the journal, after which a named deposit paid twice. A batch *above* the market's
  sequence was taken for one that is too old. Dropping it would leave it valid, so the command now uses up the numbers before it and cancels it
  (`batch_after_discarded_operations_is_cancelled_and_the_journal_stays_usable`). That costs one deposit of 0 per discarded operation.
- An unfinished file with a name, edited and run without the name, was deposited again. It is now refused by its path or rows (`edited_file_of_an_unfinished_named_command_needs_that_name`).

**After batches were split into several requests**, an interruption could leave a part of one applied. A `--first-row` that skipped just that part then cancelled the rest and signed it again. The balances were right, but 5,000 rows
took 6,952 sequence numbers, which a script that counts them reported. A skipped row whose number is used no longer disowns the batch (`first_row_after_the_applied_part_of_a_batch_cancels_nothing`).
