# Isolation between API clients

**Problem.** Three addresses that never read their answers filled `max_buffered_bytes`, and every provider was
slashed while `/health/ready` stayed 200. Incomplete bodies did the same, and so did one address whose invalid
signatures filled the first-come queue of large submissions. Each limit refused whoever came next.

## Options

| Option | Verdict |
| --- | --- |
| Lower limits per address | Not built. It only changes how many addresses the attack needs |
| A fixed reserve per provider | Not built. 256 MiB over 40,000 providers is 6 KB each, a third of one `merkle` proof |
| **Displace whoever is furthest above its share** | Chosen. It needs no estimate of demand, and costs nothing below the limit |
| A cost per endpoint and token buckets, as for peers | Not built. Each new endpoint needs a constant, and an idle validator would still refuse |
| **Meter every poll of a connection's tasks, and queue fairly after each 2 ms** | Chosen. TLS, parsing, JSON and signatures count without a model |

Addresses are free, so they share one pool. In a flat scheme, 200 strangers with a quarter of the total would each
outweigh a provider with 50 of 2 million slots a hundredfold, because most providers are idle at any one validator.

## Results

Four validators on 2 cores, 4 honest daemons with 200 slots, one run each.

| Attack | Honest slots slashed at b134e3c | Now | Memory of a validator |
| --- | --- | --- | --- |
| Unread responses, 200 addresses | 200, from 3 addresses | 0 | 665 MiB |
| Incomplete bodies, 3 addresses | 200 | 0 | 587 MiB |
| Invalid signatures, 200 addresses | 200, from 1 address | 0 | 529 MiB |

## Wrong guesses

- I counted a response only once it was built. With 200 addresses, 30,000 half-built pages took 6 GB. Scans and
  queued encodings now reserve as they grow.
- I advanced the pool's clock at each poll, as start-time fair queueing does per packet. A slice runs up to 64 polls of
  one client, so the clock ran ahead of all others and the queue became round robin: `/metrics` took over 5 s behind
  200 strangers. The clock now stops at the earliest waiting client.

## Padded and repeated proofs

One valid proof admitted its whole submission, so 523 KB of junk per proof got 47 of 200 honest providers slashed.
Refusing every submission with an invalid item would break the documented rule that one bad item voids no other, and would
leave valid copies as padding. The mempool instead measures the bytes of the obligations that are new to it, and rations
a batch in which they are less than half. With 25 GB sent in 60 s, 279 requests were receipted, 44,997 were refused as
overloaded, and no honest provider was slashed (one run).

## From a list of costs to a bound on each connection

The limits above counted response bodies and submission bodies. A stress test found four costs that they missed, and each fix
would have added another entry to the list. All four had one cause: memory that the HTTP/2 library holds while a handler waits.

| Option | Verdict |
| --- | --- |
| Small windows and few streams until a credential is shown | Not built. The library fixes the stream limit at the handshake, and a 64 KiB window would cap a gateway at 270 KB/s over 240 ms |
| An allocator that tags each allocation with its client | Not built. It is exact, but adds a header to every allocation of the node. Without tags, memory that another thread frees makes the counts drift |
| Fixed kernel buffers | Not built. Setting them disables autotuning, and `rmem_max` would usually cap a connection at 1.7 MB/s over 240 ms |
| **Read 16 KiB per poll, empty the library in the same poll, and charge what remains** | Chosen. Windows then take no memory, so they stay large. `SO_MEMINFO` measures the kernel's part |

It replaced the queues of refused connections and of unread refusals, with their four constants. Growth of resident memory from one
address whose limit is 96 MiB:

| Attack | 3e8063d (MiB) | Now (MiB) |
| --- | --- | --- |
| Compressed headers of waiting requests | 3,525 | 72 |
| Bodies of waiting requests | 3,349 | 26 |
| Backlogs of challenge streams | 4,115 | 61 |
| Certified statuses of 1,024 providers | 1,119 | 83 |
| Trailers of answered requests | not measured | 98 |

The last column is one run of `crates/cli/tests/api_memory.rs`, which then disabled huge pages, and sends fewer headers and bodies than
the first runs. With huge pages, the backlogs took 138 MiB instead of 97 in the same attack. Tiny frames, reset streams, `HEAD`
requests on a blocked socket, bursts of 8,000 streams and 8,000 idle connections each took 74 to 120 MiB, with huge pages.

**Cost.** CPU time of the API thread per 3.7 KB submission from an unknown signer, at 1,700 a second on 4 connections. These are
unoptimized builds on 5 reserved cores, and the later two also have the submit route of protocol version 3.

| Build | µs per request, each run |
| --- | --- |
| Before | 63, 64, 63 |
| Ordering the usage at each change (dd5ca87) | 89, 75 |
| Ordering it only for a displacement | 72, 74 |

## Shares for small providers, shared addresses and gateways

- Three providers with 260,000 slots left a small one less than one proof, and 66 of 66 slots were slashed. The first MiB of each
  account is now unweighted: 0 of 66. CPU time had the same fault, so a pool's turns alternate between a weighted and an equal
  order. Adding the mean weight to each client was the first idea. It fails on paper, because a cost charged while the mean is low
  stays in the client's virtual time.
- 16,384 idle connections from the providers' address got 200 of 200 slots slashed. A new connection now displaces an old one, and
  its first 2 ms precede its address's other tasks: 0 of 200.
- A gateway shows one credential for each provider. Showing all at once would add a signature check to every headline submission,
  so the SDK adds one to every 32nd request until it is refused. Deriving the share from submissions would be free, but anyone can
  replay a submission.

## A flood of subscriptions from 200 addresses

