# Many providers together exceeded `max_buffered_bytes`, and idle connections slowed the next one

**Found by** a model that audited the API's shares. 200 providers took up to 786 MiB against a setting of 512. A provider with 128 idle connections got 55 KB/s on its next one.

**Cause.** Submissions, queries and connection buffers each had the whole setting. The receive buffers of accounts had no total, and a buffer never gave back its capacity.

**Fix.** The three uses share one total, and the client that is furthest above its share of that sum is displaced. Receive buffers of accounts grow beyond 128 KiB only within a total. An idle buffer returns to 16 KiB, but only if its client
has more than four connections or the total is half used: a smaller buffer can drop packets that the advertised window allows, which would cost a single idle daemon a retransmission.

The kernel's tuning keeps a high-water mark, so a released buffer gets its former size back directly.

**A first version was too strict,** and two existing tests caught it. It refused a request for its own connection's small charge, and limited all of one provider's buffers to an eighth of the total.

Another version also released sockets that the server had stopped reading, which made the test of their advance charge fail once on a busy machine. Only a socket that awaits input is idle.

**Tests.** `all_uses_of_memory_by_many_providers_share_max_buffered_bytes`, `receive_buffers_of_many_providers_have_a_total_limit_beyond_their_minimum` and `idle_connections_leave_their_capacity_to_the_next_one`.
The first and the last replace expected failures. The last now uses sockets, because the table alone cannot know that a connection is idle. The audit's measurements were not repeated.

**Cost.** Submissions no longer have a total of their own. The fixed memory of connections is still a separate total, because requests would otherwise displace the new connections whose credentials are unread.

**A limit of 0 or 1 was accepted,** as another model found, and the node then answered nothing. A node now refuses less than 1 MiB by name (`a_memory_limit_that_serves_no_client_is_refused_by_name`).

**Still open: a flood of new connections exceeds its share of CPU time.** The work before a credential runs without a turn. [Three ways to make it wait](../../share-limits.md#a-flood-of-new-connections) locked honest connections out, and no further one was tried.
The expected failure is `known_issue_polls_before_a_credential_are_charged_to_no_share`.
