# Admitting TLS handshakes

**Found by** a tester that ran 18,000 separate SDK clients against one validator. About 200 connected, and 858 honest slashes followed. `bench` had
[shared a few clients](separate-clients.md) among all providers.

**Cause.** Two orders worked against each other. At 4,096 unfinished connections, each new one displaced the oldest. The fair queue served the oldest first,
and after its key exchange a handshake had used more CPU time than any newcomer, so its next poll waited behind all of them. Every key exchange thus went to a connection that
was displaced before its first request.

## Options

| Option | Result |
| --- | --- |
| Stop accepting while many handshakes are open | Not built. The listen backlog is first come, first served, so strangers keep out providers, and [its wait was measured at up to 4 s](bug-connection-flood-exceeds-its-share.md) |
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

## Limits

- A flood from over 500 addresses leaves an anonymous client only a proportional chance per attempt. Over 500 accounts can do the same to providers.
- An address's 384 connections still displace each other, so its handshakes are limited to three quarters of them. The rest is for unread `ClientHello`s, which may hold a credential.
