# SIGTERM cut open requests, and ended streams without an error

**Found by** three models that wrote none of the product, independently.

**How it showed.** A challenge that waited for its commit lost its connection 2 s after SIGTERM, without any answer. It was filed, and its customer never learned the identifier.
An event stream ended as a complete response, without `event: error`.

**Cause.** The shutdown waited a fixed 2 s, although a submission may take 8 s, and up to seven times that under saturation. The stream was simply cut at the signal.

**Fix.** The shutdown waits for `submit_timeout_ms` plus 2 s, and a submission's timeout no longer restarts once it has begun. A stream ends with the error `not_ready`.

**Tests.** `a_request_that_is_open_at_shutdown_is_answered_within_one_timeout` and `an_idle_stream_gets_keep_alives_and_ends_at_shutdown` failed before the fix. Both original scenarios pass.

**Mistake.** The first version read the connection's context from the request, which submissions lacked because they skip the router. The new test caught the panic.

**Cost.** A client that does not read its answer delays the exit by 10 s instead of 2.
