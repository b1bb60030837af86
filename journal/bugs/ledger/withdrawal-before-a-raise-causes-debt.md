# A withdrawal before a raise of `slash_amount` caused debt

**Found by** a model that wrote none of the product, by reading, and then on real processes. A proposal raised `slash_amount` from 100 to 200. A provider with 10 slots withdrew all that it could one period earlier, and missed 10 challenges of that period.
The ledger had kept back 1,000, but slashed 2,000.

**Cause.** The amount followed the checkpoint that listed the miss. A proof is missed at the close of its own period, so for proofs that is the same. A challenge outlasts its period. After a lowering, the same rule let a cheater pay the lower amount.

**Fix**, in protocol version 6. When an epoch starts with another amount, the ledger records the replaced one with its last period, and prunes it together with that period's slashed slots. Slashes and reserves look up the period.
The entry is made when the next epoch starts, and not at the close, so it also exists if the close is still under version 5.

| Option | Why not |
| --- | --- |
| Reserve by the pending proposal's amount | A proposal can follow the withdrawal while a paused challenge is still open |
| Store the amount in each challenge | 8 bytes for each of up to 8 million, for a value that changes a few times a year |

**Tests.** `crates/ledger/tests/ledger/parameter_changes.rs` runs each case in both versions. The stored network of version 5 has two such slashes, which must replay unchanged.

**Cost.** 12 bytes of state for each recent change.
