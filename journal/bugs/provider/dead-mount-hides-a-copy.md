# A request waited for a worker of a dead mount, beside a healthy copy

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** Two slot directories had the same 500 files, and the device of one stopped answering. Under a limit of 160 tasks, 373 proofs were missing.

**Cause.** Once forks fail, a mount whose workers cannot exit gets no further one, so that the others keep theirs. A request waited for that worker without a timeout. Its file had had no call, so it counted neither as hung nor as missing.

**Fix.** A waiting request checks every 2 s whether its mount is in that state. If so, it tries a candidate on another mount first, or else has the search look for one.

**Test.** `mount_that_gets_no_worker_keeps_no_request_from_a_copy`. The script passes, with and without its control.

**An incomplete fix**, which another model showed: once the healthy copy had timed out, the dead one was the last candidate, and the request waited for it for good. Candidates that timed out now count as alternatives too
(`copy_that_timed_out_is_retried_beside_a_mount_that_gets_no_worker`).

**Cost.** One timer for each waiting request.

**Rejected.** A plain timeout would cost a request its place in every ordinary backlog.
