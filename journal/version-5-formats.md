# The formats of protocol version 5

## Problem

Before version 5, nothing that a validator signed told two histories of one chain apart. After `recover`, a checkpoint, a receipt and a block of the abandoned history were as authentic as those of the new one.
Version 4 added cutoffs by time and recovery points, and ten known issues were their forks and halts. A verifier also tried "the latest committee that it knows" for any unknown epoch, which is wrong as soon as committees can change.

Reveals, version support and recovery notices travelled as votes for checkpoint 0, so that release 0.1.0 could ignore them. They competed with real votes for the 16 entries of a block.

Every released encoding must keep its bytes, because old evidence has to verify for good.

## Decisions

### One identity in every signature that an abandoned history could replay

`EpochIdentity` is the epoch, the generation, a random incarnation id and the committee's digest: 72 bytes.

| Option | Result |
| --- | --- |
| A new chain id per restart | Rejected. Submissions, credentials and market journals would become invalid, and old evidence would need a second genesis |
| A generation alone | Rejected. Two operators can prepare the same generation from different bases |
| Times, as in version 4 | Rejected. They depend on clocks, and a checkpoint within 4 rounds of the base stayed ambiguous |
| Only a digest of the identity in each format | Rejected. It saves 40 bytes, but a verifier with genesis alone could neither order two generations nor see that the committee is unchanged |

It adds 68 bytes to a fragment and to a certified receipt, 74 to a plain receipt and 74 to a checkpoint. Blocks and reveals only sign it.

### The descriptor stores the incarnation, and derives the rest

The plan had the whole identity in the descriptor. That would store the index and the committee twice, and each `..descriptor.clone()` would leave a stale copy.
It would also have changed the digest of a scheduled handover from version 4 to 5, which release 0.4.0 computes without knowing version 5. So the descriptor has an optional `incarnation`, which is absent until the first restart.

### The closing checkpoint states the restart

The first draft put the kind into the descriptor alone. But the closing checkpoint has the old epoch's identity, and the abandoned history usually has another checkpoint with the same index.
The two would be a fork *within one incarnation*, which is exactly what the identity should rule out. With `restart` in the checkpoint, that checkpoint is the first of the new incarnation. It is also a complete
proof of the restart by itself, so `verify` needs no descriptor, and `Handover` kept its encoding.

### `Chain` takes handovers in batches

One handover at a time is not enough. A client knows generation 1, which abandoned epoch 1 of generation 0. Generation 2 then restarts from a backup of that abandoned epoch. The client must accept the handover to
epoch 1, which it has refused until now, but only together with the manifest behind it. `add_handovers` verifies the whole branch and then decides by its first generation above the known one.
The committee is compared at that restart, not at the end of the branch: a retired committee could otherwise restart, and hand over to the current one.

### Encodings

| Format | Choice | Why |
| --- | --- | --- |
| Block header | A plain struct with a derived encoding; old versions write its first two fields | The epoch tells the version, so no tag is needed |
| Fragment | A derived enum that replaces `version` and `epoch` | It had a version byte. An `Option` beside `epoch` could have contradicted it |
| Checkpoint | A further variant of its tail, holding one derived struct | Later fields go into that struct |
| Receipt, descriptor, status, parameters | A reserved value of the first field announces the new part | They are decoded without an epoch, inside old files and pages. A status without a heartbeat flag keeps its bytes and its hash |

We considered keeping the block header, and appending the new fields to the stream header. That needed no change in 35 tests, but left two places for what a validator says on its own behalf.

The two new genesis parameters are optional, and a genesis before version 5 that sets one is refused. Ignoring it there, as planned, would have let a value outside the chain id take effect after a migration.

## What failed

- JSON can hold combinations that the binary encoding cannot, such as `restart` without `identity`. The digest then ignores the field. `Checkpoint::is_well_formed` refuses those, and `verify` compares every document with its binary round trip.
- Subtracting the longest empty fragment from the sender's window broke a test of version 3 by 68 bytes. The sender now uses the exact length.
- Several tests built fragments with the default epoch. A witness of version 5 drops those, so their negative assertions would have passed without testing anything. They now name the epoch.
