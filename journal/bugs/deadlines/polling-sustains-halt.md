# After a short outage the daemons' own polling kept the uplinks full

**Found by** a model that wrote none of the product, for the halt: after a partition of 10 s, 150 daemons kept 4 validators at 0 to 16 rounds in 30 s. The project's records had the other form, in which only the API's
link is full and 156 to 257 honest slots were slashed. Earlier fixes had limited requests only among the sessions of one client.

**Cause.** Lateness added traffic in six places. The largest: while certificates were late, every client asked every validator for its JSON status, 1.2 KB, each second. Status checks repeated every 250 ms, wide once
overdue. Probes used JSON too, streams reopened every 250 ms from cursor 0, and rotated every 1.9 s.

**Fix.** Rounds are read from the load table, only while evidence is unconfirmed, and less often the older the certificate is. Checks, synchronizations, probes, load tables and streams back off, and failing probes
share one budget. Streams start at the certified `opening_count`, and rotate quickly only in version 1, the only one in which a window can run without certificates. docs/guides/sdk.md has the table, and the computed load of
40,000 daemons: 12 Mbit/s per validator instead of 400.

**Failed attempt.** Backing off early status checks from the first late checkpoint raised the p99 of a receipt under censors from under 3 s to 3.06 s, which a test caught. The backoff now starts after `max_lag`.

The first version also backed off before a session had any status. A model that wrote none of the fix started 12 daemons during an outage that ended 40 rounds before the deadline, and 4 were slashed. Until the first status, failures now pause
for at most a checkpoint interval (`session_without_a_status_keeps_asking_validators_that_refuse`).

**Tests.** `idle_session_sends_few_requests_during_a_halt`, `status_queries_back_off_during_a_halt`, `budget_admits_a_burst_and_then_only_refunds`.

**Scripts.** Shared uplink: 298 rounds in 30 s, and traffic was at its steady level within 20 s. API uplink only: 0 slashes; 273 of 300 kbit/s for 10 s after the partition, then 161 and 148. The controls pass.

**Cost.** After a long outage a running session can take 7.5 s to refresh its status. Its evidence does not wait for that.

**Remains.** A synchronization still asks every validator, because a third of stake can be liars and one isolated honest validator.
An uplink that is full for another reason has [its own fix](full-uplink-moves-no-deadline.md).
