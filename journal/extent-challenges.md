# Extent challenges

**Problem.** Samples show that a provider has a file, not that it hands the file over. A provider could answer every challenge and refuse every download. And a customer who knew of a damaged
range could not make the network test it, because seeds choose the leaves. [protocol.md](../docs/reference/protocol.md#extent-challenges) has the result: the slot's customer names 64 KiB,
and the provider publishes them or is slashed.

## Shape of the rule

| Question | Choice | Rejected |
| --- | --- | --- |
| A new obligation, or a kind of challenge? | A challenge with an `extent_index`. Deadlines, receipts, pauses, handovers, verdicts and the SDK's retries apply unchanged | A third obligation, with its own copy of all that |
| When is it seeded? | At its own commit, because nothing about it is random | After two reveals, like a sample. That only delays it |
| The evidence | Its own variant: the leaves, one path, and the link to the commitment | A compact opening of many leaves. Its key signature proves that the answer is fresh, which a published extent need not be |
| Replays | A separate table of nonces | One table. An extent challenge would then be a duplicate of a sampled one with the same nonce |
| How a verdict names the extent | In the detail chunk of the challenged slots, only if it has an extent | A field of each missed challenge. It changes every verdict, and cannot show an answered extent |
| The provider's limit on samples | An extent counts toward it, but is exempt from it | Subject to it. Colluding customers could then block a retrieval with cheap samples |

Also rejected, because each needs money or a second protocol: a bond for the customer, a reward per extent, and an unbounded appeal that puts a whole file on the chain.

## Limits

An honest provider must be able to answer whatever all customers file together, and one customer must not lock out the others.

- **Per window.** The default is one extent per second of the window. With three copies in flight, that is 1.6 Mbit/s, a sixth of a 10 Mbit/s uplink. A proposal can change it.
- **Per customer.** Near the limit, admission goes by turns among the customers that hold a quota. A fixed share per customer would shrink to nothing with many customers, although few ever retrieve.
- **Per burst.** The limits above still allowed 94 MB in one commit, spread over many providers. So the whole network admits one provider's limit per 1/32 of a window.
- **Not scaled by time.** Windows are counted in rounds. A slow network stretches them, which only helps the provider.

The burst limit answers `overloaded`, but the SDK does not take that as a sign that validators shed load. Otherwise a retrieval would slow down the same client's sampled challenges.

## Late upgrades

A provider of an earlier release cannot answer an extent. No customer has a quota until the market sets one, and it takes effect a period later. So `migrate` needs no flag:
the market decides when its providers are ready.

An epoch that has closed answers `not_ready` instead of `extents_disabled`, because its successor may enable them.

## Storage

Validators keep the latest extents in the history's database, in rows of 32,000 bytes. One row of 64 KiB plus its proof would take a page of 128 KiB. Separate files would need their own
crash recovery and pruning. Extents are not backfilled: a client verifies one against the commitment, so any single holder suffices, and a retrieval fetches it within seconds.

## Measuring

The generator prepares one period first, because quotas are delayed. It counts extents apart from sampled challenges, so that their rejections at a limit do not hide a lost sample.

`workloads/retrieval.toml` ran three times, alternating with the same workload without extents. Ten validators and the generator shared three cores of a busy machine. Every verdict was exact.

| | Without extents | With extents |
| --- | --- | --- |
| Receipt p99 | 296, 290, 298 ms | 303, 297, 296 ms |
| Sent per validator | 2.7 MB/s | 3.6 MB/s |
| Extents filed, of 3,062 offered | | 981 to 984 |
| From filing to the verified extent | | p50 2.1 s, p99 6.9 to 8.3 s |

An earlier run with extents had a receipt p99 of 312 ms. The cost at 100 validators has not been measured.
