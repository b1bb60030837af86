# An audit of client shares

A model that wrote none of the product read the API, admission and the mempool, and then tried to exceed a
[share](../docs/reference/api.md#shares) with every kind of request. [client-shares.md](client-shares.md) has the fixes.

**No round has come out clean.** The [fourth round](#a-fourth-round-on-release-builds) has the latest results and the
[open faults](#faults-that-are-still-open). The sections before it are the record of earlier commits. The first round found nine faults, of which six
were closed and three [remained](#what-remains) in part.

## Method

Four validators ran protocol version 3 with `token` evidence and default API limits, in a lightly optimized build with huge pages.
They shared 16 cores with other work, at a load average of 45 to 125, and had 1, 2 or 4 API threads. Each input ran for 6 to 12 s.

Meanwhile an honest provider sent a proof and a status query, and an honest customer a challenge. Each did so every 200 ms, on a new
connection with a credential. Without an attack these took 29 ms, 2 ms and 500 ms.

*Growth* is the rise of peak resident memory. One client's limit is 96 MiB, and an idle validator grew by 5 to 7 MiB.
Each figure is one run, and a range is several.

## Faults that are closed

Each input comes from one address. The last column is from 7c52411.

| Input | At 585fde1 | After the fix |
| --- | --- | --- |
| 1,500 HTTP/2 connections, each with 1,000 requests whose headers exceed the limit | 1,205 MiB; 456 with TLS | 53 MiB; 73 with TLS |
| The same on 100 connections that read nothing | 605 MiB | 43 MiB |
| The same with requests that have no path | 1,007 MiB | 91 MiB |
| `CONNECT` with trailers, or with tiny `DATA` frames | 155 and 133 MiB | 7 MiB |
| Idle HTTP/2 connections whose buffers have been full | 121 MiB | 83 MiB |
| `SETTINGS` frames on a connection with 4,500 open streams, with one API thread | Proofs took up to 973 ms | 80 ms |
| Queries for one certified status of 15 MB | Proofs took up to 7.4 s | 54 ms |
| Queries for eight such statuses | 1,360 MiB, and all honest requests timed out after 10 s | 37 ms |
| One provider pipelines slow requests before 2 proofs a second | 23 of 24 challenges were shed | None |

The first three rows are one fault, and so are the two about statuses. The HTTP/2 faults have a common cause: the library does work
that never reaches the service, where the accounting was. The status route chose its thread by the number of providers, not by bytes.

## What remains

### A flood from new addresses closes some new connections

One process opened 4,000 to 14,000 connections a second, each from a new address. Once they fill the total of 6,553, an address with
two or three connections was the furthest above its share. It lost them before their credentials were read. The first independent test
had no such loss, so this probably came with the total limit of dcc21f0.

Addresses with up to 8 connections now rank equally, so the oldest connection goes first. The auditing model wrote this fix, and no
other has tested it.

| The honest clients use | Proofs receipted at ef60cc2, of 24 | After the fix, of 23 |
| --- | --- | --- |
| One address, for 15 connections a second | 0, 4 and 14 | 20, 21, 21 and 22 |
| One address for each kind of request | 19 | All, in two runs |

The flood delays a new connection by up to 900 ms, so the first row probably still exceeds 8 at times. A higher minimum has a price:
with 8, it takes about 820 addresses instead of 6,553 to displace an old connection that has no credential. The effect on a provider
daemon, which keeps its connections and retries, was not measured.

### A few providers can fake saturation

The providers wait behind their own invalid requests at two of four validators. The whole network then sheds challenges, and
challenge deadlines move. Receipts are not delayed.

| New evidence at those validators, per second | Saturated rounds, of about 120 | Honest challenges shed |
| --- | --- | --- |
| 120 proofs of one hostile provider | 73 | 33 of 52 |
| 120 of an honest provider, and 3 each of two hostile ones | 55 | 24 of 50 |
| 120 of the honest provider, beside the same invalid requests | 0 | 0 of 52 |

These runs are from ef60cc2. Counting only the items that waited themselves closes the second row: no challenge was shed in two runs.
The first row remains, with 28 of 51 shed, and the docs state it. The hostile providers must be most of a validator's recent
signers, which is easy only while few are active.

### Large submissions exceed one client's memory limit

| Each request has | At 585fde1 (MiB) | After the fix (MiB) |
| --- | --- | --- |
| 4,096 copies of a challenge | 123 to 193 | 110 to 129 |
| 4,096 market operations with invalid signatures | 107 to 110 | 117 to 129 |
| One proof and 4,095 empty ones | 100 to 136 | 103 to 133 |
| One proof and 130,000 empty openings | not measured | 129 |

The docs now attribute the excess to the heaps of the verification threads, and allow 135 MiB on 16 cores. Honest proofs took 463 ms at
most before the fix, and 273 ms after it.

## What held

- **Every `GET` route**, in both encodings, with 6,000 unread HTTP/2 requests and 16 pipelined HTTP/1.1 connections. The ledger had
  230,000 slots without a proof, 65,536 missed challenges and 131,072 offers. Honest statuses took at most 43 ms without TLS (585fde1),
  and 31 ms with it (ef60cc2). The largest growth was 87 MiB. Validators were reused, so later routes show too little growth.
- **Submissions:** padded proofs, invalid acceptances, responses to unknown challenges, expiring challenges, escapes in JSON,
  too many items and unread results. Growth was 29 to 101 MiB.
- **Invalid signatures** from 200 addresses, or from a gateway of 16 providers, delayed a proof by 273 ms at most.
- **Frames:** `PING`, `WINDOW_UPDATE`, `GOAWAY`, reset streams, trailers, and incomplete TLS handshakes.
- **14,000 connections** of strangers took 443 MiB at 585fde1 and 263 MiB at ef60cc2, within the total of 512 MiB.
- **Fixes of the first test:** quoted headers, incomplete header blocks, stalled bodies, empty JSON strings and subscriptions took
  39 to 68 MiB. A flood from the provider's own address let 23 of 24 proofs through.
- **Handshake credentials.** During a flood from its own address, a client that paused 250 ms finished 0 of 10 TLS handshakes without
  one, and 10 of 10 with one. If the flood replayed that credential, it finished 2 of 10, as the docs now say.
- **A customer with a quota of 3 million** filed up to 490,000 challenges a second. In the worst run on three reserved cores, rounds
  fell to 5 a second and 10 of 34 honest challenges were refused. Validators grew by up to 438 MiB, much of it for the filed challenges.
  The docs allow this, so only the quota bounds it.

No input caused a slash of the honest provider, but that is weak evidence: only the runs over the routes reached a deadline, and there
no provider tried to prove all its slots.

## Wrong guesses

- I first attacked saturation at the validator that the honest provider used, and saw nothing. With two signers the median is the lower
  wait, so the attack has to go to the other validators.
- I reported 146 and 153 MiB for unread challenge streams. With a million open challenges, a validator grows by 130 MiB without any
  request. Later runs also measured a validator that was not attacked.

## Not tested

Valid `compact` and `merkle` evidence, valid responses and acceptances, provider daemons as victims, `is_delayed`, kernel memory,
protocol versions 1 and 2, more than four validators, and runs longer than 12 s.

## A second round, with valid evidence

**This round did not come out clean either.** Another model that wrote none of the product tested 5186cd1 with a draft of the
[later changes](share-limits.md), so what held here is no evidence for the product. The method was as above, but with 2 API
threads, 4 cores for the network and its clients, and inputs of 5 or 6 s. The load average reached 300. Each figure is one run.

### Valid proofs of one provider starve a customer

One provider sent valid items to one validator, with `is_delayed`, on 64 connections and in requests of up to 512 KiB. It repeated
them until the run ended. The honest clients used the same validator, and all their proofs were receipted within 60 ms.

| Input | Honest challenges filed, of 25 | Slowest (s) | Growth (MiB) | Growth of the other validators (MiB) |
| --- | --- | --- | --- | --- |
| 40,000 `merkle` proofs | 3 | 8.0 | 160 | 77 to 110 |
| The same at 60819a2, in a release build | 1 | 8.0 | 162 | 65 to 91 |
| 40,000 `compact` proofs | 25 | 3.6 | 168 | 57 to 67 |
| `compact` responses to up to 20,000 challenges | 25 | 0.9 | 110 | 9 |
| 12,000 `compact` acceptances | 25 | 0.5 | 110 | 29 to 33 |
| Copies of one request of `compact` proofs, without a credential, with 8 API threads | 25 | 0.5 | 104 | 5 to 7 |

The other challenges of the first two rows were `undecided` at the timeout, and no round counted as saturated. The probable cause is
the mempool's [order](../docs/design/mempool.md#order): evidence goes before challenges, and the reserve applies only while challenges are
shed. It was [fixed later](share-limits.md#evidence-starved-challenges). Whether those challenges counted later was not checked.

Valid evidence also exceeds the memory limit of 96 MiB. With new proofs and acceptances, ordering them explains much of the growth,
as the other validators show. With responses and copies it does not, but the excess is small.

### The three earlier faults

- **New addresses.** With the draft, all 75 honest requests succeeded during each of three floods of 5,000 to 6,500 connections a
  second: idle connections or 16 forged credentials from new addresses, and `WINDOW_UPDATE` frames from one address.
  There was no control run without the draft.
- **False saturation** is inconclusive. No challenge was shed at 120 or 600 proofs a second behind invalid requests, but 120 a second
  did not saturate 60819a2 either.
- **Large submissions** were tested only with the valid items above.

Not tested: the earlier invalid submissions, `GET` routes, TLS, `is_delayed` near a deadline, provider daemons as victims, kernel memory,
protocol versions 1 and 2, and more than four validators. The test client panicked in the only run with `wait_for_commit`, for an
unknown reason.

## A third round, with CPU time and kernel memory

A third model that wrote none of the product tested the API code of 57fdcfa, each fix that followed, and last e0aa5c9.
**There one client could exceed its share in four ways, and three remain after [two later fixes](#after-the-last-full-round).**
None of them slashed an honest provider.

### Method

Each run started a new loopback network with protocol version 3, default limits and a lightly optimized build. It had one validator
with 1 or 8 API threads, or four with 2 each. The network and its clients shared 5 cores with other work. Most inputs ran for 3 to 8 s.
The client program is not in the repository, so the tables describe each input.

Every 250 ms, honest clients sent a proof, a challenge, a status query and a page query, each on a new connection with a credential.
The honest provider also answered its challenge stream. Each figure is one run, and a range is several.

| Measure | Definition | Without an attack |
| --- | --- | --- |
| Growth | The rise of peak resident memory | 4 to 14 MiB |
| Growth with the kernel | The largest sum of resident growth and the API sockets' memory in `ss -tm`, sampled every 100 ms or more | |
| CPU share | The requests per CPU second of the validator that an honest provider completes on 32 kept, pipelined connections, relative to alternating control phases. It has one API thread | 39 to 44% beside a hostile provider of equal weight on kept connections, where 50% is fair |

The checks can fail. At d333c95, false saturation refused 14 of 32 honest challenges, and valid `merkle` proofs grew a validator by
162 MiB. A provider daemon that could not read its key was reported with 9,978 slashes.

### Open faults

| Input, from one address | Documented or designed | Result at e0aa5c9 |
| --- | --- | --- |
| 900 connections that send more than the validator reads, and reconnect: unknown HTTP/2 frames, or bytes behind an HTTP/1.1 event stream | 96 MiB, with the kernel's buffers | 104 to 151 MiB with the kernel. Before d2de07f it was 131 to 163. Resident growth alone is at most 66 |
| A new connection for each request, 800 at a time, with a forged credential | A CPU share of 33%, as one of three busy pools | 15 to 16%. With 6,000 at a time, honest proofs on new connections took up to 5.5 s, but none failed |
| The same with 3,000 at a time, from the honest clients' address | No limit on an address keeps out a connection that would authenticate | 18 to 42% of the honest connections were reset before their credential was read |
| Every 9 s, one provider sends 40 requests of 512 invalid signatures to two of four validators, and 1,500 new proofs behind them. In between it sends 3 proofs a second with `is_delayed` | False saturation costs 38 ms of verification a second | 161 of 180 rounds counted as saturated, so challenge deadlines moved. An idle validator refused 62 of 72 honest challenges |

- **Kernel memory.** A new socket can fill its receive buffer of 128 KiB before it is charged, and a connection counts as 80 KiB.
- **CPU time.** Accepting and displacing a connection are in no fair queue. That is the probable cause, since rationing the first polls
  did not raise the share from the 18% of 57fdcfa.
- **The shared address** is a regression of that ration. At 57fdcfa the same flood reset none of 94 connections, and at d333c95 22 of 91.
- **False saturation** needs its 38 ms only once in 96 rounds, because `is_delayed` extends it. With 500 proofs instead of 1,500, 99 of 274
  rounds were saturated, and with none, no round was. A steady 120 to 300 proofs a second did not saturate, and 600 did in one of three runs. One provider can also
  saturate four validators with 20,000 real `merkle` proofs, which refused 17 of 20 honest challenges while honest proofs took 55 ms.

### After the last full round

Then f9f2f66 gave each customer an allowance of challenges under saturation, and 0917794 removed the ration. Only the inputs of the
open faults were repeated, on builds of those two changes before their rebase.

| Fault | Result | State |
| --- | --- | --- |
| The shared address | None of 186 honest connections was reset | Closed |
| Kernel memory | 119 to 150 MiB | Open; the docs now state it |
| CPU time | A share of 21%, and about 10% with 6,000 connections, which delayed honest requests by up to 3.3 s | Open; the docs now state it |
| False saturation | All 72 and all 20 honest challenges of the two inputs were filed, at 4 a second. But 69 to 167 of about 184 rounds were saturated | Open: deadlines move, and a customer above its allowance is shed |

### Faults that were closed

| Input, from one address | Before | After |
| --- | --- | --- |
| JSON with a string of 4 MB of the byte `0x7f` in place of a list. The error quoted it with escapes, in unreserved memory | 180 MiB, and 727 from 16 addresses | 44 to 49 MiB (f743523) |
| A new connection for each request, with one valid and 15 forged credentials, which were checked without a turn | A CPU share of 10% | 23%, so only in part (e0aa5c9) |
| The same with 6,000 connections, against the first fix (923c7e3), which slowed the acceptor. The listen backlog is not a fair queue | 26 of 85 honest requests timed out after 10 s. Unaccepted sockets of another input held 357 MiB | None timed out (e0aa5c9) |
| 20,000 valid `merkle` proofs at one validator, as in the second round | 1 to 3 of 25 challenges filed | 20 of 20 (ce3cc4f) |
| Idle connections from 60,000 addresses, 7,000 to 13,000 a second, as in the first round | Some honest connections were lost | None was |

### What held

No honest request was lost. The only refusals as `overloaded` were challenges, while valid `merkle` proofs or responses saturated a validator,
as [above](#open-faults). Growth is for one address. The rows with * were repeated at e0aa5c9, with one or more of their inputs.

| Kind | Inputs | Growth (MiB) |
| --- | --- | --- |
| Proofs * | Each scheme; JSON and binary; HTTP/2 with unread or reset streams; cancelled requests; copies; invalid padding; trailing bytes; forged signatures | 38 to 92 |
| Responses * | Valid `compact` ones; responses to unknown challenges | 41 to 84 |
| Acceptances * | Valid `merkle` and `compact` ones, then copies | 45 to 87 |
| Market operations * | Valid ones, then copies; a gap in the sequence; forged signatures | 45 to 78 |
| Challenges * | Forged ones; batches of 4,096 that expire on the way, exceed a quota of 100 or are cancelled | 36 to 84 |
| Malformed bodies | Long JSON keys, variants and escapes after f743523; a binary length of 2 GiB | 28 to 58 |
| Queries * | 16 list, verdict and metrics routes with up to 300,000 slashes and a million closed challenges; `HEAD`; unread and reset requests; window updates of one byte | 23 to 73 |
| Streams * | Unread or reset challenge streams of 1,024 providers; unread slash streams | 53 to 58 |
| Frames | `PRIORITY`, `PING`, `SETTINGS`, unknown types, empty, padded and one-byte `DATA`, `DATA` on closed streams, window overflows, on 200 connections | 64 to 76, and up to 100 with the kernel |
| HTTP/1.1 | Incomplete headers and trailers | 62 to 80 |
| TLS | Idle connections, frames, trailers, streams and stalled bodies | 33 to 70 |
| 200 addresses | Forged signatures, streams and stalled bodies | 84 to 254 in total |

- **Filed challenges and ordered evidence** take memory at every validator, which no client's limit covers: 688 MiB for 2.8 million
  challenges, and 67 to 150 MiB during floods of valid proofs. A customer that filed up to 150,000 challenges a second delayed honest ones
  by 2.7 s at most. In one of two runs in which a daemon answered its challenges, 1 of 60 honest challenges was shed.
- **A provider daemon** * with 2,000 `compact` slots was not slashed in 5 and 3 periods of 120 rounds. It shared its address with floods of
  connections and forged proofs, and a customer filed over a million challenges against it.
- **`is_delayed`** moved a deadline of 100 rounds by 112, within the limit of 196.
- **CPU shares on kept connections** were 24 to 44% beside floods of frames, resets and queries. The control varied by up to 80%, so this
  measure cannot show a small excess. Purging freed buffers for one client had no visible cost for another.

### Wrong guesses

- I expected valid `merkle` or `compact` evidence to allow trailing bytes, which would inflate `queue_delay`. Both are rejected.
- The first runs reported no saturated round while challenges were shed. The binary status omits `saturated_rounds`.
- The first runs over the routes showed no growth, because the validator was still freeing the memory of the setup. Eight routes and the slash
  stream were measured again after a restart.

Not tested: gateways, protocol versions 1 and 2, IPv6, more than four validators, release builds of the fixes, and inputs longer than 40 s.

## A fourth round, on release builds

A fourth model that wrote none of the product tested 62c759d, which has the fixes for the third round's three faults.
**Two of those fixes had regressions, which were then fixed. One provider can still make the network shed other clients' challenges,
and a flood of connections still exceeds its share of CPU time.** After each later fix, only the inputs related to it were repeated.

### Setup

Each run started one or four validators in a new network namespace, with protocol version 3, default limits and 1, 2 or 4 API threads.
They shared 4 cores with the clients and other work, at a load average of 21 to 260 on 32 cores. Most inputs ran for 4 to 10 s, and the longest for 45 s.
The honest clients and the measures were those of the third round. A TUN device added the round-trip times.

The client scripts are not in the repository. Each figure is one run, and a range is several. *Before* is a release build without the three fixes.

### Regressions

| Input | Before | At 62c759d | After its fix |
| --- | --- | --- | --- |
| One address opens 21,000 connections a second, sends a request with a forged credential, and resets each after 200 newer ones. One API thread | Growth of 7 MiB in 10 s | 296 MiB in 10 s, and 1,055 in 45 s | 15 MiB in 45 s, at 14,000 a second (71a403e) |
| A provider with 128 idle connections uploads 500 KB, with a round trip of 300 ms | Not measured | `body_timeout`; 2.3 s for another client | 2.8 s (c130828) |
| 400 addresses keep 8 idle connections each. Another uploads 2 MB without a credential, with a round trip of 150 ms | 1.3 s | `body_timeout` | 1.7 s (c130828) |

Ended connections waited in the acceptor's global run queue, where no limit counted them. Idle connections kept the whole capacity for
receive buffers, so later ones stayed at 16 KiB. The results of c130828 are from a lightly optimized build.

### Faults that are still open

| Fault | Input | Result |
| --- | --- | --- |
| False saturation | Every 9 s, one provider sends two of four validators 60 requests of 511 copies and one forged signature, then 6,000 new `token` proofs. In between it sends 3 proofs a second with `is_delayed` | 260 of 269 rounds counted as saturated. An idle validator shed 104 of 108 requests of a customer that filed 100 challenges a second. Honest proofs took at most 73 ms |
| The same without invalid input | 16,000 new proofs at once to each of the two | 84 of 90 rounds, and 33 of 36 requests |
| CPU time of new connections | About 14,000 a second from one address, plain or with TLS, at 71a403e. One API thread | The flood keeps the acceptor busy outside any share. Honest providers keep 14 to 21% of the process's CPU time, where 33% is fair, and 27 to 43% of the server thread. New honest connections took up to 2.7 s, or 3.6 s with 4 threads. None failed |
| Small receive buffers | A provider with 128 idle connections pipelines requests of 4 KB on a new one, with a round trip of 150 ms | 55 KB/s instead of 2,450, at c130828. No request failed |

The third round's input no longer saturates, but here it did not saturate the earlier build either. With twice its size, the peak `queue_delay` fell from 360 to 80 ms.
The discount counts invalid items, not their time: one forged signature makes a validator verify 512 singly, and counts as 0.2%.
The extension by 96 rounds then turns a short overload into a lasting one. Bursts of 3,000 to 8,000 `token` proofs in other mixes, and of up to 1,400 `compact` proofs, did not saturate.

### Inputs that stayed within the limits

Every honest request succeeded beside these inputs. Growth includes the kernel's buffers.

| Client | Input | Growth (MiB) | Slowest honest proof (ms) |
| --- | --- | --- | --- |
| One | The third round's unread input on 900 connections | 29 to 66 | 65 |
| One provider, plain and with TLS | Valid, copied and forged proofs; invalid responses; acceptances; valid, expired and excess challenges; market operations; JSON of 4 MB | 10 to 38 | 115 |
| The same | Eight query routes, challenge and slash streams, all unread; unknown frames | 15 to 66 | 178 |
| One IPv6 /64 prefix | 3,000 connections, each from a new address | 24 to 59 | 90 |
| A gateway of 2 or 16 providers | Frames, forged signatures, unread input, a new connection per request | 142 with 2; 23 to 324 with 16 | 143 |
| 200 providers | Frames; buffers that grow and are then filled | 348 to 786 in total | 645 |

A real overload still saturates. Eight honest providers waited a median of 1.5 s at one slowed validator, and 106 of 140 rounds were
saturated, against 18 of 132 before. With half of their proofs invalid, 57 of 148 were, against none.

The fixes changed two tests, which were judged by reading only. The test of the listen backlog is as strict while `net.core.somaxconn` is at least 360.
The test of the advance charge still needs that charge, but now reaches the total limit instead of one client's.

### Errors of the method, and gaps

In the runs before 71a403e, the provider that measured the CPU share exceeded its own request rate, so its count includes some refusals, and four honest probes got `client_limit`.
One honest challenge was `too_late` because the script used an old round.

Not tested: valid responses, `merkle` evidence, provider daemons as victims, deadlines and slashes, protocol versions 1 and 2, and more than four validators.
