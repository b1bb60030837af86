# Exits, withdrawals and maintenance

## The problem

A provider that left never got its collateral back, and could leave only by being slashed until its slots were released. Any stop of more than a minute risked a slash for a challenge.

## Withdrawals

| Option | Result |
| --- | --- |
| Move the requested amount to a separate unbonding balance | Slashes must then reach two balances. Cosmos did that, and first [let stake evade slashes](https://github.com/Finschia/finschia-sdk/pull/1306), then [slashed it twice](https://github.com/cosmos/cosmos-sdk/pull/20688) |
| Rely on the delay alone | Certificates and deadlines can wait without bound, so some miss always outlasts the delay |
| Block a withdrawal while anything is open | A customer could block it for ever with one challenge a minute |
| **Leave the amount in the collateral, and reserve at maturity** | Chosen. One balance, and the argument needs no timing |

The reserve counts distinct (slot, period) pairs, because each is slashed once. It scans all unclosed challenges rather than the provider's index of open ones: that index drops an opening when its *first* challenge closes, and a later one can still be missed.
The scan runs only in an opening in which a request matures.

The ledger certifies a total and not single payments. The market pays the excess over what it has paid, so a crash between paying and recording cannot pay twice, and `recover` is repaired by setting the total again.
`set_withdrawn_total` cancels a request only if it raises the total. In the design it always did, so repeating it would have cancelled a later, honest request. It takes a list, because each operation needs a signing ceremony.

## Operations

A provider's operation has an `expiry_period`, which the design lacked. Without it, a Byzantine validator could hold a `schedule_release` whose command had timed out, and order it weeks later.

The event of a release lists only the slots that it changed. With the signed list, a provider with one slot could have added 16 times 4,096 foreign slots to the permanent log and its index in every period: 256 KB an hour each, or 10 GB an hour for 40,000 providers (computed).

`provider exit` requests the collateral before it gives notice. In the other order, an offer that was accepted earlier could become a slot without a notice if a period opened between the two.
A slot with a notice that is released for lack of collateral is not offered again, or the daemon would accept it after the next deposit, without the notice.

## Maintenance

Excusing obligations was rejected: a provider that has lost a file would announce maintenance until it is evicted, and every excuse needs a rule for what was already owed. An interval only prevents new challenges. It starts after the longest lifetime of a challenge,
so a provider that sees one in a colluding validator's mempool cannot evade it.

The command waits for a proved period *before* it announces. The daemon spreads its proofs over half a period, so in the other order the wait could have used 30 minutes of a 45-minute interval.
