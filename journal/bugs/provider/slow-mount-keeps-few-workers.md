# A mount with a high latency was slashed beside a fast disk

**Found by** a model that wrote none of the product, with a script against real processes and no fault.

**How it showed.** 400 files on a FUSE mount with a latency of 400 ms, which serves any number of requests at once, missed a period of 30 s.

**Cause.** All mounts shared one average latency, which the fast calls on the state directory kept low. So every job on the slow mount timed out, and moved to a lane for retries with 16 or 8 workers. It stayed
there even when the average had risen.

**Fix.** Each mount has its own average. A retry also waits in the first lane once that mount's timeout has passed the next power of two above the one that failed. So a hung file is promoted at most five times. Each
level has its own notification, because a shared one would wake 30,000 hung jobs whenever the latency varies.

**Test.** `retry_becomes_a_first_attempt_once_its_own_mount_is_slow`. The script passes, with and without its control: all proofs count after 15 to 18 s.

**Cost.** One lookup in the mount table per call.

## A slow and a fast branch in one mount

**Found by** the project's own records. A union file system has one average, which the calls on its fast branch keep below the latency of the slow one.

**Fix.** A mount also counts its recent slow calls for each level of the timeout, and uses the highest level that 8 of them needed. Fast calls do not lower it. A call that times out at that level takes one back, so
thousands of hung files get the short timeout again after one lane's worth. The counts expire 10 s after the last slow call.

**Tests.** `timeout_covers_the_slow_branch_of_a_mount`, the former expected failure, now also with one slow call in 1,000, and `one_lane_of_hung_calls_restores_the_short_timeout`.

A FUSE mount with 400 slow files and 200 fast ones under 20 challenges a second was slashed neither before nor after, so only the unit test shows the bug.

**Cost.** If files start to hang within 10 s of slow calls, their first attempts hold the workers once for up to 3.2 s.

**Rejected.** A percentile has the same fault at another ratio. A timeout per path knows nothing in the first period.
