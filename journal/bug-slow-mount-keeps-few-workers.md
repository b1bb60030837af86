# A mount with a high latency was slashed beside a fast disk

**Found by** a model that wrote none of the product, with a script against real processes and no fault.

**How it showed.** 400 files on a FUSE mount with a latency of 400 ms, which serves any number of requests at once, missed a period of 30 s.

**Cause.** All mounts shared one average latency, which the fast calls on the state directory kept low. So every job on the slow mount timed out, and moved to a lane for retries with 16 or 8 workers. It stayed
there even when the average had risen.

**Fix.** Each mount has its own average. A retry also waits in the first lane once that mount's timeout has passed the next power of two above the one that failed. So a hung file is promoted at most five times. Each
level has its own notification, because a shared one would wake 30,000 hung jobs whenever the latency varies.

**Test.** `retry_becomes_a_first_attempt_once_its_own_mount_is_slow`. The script passes, with and without its control: all proofs count after 15 to 18 s.

**Cost.** One lookup in the mount table per call.

**Left.** A union file system with a slow and a fast branch is one mount, and has one average (`timeout_covers_the_slow_branch_of_a_mount`, an expected failure).
