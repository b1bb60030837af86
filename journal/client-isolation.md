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

## Not covered

A gateway for several providers has only its address's share. The mempool is still first come, first served, so a
provider with many slots can fill it once per period, and can send each proof to every validator. HTTP/2 receive windows (8 MiB per connection) are outside the memory limit.
