# Five tests failed once under load

**Found by** full runs on a busy machine, whose output was not kept. Each cause below comes from reading. To reproduce them, three copies of the first four tests ran at once beside eight busy loops on two cores.
That slows validators and daemons alike, and only the first test failed.

| Test | Race | Change |
| --- | --- | --- |
| `hung_files_cost_one_fork_each_and_then_at_most_50_a_second` | **The product's.** The scheduler forgot a hung path that had no job in a period. Hung files go last, so behind slow first attempts they got none, and were tried as new files again. The test timed out in 3 of 3 runs | A request keeps the record, even without a job. Under the same load it passed 3 of 3 runs |
| `queries_print_the_truth` | It took the answers for constant while its challenge could still be open, and took the period from a certificate that could precede the status | It waits for the close, and for a certificate of that status. A challenge that was filed late on purpose did not fail the old test, so the cause is a guess |
| `daemon_follows_a_move_of_all_validators` | Validators 1 and 2 could move before they had stored any new address. If the one peer that they knew stopped before it had relayed their record, they stayed isolated | Each waits for a stored address, as validator 3 did. Not reproduced, so the cause is a guess |
| `evidence_names_each_owner_of_a_moved_slot` | It needs the verdict `answered` within a window of 1 s, although it tests no deadline | Its window is 8 s. That is a margin, and not deterministic: a verdict comes only at the window's end. Not reproduced, so the cause is a guess |
| `lying_provider_puts_no_wrong_byte_into_the_output` | An error has the last failure, and with `--timeout 1s` a slow request made that a timeout. The test then repeated the download until the text matched | Each case runs once, concurrently, with the 10 s that the command's other requests have. Every message is now checked for control characters |
