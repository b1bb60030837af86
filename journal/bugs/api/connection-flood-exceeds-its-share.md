# A flood of new connections exceeds its share of CPU time (open)

**Found in** the project's own [measurements](../../share-limits.md#the-acceptors-threads). The docs also contradicted themselves: no client could crowd out another, but a flood could.

**Cause.** Accepting a connection and reading its credential is charged to no share. The acceptor's threads spend 0.6 to 0.9 of a core on a flood. The runtime's own work for each short connection is not metered either.

**Attempt.** The acceptor's polls were metered and charged to the pool of handshakes, and each batch of 32 accepts waited for that pool's turn. Two earlier guesses were built again beside it: a pool keeps up to 20 ms of credit,
and a slice starts only when the tasks of the last one have run. The table has the busy provider's part of the CPU time of all API threads, from its throughput, and the longest time to the first answer on an honest new connection.
Each figure is one run of 4 s on 4 cores.

| Server threads, flooding connections | Unchanged | Both guesses | Paced acceptor | All three |
| --- | --- | --- | --- | --- |
| 1, 800 | 16%, 0.11 s | 15%, 0.11 s | 23%, 0.17 s | 26%, 0.15 s |
| 2, 4,000 | 22%, 0.48 s | 25%, 0.59 s | not run | 28%, 0.44 s |
| 4, 800 | 18%, 0.13 s | 18%, 0.08 s | 24%, 0.11 s | 29%, 0.15 s |
| 1, 6,000 from 3,000 addresses | 15%, 0.54 s | not run | not run | 23%, **4 s** |

It was not kept. It stays below a third, and in the last row honest connections took a median of 1 s, which is what a full listen backlog costs. A provider that fails over needs a new connection within its deadline, so
that can cost a verdict. A lower throughput on open connections only adds queueing, which moves deadlines.

**Why both cannot hold.** Until its credential is read, an honest connection from a flooder's address is the same as the flood's. If the validator spends a bounded time per second on reading them, a faster flood leaves a fraction unread, and the
honest one is in it with the same probability. So either that time is unbounded by the shares, or new connections are. The validator chooses the first, within a third of the API's threads (half with one server thread).
The docs now say where the shares begin.

**Test.** `known_issue_polls_before_a_credential_are_charged_to_no_share` is the expected failure.
