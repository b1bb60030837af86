# Snapshots in segments

**Decision:** from protocol version 5, `state_digest` is a Merkle root over the segments of the state's encoding. A validator encodes, hashes, writes and downloads only the segments that it does not have yet.
[formats.md](../docs/formats.md#snapshots) has the cuts, and [catch-up.md](../docs/catch-up.md#snapshots) the download.

## Problem

Every snapshot encoded and hashed the whole state on the evaluating thread, and wrote it. The workloads hid most of that cost, because their slots are in genesis, which a snapshot leaves out. A market that *grows*
to 20 million slots would add 880 MB to every snapshot, every 20 s. And a download was of one snapshot from one peer, so faulty peers could [evict its pin](snapshot-pins.md) and make it start again from nothing.

## Options

| Option | Why not |
| --- | --- |
| Encode a copy of the state on another thread | The checkpoint states the digest, so its certificate would wait. The 880 MB would still be written and downloaded |
| A persistent Merkle map of every collection | Hashing at each commit instead of each snapshot, and a pointer per entry |
| Cut the encoding by a rolling hash | Shares the bytes, but must still encode and scan all of them |
| A typed segment per collection, each decoded on its own | A second decoder beside that of the earlier formats, which `migrate` needs |
| **One encoding, cut where a range of keys starts or ends** | The decoder reads the concatenation, as before. A new collection needs no segment of its own until it is large |

The first three were rejected on paper. A part has 32,768 keys and not the planned 65,536, so that a segment of added slots fits one catch-up message. `Limits::segment_items` scales every cut down, so that
the simulator's small markets have many segments.

## The risk is a stale cache

A change that does not invalidate its part gives a digest that differs from that of a validator that has just restarted. Builds with debug assertions therefore encode every small cached part again and compare.
That covers each ledger test and simulator run. `answered_opening_keeps_its_cached_segment` is the mutant.

Added slots need no cache: their full parts are kept in their encoding, which the ledger reads and every snapshot shares. So a snapshot does not double their memory.

## Downloads

An abandoned download keeps its segments, and the next one reuses them with those of the validator's own last snapshot. An eviction now wastes only what changes between two snapshots.
`download_that_every_snapshot_restarts_still_ends` replaced the expected failure.

A server can no longer tell when a download ends, because the last segment may come from another peer. So a pin ends only when it expires, or when its peer asks for another snapshot. It costs only the segments that
newer snapshots lack.

## Growing a market in `bench`

`market.added_slot_fraction` adds slots by real offers and acceptances, in periods before the load. The ledger takes about 100 slots per round that way, so 18 million would take five hours, and
`possession-tenfold.toml` does not set it. `measure_execution --added-slots` grows a ledger without a network instead.
