# Event streams: wake-ups instead of queues

**Problem.** A validator may have thousands of challenge streams, and any consumer can stop reading.
A stream must also join its backlog to the live events with no gap, and survive a snapshot install.

**A queue per stream, rejected by arithmetic.** 1,024 challenges of 112 bytes for each of 65,536 streams
is 7.5 GB. A smaller queue overflows on one commit for a gateway of 1,024 providers, so it would
disconnect healthy consumers.

**Chosen.** A commit only wakes the streams of the challenged providers. Each stream then merges the
ledger's open challenges from its own cursor, at most 512 under one read lock. Backlog, live events,
resumption and snapshot install are one code path, and a slow consumer needs no special case. The cost is
one B-tree lookup per subscribed provider at each wake-up. A challenge that is answered before the stream
reaches it is never sent, which no provider needs. A client that accepts no bytes at all is closed by
`TCP_USER_TIMEOUT`.

## A relay task: a wrong guess

The guess was that each wake-up from the evaluator's thread costs an `eventfd` write, and that waking all
streams from inside the runtime lets HTTP/2 put their frames in one write. 992ad7d therefore had a relay
task. Measured per commit, over 200 commits, with all streams on one connection and a load average near 100:

| Streams | Publisher writes, relay / direct | Server writes, relay / direct | Server CPU (µs), relay / direct |
| --- | --- | --- | --- |
| 1 | 1.0 / 1.0 | 1 / 1 | 162 / 210 |
| 20 | 1.0 / 1.0 | 20 / 20 | 417 / 529 |
| 200 | 1.0 / 1.0 | 200 / 200 | 1,933 / 2,882 |

Both parts of the guess were wrong. The CPU columns come from one run each and differ by 30% even for one
stream, where the relay can only add work, so they show mostly the machine's load. The SDK opens one stream
per 1,024 providers. 399c237 removed the relay.

## Idle connections

Growth of resident memory over 5,000 connections of each kind, without TLS:

| Kind | KiB each | API thread while idle |
| --- | --- | --- |
| HTTP/1.1 after one request | 10 | 0.001 core |
| HTTP/1.1 with a challenge stream | 24 | 0.03 core, for keep-alive comments |
| HTTP/2 after one request | 37 | no measurable increase |

The first row may be low, because it ran first and could reuse memory that start-up had freed.

## The publisher's work grew with the streams

Waking streams directly cost challenges times subscribers on the evaluator's thread. Four addresses with 16,000 unread streams of
1,024 providers each made every validator unready, and 7,129 honest slots were slashed. So the relay task is back, for another
reason than the first time.

| Option | Verdict |
| --- | --- |
| Only move the same loop to a task | Not built. 64,000 streams and 150 challenged providers a commit are 10 million unmetered steps on the thread that takes proofs |
| Wake every stream at each commit, and let it check its providers | Not built. It is metered, but 10,000 idle streams would cost about 0.3 core |
| **Registrations that fire once** | Chosen. The stream registers again in its own metered task, so clients pay for the relay's work in advance, and an unread stream is visited once |

Registrations count as memory, at 72 bytes a provider. With the same attack, every validator stayed ready at 10 rounds a second,
all 60,000 challenges were answered and nobody was slashed. Validator 0 used 0.38 core and 321 MiB (one run, with the accounting of
client-isolation.md).
