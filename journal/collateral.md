# Collateral behind each slot

**Problem.** In version 1 a provider at zero collateral keeps its slots and is slashed 0 in every period.

The figures below are computed, for 1,000 slots that are never proved, `slash_amount` 100 and collateral 150,000.

| Rule | Missing proofs | Slashed 0 |
| --- | --- | --- |
| Version 1 | 1,000 per period, for ever | All after the first 1,500 |
| Release everything at a close with zero collateral | 3,000 | 1,500 |
| Keep `collateral / slash_amount` slots at each close | 2,500 | 1,000 |
| **The same, minus the misses that await their slash** | 1,500 | 0 |

The first two fixes fail because a slash follows its certificate, a few rounds after the next period has frozen its owners. The closed misses are known at the close, so
the ledger counts them there. Releasing at the slash instead would change owners within a period, and receipts rest on frozen owners.

**Open challenges claim nothing.** Counting them would make every slash whole. But a customer could then challenge each slot just before the close, and release the slots of a
provider that answers them all. Requiring two slashes per slot would prevent that, but doubles every deposit, and still fails if the response window exceeds a period.

**A short slash leaves a debt.** A provider that misses such a challenge can reach zero within the next period. That was first thought to cost it its slots. But a friendly customer's
challenges then use up the period's slashes at 0, and a deposit before the close keeps every slot, so every second period was free.

| Option | Result |
| --- | --- |
| Slash pending deposits too | The provider deposits after the slashes |
| Burn the rest when a deposit arrives | Collateral changes without a slash record, which billing cannot reconcile |
| **Subtract the rest from the cover for ever** | Collateral cannot be withdrawn, so this costs as much as burning. No signed format changes |

The certified status does not show the debt. A session learns of it from an `insufficient_collateral` rejection.

**A released slot becomes an offer.** A plain release would tell nobody, and the market would have to find and move each slot after a deposit. As an offer it is in the certified status, also
for a daemon that was down, and in `market offers`. It returns only with a new acceptance, so a slot whose file is lost stays released.

**Unproved slots go first.** Otherwise a provider with the minimum deposit and one lost file would lose one intact slot in every period.

**Genesis warns and does not refuse.** Existing inputs keep founding a chain, and the ledger needs the rule for registries from other tools anyway.
