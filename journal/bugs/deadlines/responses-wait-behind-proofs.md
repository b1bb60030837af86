# Responses waited behind proofs on a slow uplink

**Found by** a model that tested the daemon and wrote none of it, with a script against real processes.

**How it showed.** With 1,200 `merkle` proofs on an uplink of 256 kbit/s, two or three of three challenges were missed. With 800 proofs, which fit in the send window, none was.

**Cause.** One thread passed all evidence to the session in order, and that call blocks for a proof. Each proof that waited for this thread kept its worker, as a bound on memory, so a response waited for 128 proofs.

**Fix.** Only proofs go through that thread. A waiting proof *parks* its lease: the worker is free, but no further proof takes its place in the lane. A spare lane has one worker for each parked lease, and serves everything else, including the search and the receipts.

**Tests.** `response_does_not_wait_behind_blocked_proofs` and `parked_proofs_stop_further_proofs_and_no_other_job`. The script passes, with and without its control.

**Cost.** None measured. The bounds on workers and on queued evidence are unchanged.

**Rejected.** Bypassing the thread alone leaves the response without a worker. Admitting proofs in order of arrival puts intact files behind hung ones, and discarding the evidence reads the files twice.
