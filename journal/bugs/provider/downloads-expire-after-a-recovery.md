# After a recovery, a running daemon refused every download

**Found by** a model that wrote none of the product. A second bug of the same code had been documented instead of fixed: a request with a late `expiry_round` was served again after the daemon's restart.

**Cause.** The daemon refuses requests from before its start, and forgets nonces by the highest round that it has seen. Neither knew that a recovery sets rounds back. And a request that was dated ahead looked newer than a later start.

**Fix.** The start round and the nonces belong to a generation, and a new one replaces both. A request is served only once the chain has reached the round in which it counts as signed, so every later start covers it.
A random value per start, as suggested, would change the signed request and break released clients.

The test then still failed: the recovery had also lost the URL, which the daemon published only at its start. It now does so again in each generation.

**Cost.** The first request with a round that the daemon has not seen waits for one query. After a start, requests are refused for one checkpoint.

**Remains.** A request does not name its generation, so one of an abandoned history can be served once more when the new one reaches its rounds. The same holds if the validator that the daemon asks at its start lags behind the request. Such an answer has only masked bytes.

**Tests.** `running_daemon_serves_downloads_after_a_recovery_has_set_the_rounds_back` and `request_that_is_dated_ahead_is_not_served_again_after_a_restart`.
