# Records for billing and audits

**The problem.** Trying the product as a marketplace showed that nobody could be paid. Only a miss named its provider, a slot had no customer, nothing listed what the market key had done, and evidence did not say which file was
proved. `history` of one slot over two years took 59 s. The targets were a month's statement for 2 million slots in a minute and 512 MiB, that history in 3 s, and under 5% of a validator's CPU time.

## Results

`crates/api/examples/serve_records.rs` generates a history and serves it through the real storage and API, as one validator. The command and the server had one core each of a machine with a load average of 110 to 290, and both were
optimized debug builds. Every chunk of slots changes in every period, which is the worst case for old slot states.

| Command | History | Time | Memory |
| --- | --- | --- | --- |
| `market statement`, 720 periods, by provider; by customer | 2 million slots, 40,000 providers, 4,000 changes and 2,000 slashes a period, in 360 checkpoints | 9.2 s; 8.4 s (one run each) | 109; 78 MiB |
| `history`, 17,520 periods | 65,536 slots | 1.38, 1.46, 1.49 s | 38 MiB |
| `report`, 1,000 slots in 720 periods; `verify` of its 601 MB | the same | 4.8 s; 6.9 s | 38; 36 MiB |
| `market log --csv`, 2.4 million events | the same | 11.9 s | 37 MiB |

The generator has 360 checkpoints a period instead of 3,600, to fit its disk. It has one validator, so the figures lack the round trips of the agreement on "no slash".

A period of the stampede takes the executor 12.7 s of CPU time (`measure_execution --token`). Single BLAKE3 compressions, which include every leaf of a cold cache of states but also each token, are 7% of that.
So the records cost under 1 s of the 260 s that a validator spends on a stampede, and nothing in a period in which no slot changes. Storing one record with 2 million changes took 2.1 s.

## One certificate for many checkpoints

The design certified events "exactly like slashes": a Merkle root in each checkpoint. But a month has 2.6 million checkpoints, and on a live network most list a slash.

| Option | Cost for a month of slashes, or two years of periods | |
| --- | --- | --- |
| One certificate per checkpoint, as `history` did | About 3 ms each, under the SDK's one lock | The 59 s |
| The same, batched and on all cores | Hashing to the curve and the subgroup check remain: about 0.2 ms each by estimate, or 3.5 s of CPU time for two years | Kept, without batching, only for periods before version 5 |
| Download the hash chain, as `slashes` did | 2 GB for a month | Kept for slashes before version 5 |
| An append-only Merkle tree over all entries | Logarithmic proofs against any later checkpoint | It needs inner nodes that a backward backfill does not have yet, and slashes have a released format |
| A hash chain over single entries | No proof for part of a record of 2 million events | Memory would not be constant |
| **A running digest over the non-empty roots** | One certificate per page, and 96 bytes per checkpoint | Chosen, for events, slashes and closed periods |

A checkpoint holds the digests *before* it. So the server needs no neighbor of a record, which matters at the edge of a gap, and the next value follows from the last checkpoint, so snapshots hold nothing.

## Old slot states

The design rebuilt an old chunk forwards, from the registry and all events. That costs most for the newest period, which is asked most, and it fails while a backfill runs and for ever after a lost range.
Instead each `slot_changed` also has the previous values, and a query goes backwards from the ledger. The last closed period needs no event at all. The certified root tells whether the result is right, so the code has no rule about gaps.

The cache of roots is not in snapshots. A cold cache of 20 million slots would take about 2 s at the close, where the vote is due within a second, so each checkpoint hashes 64 chunks ahead.
My first test of the close never reached the code that hashes the *previous* owners, because that cache was always full. It needed 140,000 slots and only two checkpoints.

## No limit on the events of a checkpoint

Slashes have one, and the rest waits in the state. For events that queue would be in every snapshot, at up to 4 million changes, and a period's changes could trail its own verdicts. An opening's changes are bounded by the slots, like its missing set,
and operations by the payload. So a record has them all, and the checkpoint states their size for a backfill. The price is memory until the record is stored: 64 bytes an event by the type's size, or 270 MB for the most offers that can be accepted at once.
One event per chunk would take a third of that, but `market log --slot` could not show or prove one change.

## Statements

Downloading each changed chunk of states would be 72 GB a month if 0.1% of slots move per period, since every chunk then changes. Replaying events from genesis grows with the chain's age.
So a statement reads the first period's states once, and then only events and verdict chunks. It adds each account's running slot count per period, and subtracts the unproved slots.

That the last slashes have been executed was known only from 1/3 of stake. The generated history has no ledger that could say so, and `history` waited 50 s for it. That showed a better rule: slashes follow the order of their misses,
so one certified slash for a later miss proves it.

## `assign`

Four validators and the command shared two cores. There were 40,000 providers with 2 million slots, and each file had 40,000 rows without identifiers.

| | New rows | The same file again | CPU time of the command |
| --- | --- | --- | --- |
| Listing every slot of each provider | 20.8, 20.1, 21.1 s | 6.3 s | 4.1 s |
| Asking for the slots that match 384 (provider, commitment prefix) pairs at a time | 16.7, 14.4, 15.8 s | 1.0 s | 0.8 s |
| And batches of 4,096 instead of 2,048 | 10.5, 10.3, 10.3 s | 1.0 s | 1.0 s |

I expected the lists to be most of the time. They were a quarter: the rest is one commit per batch. Batches are still not pipelined, for [the reason given before](commands-at-scale.md#bulk-market-operations).

`assign` signs `set_slot_customer` only in the batch after the slot's creation. In the same batch it would be faster, but a command on another machine could take the slot's identifier first, and its slot would get this customer.
A separate phase at the end would leave a large file's slots without a customer for minutes, and so sometimes for a billed period.

A row with a customer takes an existing slot that has none. Comparing customers strictly would give every row of an old file a second slot as soon as the column is added, and likewise after an interruption with a lost journal.

## What the design rejected

- **Keeping slashes in the ledger**, so that it could check a refund's provider and amount: they are unbounded. The command takes both from a certificate, and lists show only a refund that matches.
- **Changing a quota at once:** `quota_exceeded` is final for its period.
- **Reading a column named `customer` in `assign`:** existing files may have an unrelated one.
- **Prices and rewards:** the ledger certifies amounts, and the market pays them.
