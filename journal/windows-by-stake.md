# Receive windows and stake

**Problem.** Every key had an equal window, so a coalition's share of each validator's link, disk and CPU grew with its number of keys, whatever their stake. But uplinks are equal too, and the SDK
balances bytes equally. At three times the peak, each of 100 authors needs 0.85 MB/s, and as much at ten times the peak with 32% down.

All figures are computed, for 100 validators and 122 MB/s in all. The smallest of the workloads' Zipf stakes is 0.38%, and the 62 smallest hold 32%.

| Option | Smallest Zipf author, MB/s | Those 62, MB/s | One key without stake, MB/s | Result |
| --- | --- | --- | --- | --- |
| Equal | 1.22 | 76 | 1.22 | Before |
| By stake | 0.46 | 39 | 0 | Honest small validators carry barely the peak with 32% down |
| Half equally, half by stake | 0.84 | 57 | 0.61 | The design. It fails three times the peak, and gives large validators more than their uplinks carry |
| Lend unused shares | 1.22 | 76 | 1.22 | Bounds nothing while links have room |
| Equal for bytes that change the ledger, by stake for the others | 1.22 | 39 | 0 | The best bound. Not built: the ledger would have to report each submission's effect, and clients could throttle a small honest validator with copies |
| **Equal, but at most four times the share of stake** | 1.22 | 76 | 0.48 | Chosen |

The floor of 0.48 MB/s is a window of two of the largest fragments, and carries 1.7 times the peak. In a committee of six, a key with 0.025% of stake has 1 MB instead of 45.

**This does nothing against the 62 smallest Zipf validators**, which all have over a quarter of the mean stake. It bounds only what further keys gain. The README still lists the rest.

This rule [slashed an honest provider](bugs/deadlines/small-validator-cannot-carry-a-provider.md), so the window by stake is now only the guaranteed one, and the rest is lent.
