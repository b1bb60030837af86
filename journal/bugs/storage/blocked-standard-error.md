# A validator stopped when nobody read its standard error

**Found by** the project's audit, which recorded it without a fix. A model that wrote none of the product then showed it with a script.

**How it showed.** With a full pipe as its standard error, the validator's sequencer blocked in its next log line. With one more validator down, the chain halted.

**Cause.** Every thread wrote its log lines itself. Only the provider daemon had a queue.

**Fix.** Both now share one function, which queues 16,384 lines for a writer thread and drops further ones. A second thread ends the process 3 s after its result is known, because printing the error can block too.

**Tests.** `validator_whose_standard_error_is_blocked_keeps_committing_and_stops_at_a_signal`. The original scenario now makes 79 rounds in 4 s, like its control.

The test of the watchdog had *used* this bug to block the sequencer. It now blocks that thread's poll with a preloaded library, and makes the same assertions.

**Cost.** Lines that are still queued are lost in an abort or a `kill -9`.
