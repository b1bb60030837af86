# The daemon's slash metrics stayed wrong

**Found by** a model that wrote none of the product, by reading. Tests with real processes then showed both cases.

| How it showed | Cause | Fix | Test, which failed first |
| --- | --- | --- | --- |
| `slashes` and `recently_slashed` kept slashes that a `recover` had voided | The history was reset only if the daemon saw the certified round fall | The daemon keeps the digest of a checkpoint that covers its slashes, and resets the history if the chain has another one there | `slash_of_an_abandoned_history_is_forgotten` |
| A slash was not reported until the next period | The list can come from a validator that lags behind the status, and was requested once | After a start or a change of the collateral, it is requested again after 5 s and then after doubling pauses, from each validator in turn | `slash_is_reported_although_the_list_lagged_behind_the_status` |

**Cost.** About ten more checks in the hour after such an event, and one more request per check for a provider that has a slash. A slash of the new history that reuses a reported sequence number is counted, but only its `collateral fell` is logged.

**Since restart manifests,** the daemon resets the history when the generation changes, and keeps no digest. The test had imitated `recover` by restoring a backup on all
validators, which starts no generation and is outside the fault assumptions. It failed from then on, and now runs the real `recover`, with the same assertions.

**Rejected.** Comparing the last slash with the list cannot tell a `recover` from a lagging validator. Asking one validator for both its newest slash and the list is exact, but gives up the failover, so a dead one would delay the warnings about challenges.
