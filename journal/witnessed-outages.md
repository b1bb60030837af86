# An outage that validators witness has no limit

**The problem.** `max_pause_rounds` limited every pause. After 32 minutes without any reachable API, deadlines passed, and every provider was slashed while the validators' own probes still failed.
The documents stated that as a condition, and a model that wrote none of the product listed it as a wrong verdict. The limit exists because providers can cause a pause by falling silent. They cannot make probes fail that way.

**Which evidence loses the limit.**

| Evidence | Limit | Why |
| --- | --- | --- |
| Failed probes, after a success at any earlier time | None | Only an operator or the network can cause it, and late verdicts are allowed where wrong ones are not |
| Probes that have never succeeded | Stays | A firewall since genesis would stop the market for good |
| Refused handshakes | Stays | 64 accounts can fill the queues |
| Most providers are silent | Stays | They can choose that |

A block reports the first as a new kind of request, which protocol version 6 adds. It needs more than 1/3 of stake, like any pause.

**How a challenge moves without a limit.** Clients compute a deadline from its announcement, the certified counter of paused rounds and the limit.

| Option | Result |
| --- | --- |
| A second counter | It changes the checkpoint, the status and the announcement, and every client with them |
| Start a grace, and revoke the announcements | Challenges would be refused meanwhile, and each would get a whole new window after every outage |
| Add each witnessed round to the announced deadlines | Every status with an open challenge changes at every checkpoint, and the checkers of short outages must learn the rule |
| Announce again when the limit is used up | An outage that ends just before a multiple of the limit leaves nothing for the backlog that follows it. This was the first draft |
| **Announce again when half of it is used** | No format changes, an outage below 16 minutes changes nothing, and at least half of the limit is left afterwards |

The period needs no such step, because its deadline is certified directly. The detector forgets no silence during a witnessed outage, so the providers have their whole limit to return.

**Cost.** A firewall that is put between the validators after their probes have worked pauses deadlines until it is removed, if a sampled provider is silent. That looks exactly like an outage which spares the open connections.
Byzantine validators and one honest validator with such a fault can do the same, if together they exceed 1/3. They could halt the chain too.

**Tests.** `witnessed_outage_moves_deadlines_beyond_max_pause_rounds`, `pause_after_a_witnessed_outage_gets_from_half_of_the_limit_to_all_of_it`, and the detector's tests.
