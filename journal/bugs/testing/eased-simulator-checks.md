# Simulator checks that had been eased after a failure

**Found by** a model that wrote none of the product, in the git history. Each check was restored and run.

| Commit | What was eased | Restored | Outcome |
| --- | --- | --- | --- |
| af069d7 | The commit timeout grew by the time to relay a revealed history | Yes | Passes with [the credit](../consensus/revealed-history-pauses-commits.md). In 2,500 schedules the longest pause took 58% of the timeout |
| 06fe5a3 | Any Byzantine fault excused the unresolved requests of a validator whose blocks are not ordered | Yes | No failure in 2,800 schedules. Its own scenario failed until such a validator refused its clients at once, and is now `validator_whose_blocks_are_never_ordered_refuses_its_clients` |
| 3332cf4 | The tests of withheld histories no longer ran in version 2 | Yes | They pass with the credit |
| 87ed4a9 | `fetch_response_bytes` was at least 128 KiB | Yes, 4 KiB | No failure in 2,800 schedules |
| 87ed4a9 | `backlog_bytes` was at least 32 KiB | Yes, 1 byte | No failure in 1,500 schedules, and none in 2,800 of an earlier trial. Seed 2016024, which had failed with 97 bytes, has that value again and passes with 6 of 6 timings. Which change fixed it was not traced. The seeds of earlier regression tests keep the minimum under which they showed their bugs |
| f5ac2cd | The SDK proved only one overloaded period | Yes | Passes |
| b1df7e5 | Two million proofs were spread over 110 rounds | As a second scenario | The burst postpones the deadline, as version 3 specifies. The certificate follows the close within ten rounds |
| e80f886 | Proofs in an overloaded network started 100 rounds before the deadline, instead of 20 | Yes | Passes from version 3 on, once the model moves the deadline as the ledger does. Version 2 moves none, and keeps the expected failure |

**Cost.** A batch of 100,000 schedules will again report a few with an unresolved request: seed 44850 was one.
