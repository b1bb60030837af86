# A validator with little stake could not carry a provider, on idle links

**Found by** a model that wrote none of the product, for the second time. The rule had been [reverted for this](../consensus/small-keys-multiply-equivocation-budget.md#receive-windows), and [came back](../../windows-by-stake.md) with computed figures only.

**How it showed.** A daemon reached only an honest validator with 0.03% of stake, and each of its 6,000 `merkle` slots was challenged once. About 37 responses a second counted, and 3,678 slots were slashed.

**Cause.** That author's receive window had the least size, and so reopened at 0.48 MB/s, however idle the network was.

**Fix.** The window by stake is now only the *guaranteed* one. A witness lends the rest of an equal share while fragments arrive at less than half of the total rate, its evaluator keeps up, and the author has had a fragment ordered in the last 22 rounds.

The earlier entry rejected loans because they bound "nothing while links have room". But only two bounds matter while links have room, and both hold:

| Bound | Why it holds |
| --- | --- |
| 256 MiB of fragments | No window exceeds an equal share |
| A close is at most 640 rounds late | Lent bytes get no promise, so an author has no more promised than its guaranteed window |

| Rejected | Why |
| --- | --- |
| Equal windows | Further keys would get more under contention, and more promises |
| Contention by the held bytes | Authors that list nothing could deny every loan for free. A rate costs real traffic, and a third of the keys cannot reach half of it |
| One pool of a single window for all borrowers | One Byzantine key could empty it |

**The growth in slow rounds is removed.** [It](../../tenfold-tail.md#receive-windows) had doubled both bounds, to 512 MiB and about 1,300 rounds. `experiments/windows-that-grow-in-slow-rounds.patch` restores it in place of the loans.
Its simulator test keeps its limits, and is now the expected failure of `slow-rounds-fill-windows`: receipts take 1,244 ms at p50 and 6,845 at p99, instead of at most 580 and 2,000.

**Tests.** `small_key_whose_fragments_are_ordered_is_lent_a_window_without_promises`, and those of `receive_window.rs`. In the finder's script all 6,000 challenges are answered.

**Cost.** Evidence in lent bytes has only a plain receipt, after its commit. While the network has room, a key without stake can have 1.2 MB/s of duplicates stored instead of 0.5. Above half of the total rate, a small validator still carries only its guaranteed share.
