# A validator whose uplink was full moved no deadline

**Found in** the project's own records, after [the daemons' own traffic](polling-sustains-halt.md) had been limited.

**How it showed.** Other traffic at five times the capacity filled the API uplinks of four validators for 100 s. Rounds went on, `saturated_rounds` stayed 0, and 60 honest daemons got 1,336 slashes.

**Cause.** `queue_delay` measured only the mempool. Answers that wait in the network, and requests that the API refuses at a total limit, were in no queue that a block reports.

**Fix.** The kernel says whether written bytes were acknowledged in time (`TCP_INFO`), whatever the client's process does. The API samples that for providers, and counts a refusal or displacement at a total limit as late too.
The kernel sees nothing behind a proxy that terminates TCP, so the SDK also reports a timeout in its next request.
If most active providers are late, and the late ones owe more than 1/3 of all slots, the validator's blocks report saturation. No ledger rule changed, so it also works in protocol version 3.

**Rejected signals.**

| Signal | Fault |
| --- | --- |
| A mean or median over all connections | Strangers can delay their own acknowledgements |
| The minimum | One local client hides a full link |
| A majority of the validator's own providers alone | With 100 validators, 1% of the providers can be that majority at every validator |
| Bytes in the local queueing discipline | It misses a bottleneck at a router, and pacing for a slow client looks the same |
| The round trips to peers | Peers can have a link of their own |

A third of all slots is reached in a real fault, because a session without a current status asks every validator.

**Three faults of the first version,** found by a model that wrote none of it. The meter took a provider's slots from its last credential. So slots assigned since then hid a saturation, and two providers that had given up theirs could claim one.
It now reads the ledger. And it discarded the one timely sample that followed a short cut, so idle validators stayed saturated for a minute. Only a sample just after a refusal or a reported timeout is now set aside, and even that ends a silence.

**A fourth showed only in steady state.** The SDK replaced a connection that had been idle for 90 s at its next use, and an uplink that delivers nothing admits no new one. So each validator saw only its own few providers, and every challenge was missed.
All earlier runs had injected the fault sooner. The SDK now keeps its connections (`idle_connection_stays_open`), and a connection that is displaced for their number no longer counts as late.

**Tests.** `only_lost_answers_to_several_providers_saturate_the_api`, in which strangers and providers that do not read have no effect, and `validators_whose_answers_are_lost_on_their_uplinks_postpone_a_response_window`.
`providers_that_report_timeouts_saturate_the_api` covers the report. The second replaces an expected failure that was wrong: its clients had no credential, so it demanded that strangers who read slowly move deadlines.

**Scripts.** The scenario above now ends with 0 slashes. Saturation began about 4 s after the other traffic and ended within 6 s of it. With links of two thirds of the load, the network stayed saturated and shed most challenges.

**Cost.** At most two system calls and wakeups a second for a provider's connection that has output.

**Remains.** A period's deadline moved only 96 rounds unless proofs kept counting, which is [fixed in version 4](outage-through-end-of-period.md).
A sole provider, a false claim and an outage of providers have [their own file](provider-outage-counts-as-saturation.md).