Each validator got 3,300 new streams of 1,024 providers a second, while 1,024 providers connected from one other address. That
address got no status within 25 s, although a new address got one in 29 ms.

My guess was that new addresses held the fair queue's clock. On paper they can, so the clock now also moves at the rate of an exact
share, but that did not end the stall. A log of each charge showed that the address had its 1/200, and spent it on checking the
providers' credentials. That poll is now charged to the account. In the next run every proof counted before its deadline, but a
customer filed only about 450 of its 1,500 challenges a second (one run, at a load average near 90).

Dropping displaced subscriptions took 44% of the API thread. It is not metered, but cannot exceed the metered work by much.
That holds for the total, but not for the delay: see the independent test below.

## Wrong guesses about memory

- I expected that dropping a request's body frees its stream. The library still stores later trailers, 900 headers in 900 bytes.
- Responses took 130 MiB for 96 MiB of bytes, and I blamed the spare capacity of their buffers. Exact copies did not remove it.
  A third is now added to each reservation, and the excess that remained after displacements came from partly used huge pages.
- Statuses were first reserved step by step while they were built, and then only afterwards in a job. Both kept 131 MiB or more,
  because 16,000 waiting requests and their answers filled the limit in turn. An estimate before the job gave 83 MiB.

## An independent test

A model that wrote none of the API read it, and tried to exceed a share. Four validators shared 3 cores in a lightly optimized
build, with huge pages. An honest provider sent a proof on a new connection every 100 ms. Each figure is one run.

| Input from one address, whose limit is 96 MiB | Growth before (MiB) | After (MiB) | Change |
| --- | --- | --- | --- |
| Empty `merkle` openings beside a proof that waits for its commit | 791 | 100 | Decoded openings are reserved |
| The same beside a response to an unknown challenge | 268 | 139 | The same |
| A 15 KB `Content-Type`, which each unread refusal quotes | 568 | 52 | A message has at most 512 bytes |
| Incomplete header blocks of 80 KB | 402 | 112 | The connection follows the frames, and charges such a block |
| Bodies that stall just above 64 KiB | 248 | 143 | The buffer's capacity is reserved, not its length |
| 4 MiB of empty strings in JSON | 146 | 155 | They are refused before decoding. That saved 1.7 cores, but no memory |

Three more faults:

- A gateway kept what it had used when its providers' shares moved on, and a provider without its share still had one client's
  limits. A unit test shows both. The limits now apply when a share leaves, and a connected provider keeps its own.
- A displaced connection dropped all its subscriptions at once, and an honest proof waited 981 ms. The notifier now removes them in
  steps: 86 to 164 ms at most, in three runs.
- The sequencer emptied its queue of batches without a limit, and hashed 4,096 challenges before it refused a debtor. This comes from
  reading, and no run stalled it. An iteration now takes 65,536 items, and the refusal comes first. Batches that expire on their way
  still took 0.28 cores of the sequencer for 2 cores of the API.

### Floods of new connections

One process opened connections as fast as it could. The table has the honest proofs that were receipted; the rest lost their connection.

| Flood | Before | A pool for handshakes | And `yield_now` after 32 accepts | Waiting for the run queue instead |
| --- | --- | --- | --- | --- |
| The provider's address, idle | 14 of 88 | 20 of 58 | 11 of 49 | 49 of 49 |
| The same, 200 invalid signatures each | 29 of 88 | 41 of 58 | 11 of 49 | 49 of 49 |
| The same, 1,300 HTTP/2 requests each | 1 of 88 | 0 of 58 | 10 of 49 | 49 of 49 |
| A new address for each | 58 of 87 | 5 of 58 | 16 of 49 | 49 of 49 |
| One other address | 88 of 88 | 58 of 58 | 49 of 49 | 49 of 49 |
| Median time with that other address (ms) | 46 | 49 | 47 | 141 |

The first guess was that credentials waited behind expensive requests, so handshakes got a pool of their own, with 512 bytes per
poll and no handlers. That did not help by itself. The equal results of the third column showed the cause: the accept loop is the
runtime's main future, which runs ahead of all queued tasks, so connections were displaced before their first poll. The last change
was not measured without the pool. Its price is that the kernel's queue, which is first come first served, now holds the excess.
A flood that overflows that queue was not tried, because this sender waits for each connection.

### What held

- Every `GET` path, for 2.5 s each, with 30,000 unread HTTP/2 requests and 20 pipelined HTTP/1.1 connections. Half of the paths
  had a credential on HTTP/2. Every honest proof was receipted, within 294 ms except for the subscriptions above. The history was
  almost empty, so long scans were not tested, and validators were reused, so later paths show too little growth.
- Invalid signatures from 200 addresses delayed an honest proof by 346 ms at most.
- By reading only: `compact` evidence costs time in proportion to its bytes, and the ledger bounds what `is_delayed` can postpone.
- The 13 earlier stress scripts slashed no honest provider. Unread streams from 4 addresses let all 60,000 challenges through, and
  padded acceptances all 2,500. A slow uplink carried 75 MB. The four earlier memory attacks took 6, 62, 108 and 114 MiB.
  4,096 copies of a challenge per request slowed rounds to between 6 and 9 a second.

The flood of subscriptions from 200 addresses slashed nobody. Its slow customer had shown no credential, so it had the share of
one address among 201: it filed 10,250 of 60,000 challenges in time. With a credential it filed all, at the full rate. Anonymous
queries can take over 5 s during that flood, which ended one run at its final query, and `/health/ready` took over 2 s at times.

The remaining faults of this test, and a second one, are in [client-shares.md](client-shares.md).
