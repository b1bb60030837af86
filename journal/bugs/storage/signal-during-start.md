# A node that got SIGTERM during its start died of the signal

**Found by** `sighup_requests_a_certificate_reload`, which failed once on a busy machine.

**Symptom.** The node's exit status was the signal, not code 0. A service manager reports that as a failure. No data was at risk.

**Cause.** The handlers of SIGINT and SIGTERM were installed only when the API began to serve, after a restore that can take minutes. The test sends
SIGTERM as soon as the task for SIGHUP has logged, which is a few milliseconds earlier.

**Fix.** The supervisor installs both handlers first. Until the workers start, a signal exits with 0 at once, which is as safe as a kill. Later it
takes the orderly path.

**Test.** `signal_during_the_restore_stops_the_node_with_exit_code_0` makes the registry a FIFO, so the start blocks at a known point. It failed before the fix.

**Failed attempt.** A task on the API's runtime never ran: with one API thread, that runtime has no thread but the one that restores. The signals have their own thread.

**Not chosen.** Queueing the signal until the API serves is shorter, but a stop would then wait for the whole restore, or for a hung disk.

**Cost.** One idle thread.
