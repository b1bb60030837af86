# The remaining ways past a client's share

This continues [client-isolation.md](client-isolation.md). All figures are from lightly optimized builds on a busy machine.

## Resident memory

**Problem.** A memory test passed on 5 cores and failed on 32, with a growth of 121 MiB for a limit of 96 MiB. It also disabled
huge pages, which users do not. The node starts one API thread per four cores, and each thread has a heap of its own.

The table has the largest growth among the seven tests, in MiB. The first row is one run for each cell.

| Each allocated byte counts | 1 thread, no huge pages | 1 thread | 8 threads, no huge pages | 8 threads |
| --- | --- | --- | --- | --- |
| Once, and responses 4/3 times | 81 | 126 | 111 | 126 |
| Twice | | 62 | 76 | 86, 92 |
| **Three times** | | | | 68 to 80 in eleven runs, and once 92 |

One factor for all memory replaced the estimate for responses. The default total rose from 256 to 512 MiB, so it holds two thirds
of the earlier submissions. A client holds a third. The tests now set 8 threads, so they do not depend on the machine.

- Disabling huge pages would save 15 to 45 MiB, but would slow every thread of the node. That cost was not measured.
- The allocator's options `page_full_retain`, `page_reclaim_on_free` and `page_commit_on_demand` changed nothing.
- No factor removes the part that belongs to the threads. A test that holds almost nothing grows by 26 MiB with 1 thread and
  42 MiB with 8. Requests of 4,096 market operations took 78 MiB on 2 cores, and 113 MiB on 16, where 12 more threads verify them.

## The total of connections

65,536 connections took 3 GiB. A lower `max_connections` would keep out some of 40,000 providers. So each account has one
connection outside the memory limit, and all others share `max_buffered_bytes`. 14,000 connections of strangers then took 443 MiB.

## TLS handshakes at a provider's address

A credential arrived one round trip after the connection, and a stranger at the same address could displace it meanwhile.

| Option | Verdict |
| --- | --- |
| Charge a handshake less memory | Not built. It raises the necessary rate only by a small factor |
| Displace at random, or protect young handshakes | Not built. A handshake then succeeds with a probability that falls with the flood's rate |
| Stop accepting while an address is full | Not built. One address would delay all others |
| Recognize a provider by its TLS session ticket | Not built. It fails after either side restarts |
| **A credential in the ALPN list** | Chosen. It is the first thing that the client sends |

Observers can read it, so it has its own signature domain and moves the connection to a client that ends with the handshake.
The first four polls of a TLS connection skip the fair queue, or the flood would displace it before the credential is read.
The pacing of accepts bounds that work, at one signature check per connection.

An honest client with a round trip of 250 ms connected 20 times during each flood (one run, one API thread):

| Flood | Before | Median (ms) | After | Median (ms) |
| --- | --- | --- | --- | --- |
| From its own address | 8 of 20 | 269 | 20 of 20 | 371 |
| The same, with forged credentials | 4 of 20 | 559 | 20 of 20 | 425 |
| From another address | 20 of 20 | 311 | 20 of 20 | 348 |
| The same, with forged credentials | 20 of 20 | 305 | 20 of 20 | 437 |

The price is the rate of accepts under a flood, which fell from about 7,000 to 4,900 a second.

## The sequencer's time

The sequencer looks up every item, also of a copy. Charging that time in the API's queue would bound nothing, because eight API
threads that are not contended can still fill one sequencer. All clients together now get a million items a second through, in
fair order above that rate. The limit is a model, because a meter would need a path back from the sequencer for every batch.

## False saturation

`queue_delay` includes the median wait for verification over recent signers. One provider with six requests a second made every
validator saturated, and 23 of 24 honest challenges were shed. Shedding then kept it the only signer.

| Cause or option | Result |
| --- | --- |
| A pipelined HTTP/1.1 request counted its predecessor's wait as a backlog | Fixed. A backlog now needs polls that read all they may |
| A job with 4,096 invalid signatures delayed other signers by 300 ms | Requests with over 512 signatures have threads of their own. The longest honest wait was 346 ms in the first independent test, and 112 ms in the second |
| Report only the wait of a probe task | Not built. Real overload by a few gateways would be hidden, because a light client never waits |
| Discount a client's wait by its useless requests | Not built. The API cannot tell a copy from new evidence |
| **Count at most 4 ms per new item of the last second** | Chosen. Only new evidence distinguishes the two cases, and a provider has a limited supply |

The same attack now sheds none of 25 challenges. Ten validators on one core receipt about 1,750 proofs a second each, so a
real overload is far above the 75 a second that saturation needs. The `is_delayed` mark of a fragment still uses the whole wait.

## A second independent test

Another model tried every kind of request from one address. Each figure is one run, and a range is several.

| Input | Before | After | Change |
| --- | --- | --- | --- |
| Headers above the size limit | 1,205 MiB | 53 MiB | Streams are counted from the frames, because the library refuses these without calling the service |
| Headers without a path | 1,007 MiB | 86 MiB | The same |
| `CONNECT` with trailers | 155 MiB | 4 to 16 MiB | The connection is closed, because the library withholds the body |
| Idle connections whose buffers have been full | 121 MiB | 86 MiB | A connection counts as 80 KiB instead of 48 |
| 4,096 submissions per request | 193 MiB | 89 to 129 MiB | Each is reserved, beside its items |
| 1,100 `SETTINGS` frames per read, with 4,500 streams | Honest proofs took 640 ms | 47 ms | More than 8 close the connection |
| Certified statuses of 15 MB | Every honest request timed out | 46 ms | The size is known before the work, which is reserved and queued |

Two results looked like faults and were not. Growth of 60 to 200 MiB during status queries also appeared without any query,
because each checkpoint rebuilds a page of eight such statuses. Verifying signatures in groups of 512 was meant to remove the
excess of the market operations above, but only took it from 132 to 113 MiB.

## Not covered

- Providers that are most of a validator's recent signers can still fake saturation, with 75 new obligations a second.
  At first honest ones counted too: beside 120 honest proofs a second, two providers with 3 each got 24 of 50 challenges shed.
  An item now counts in proportion to its own wait. The same proofs count as new at every validator. Whoever sends enough of them to fill the links causes a real saturation.
- The threads' heaps can take one client's growth above its limit on a machine with many cores. 500 connections with oversized
  headers took 84 to 104 MiB with 8 threads, and 53 MiB without huge pages. Requests of 4,096 submissions or items took
  89 to 133 MiB on 16 cores, and 60 to 78 MiB on 2. Fewer verification threads would lower that, and the throughput of large requests.
- A client without a handshake credential can lose its TLS handshake to a flood from its own address.
- A flood above the rate of accepts overflows the kernel's queue, which delays all new connections.
