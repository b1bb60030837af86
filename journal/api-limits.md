# API limits: queue pages instead of refusing them

**Problem.** One address may be a gateway with 8,192 HTTP/2 streams, and a page can have 2 MB. A limit on
requests alone therefore bounds no memory. Each response from 16 KiB reserves its size against a limit per
client and a total. The reservation is owned by the response's bytes, since hyper drops the body object
long before the last byte is written.

**The first version refused honest gateways** (992ad7d). A 100-validator run got 429
`max_buffered_bytes_per_client` for a plain list. It was not a leak. The server's thread runs every
ready handler before the connection writes, so it built all the pages, then refused most of them.

**Chosen** (8c174bc). At most 32 pages are in production or unsent, and further requests wait before
any work is done. 16,384 requests for slot pages of about 59 KB, 8,192 at a time (`h2load`), two
alternating runs each:

| | Served | Refused | Time | Memory growth |
| --- | --- | --- | --- | --- |
| Refusal only | 2,377 and 2,416 | 14,007 and 13,968 | 4.3 and 5.0 s | 318 and 221 MiB |
| Page queue | 16,384 | 0 | 4.9 and 4.4 s | 45 and 33 MiB |

The queue was per address at first. One stalled connection would then have blocked the whole gateway, so
351cf3e made it per connection. Several connections that each leave 32 large pages unread still reach the
byte limit.

The refusals were hard to see because they happened outside the metrics layer. They are now counted.

**Slow queries.** Ledger lists read 512 entries per lock and yield between steps, because
`unproved=true` can skip a million slots. History reads and large JSON encodings run on the blocking pool,
with separate queues for point queries and lists.

## Endpoint timing

docs/reference/api.md has the table. A first run at a load average of 250 gave p99s of 15 to 1,200 ms, 94 ms even
for `/health/ready`, and was discarded.

- JSON pages cost about ten times the binary ones, and hexadecimal encoding was the suspect. `const-hex`
  (3208d89) cut the JSON surcharge of 1,024 Merkle paths from 7.3 ms to 3.0 to 3.5 ms, but that of a page of
  1,000 providers only from 0.67 to 0.87 ms down to 0.56 ms. The guess was half right.
- The worst endpoint at 20 million slots was `/v1/slashes?provider=`: 3.3 ms at p50 and 26 ms at p99. A
  provider's slots are scattered, so each slash cost one 8 KiB row of the slash table, 14 µs.
  The provider index now holds whole slashes, for about 30 more bytes each. Side by side, with 4.5 million
  slashes and 125,000 proofs/s, p50 fell from 0.88 to 0.36 ms and p99 from 10.8 to 1.6 ms.
- The first 20-million-slot run was meant to have a 3% outage. The load generator stalled at 180,000 proofs/s
  on the loaded machine, so the history had 18 million slashes and the validators were almost idle.
