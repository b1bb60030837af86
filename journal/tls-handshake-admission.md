# Admitting TLS handshakes

**Found by** a tester that ran 18,000 separate SDK clients against one validator. About 200 connected, and 858 honest slashes followed. `bench` had
[shared a few clients](separate-clients.md) among all providers.

**Cause.** Two orders worked against each other. At 4,096 unfinished connections, each new one displaced the oldest. The fair queue served the oldest first,
and after its key exchange a handshake had used more CPU time than any newcomer, so its next poll waited behind all of them. Every key exchange thus went to a connection that
was displaced before its first request.

## Options

| Option | Result |
| --- | --- |
| Stop accepting while many handshakes are open | Not built. The listen backlog is first come, first served, so strangers keep out providers, and [its wait was measured at up to 4 s](bugs/api/connection-flood-exceeds-its-share.md) |
| A limited queue that drops its oldest | Not built. It loses no key exchange, but every arrival reaches the server's thread. Refusing the newcomer keeps the excess on the acceptor's |
| A semaphore of a few key exchanges before the fair queue | Not built. On paper, begun handshakes still fall behind by the semaphore's size in each pass of the virtual clock |
| A pool of its own for begun handshakes | Not built. With a cheap signature, finishing costs more than beginning, so equal shares let the begun ones pile up |
| Polls of begun handshakes skip the fair queue | Not built. A client could begin 1,000 handshakes and then spend all their polls at once, at every pool's cost |
| **A limited queue that refuses the newcomer, a limit on begun handshakes, and 12 polls that come first within their pool** | Chosen |

The argument: a key exchange happens only for a handshake that has an entry until its first request, and only after earlier ones have had their polls.
A handshake loses its entry only by stalling, or to a client with at least two fewer. The wait in the queue is below the client's timeout. So no key exchange of an honest client is lost.

Handshakes with the first use of a credential have their own entries. With shared ones, each anonymous arrival would displace a begun handshake of the larger class.
The classes first shared one pool of CPU time. In the first run with 40,000 clients, `curl` then timed out in the queue four times of four, and `bench` lost the round:
one anonymous handshake waited behind 512 of providers. So each class is a pool. That lowers a provider's minimum from a quarter to a fifth, if all five pools are busy.

Stalling must be expensive, but a slow honest client must not count as stalled. An anonymous handshake gets 1 s, so that filling 1,024 entries takes about the key exchanges that one thread can do anyway.
An account gets 5 s, because accounts need collateral.

## Measurements

`cargo run --example measure_handshakes -- BINARY CORES RATE...`: one API thread, RSA-2048, and one run of 6 s per figure, on a machine that was also compiling. Both builds had `opt-level = 1` for the project's own code.

| Offered per second | 1,000 | 2,000 | 4,000 | 8,000 | 16,000 |
| --- | --- | --- | --- | --- | --- |
| Completed before, two cores | 1,001 | 646 | 0 | 0 | 0 |
| After, two cores | 1,000 | 1,954 | 1,710 | 1,628 | 1,684 |
| Before, one core | 1,001 | 0 | 0 | 0 | 0 |
| After, one core | 1,376 | 1,101 | 1,011 | 743 | 0 |

A refusal costs the acceptor's thread an accept, a parse and a reset. It skips the credential's signature if the queue is full. Without a core of its own, that thread takes up to half of the server's.
A lower priority for it would flatten the last row, but would move the excess into the listen backlog, where strangers keep out providers.

## The next two collapses

With handshakes fixed, the script with 18,000 clients and one API thread slashed nobody, but only because deadlines paused. The clients never all got in. The first guess was a lack of CPU
time, since the builds of other work shared the cores. With a whole core it was the same, and the counters showed 55,645 key exchanges and 43,958 displaced connections.

**The memory limit.** A stream is charged 22 KB, and each waiting request about as much again. At about 14,000 clients that is `max_buffered_bytes`, and each further request displaced a
connection, whose client came back with a handshake. A higher default would only move that number, and give strangers more. Instead each account's first connection has 192 KiB outside the limits.

**Equal shares.** That alone did not help 40,000 clients with ten validators: requests waited 8 s on average, and after 140 s some clients still had no status. Handshakes kept half of the thread, and each brought more requests than the other half could serve. Those
timed out, and their clients connected again.

| Option | Result |
| --- | --- |
| No key exchange while many accounts wait | Not built. In a lasting overload it would serve a majority well, so that no deadline pauses, and slash the rest |
| A small fixed share for handshakes | Not built. One busy provider could then slow every reconnection |
| **Handshakes cost 1 + waiting accounts / 64 times their CPU time, at most 16** | Chosen |

The factor also needed a correction of the pools' clock. It followed the pool that had just run, so a pool's debt was forgiven after each poll but the last of a time slice.

| 18,000 clients, one API thread, 180,000 proofs, 500 challenges a second | Clients with a status | Counted proofs | Displaced connections |
| --- | --- | --- | --- |
| Only the admission of handshakes, after 50 s | 15,599, of which 5,364 had none for 30 s | 84,150 | 43,958 |
| With both changes, after 50 s | 15,353, of which 1 had none for 30 s | 145,060 | 0 |
| With both changes, after 70 s | 17,986 | 180,060 | 0 |

## Memory per connection

The aim was 16 KiB for an idle TLS connection with a stream. It is 54 KiB, by `heaptrack` on 1,000 connections, and was not reduced.

| Part | KiB |
| --- | --- |
| `h2`'s buffers for writing, reading and header decoding | 16 + 8 + 4 |
| `rustls`'s read buffer | 4 |
| Other state of `h2`, `hyper` and `rustls` | about 11 |
| The API's tasks, stream and accounting | about 11 |

The four buffers are private constants, and are never released. Forks of both libraries that allocate them on demand would reach 22 KiB, which still misses the aim, and
would put two parsers of hostile input under this project's maintenance. HTTP/1.1 has 16 KiB of buffers, and needs a second connection beside the stream. What was gained instead is the number of connections: a daemon now keeps about one,
so 400,000 daemons cost each of 100 validators about 220 MiB.

## Limits

- A flood from over 500 addresses leaves an anonymous client only a proportional chance per attempt. Over 500 accounts can do the same to providers.
- An address's 384 connections still displace each other, so its handshakes are limited to three quarters of them. The rest is for unread `ClientHello`s, which may hold a credential.
