# Stalled threads and stale answers

**Problem.** The sequencer computed the phase from what it received, so a validator with a blocked `fdatasync` stayed ready. A blocked
sequencer could not report anything. An isolated validator answered queries as if it were current.

**A watchdog thread** samples one counter per thread. A rule in the sequencer, such as "no own block for N rounds", would
cover only the log, and would not name the cause. The watchdog counts samples instead of time, so a paused process blames no thread.

**The archive is treated differently.** A mass outage keeps every validator's archive busy at the same time, for 18 s at 20 million slots. If
that refused submissions, one outage would cause the next. So each command and paced write counts as progress, and a stalled archive only
fails the readiness check and marks answers.

`/metrics` listed the data directory on the API's thread, where a hung disk would have blocked the health checks too. It now has its own thread.

**Stale answers carry a header.** Refusing them would leave no way to inspect a network that has lost its quorum. A new field or phase would
break the binary decoders of deployed clients. A command asks for the status first, which costs one request and also reveals a genesis of
another chain. The SDK refuses stale answers only on request: otherwise each provider's query would go to every validator during a stall.
