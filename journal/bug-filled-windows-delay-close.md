# Byzantine authors delay a close with evidence that witnesses must forward

**Found** by calculation in the project's own [work on the receive window](tenfold.md), and in a [review of consensus](review-consensus.md). It is open, and no fix was built.

**How it shows.** Authors have valid evidence promised, never list it, and clear nothing. Each needed witness must then forward it before it clears the deadline. With 33 full windows and
1 Gbit/s links, that takes about 640 rounds. No deadline passes meanwhile, so nobody is slashed.

**Cause.** A promise is what makes a receipt safe, and a witness cannot tell such an author from an honest one that crashes after its receipts. The delay is the promised bytes, times the
peers, divided by the uplink.

| Option | Why not |
| --- | --- |
| Smaller windows | Half the size still gives 320 rounds, and is too small for ten times the peak load |
| Clear the deadline before forwarding | An honest provider with a receipt could be slashed |
| Order a promised fragment without its author's list | It would remove the second copy, but needs a new ordering rule. Not tried |

The ranking is also public, so a coalition can wait for a run of its own first ranks. Drawing it from the seed chain would make consensus wait for evaluation. That was not tried, and has no test.

**Test.** `known_issue_forwarding_of_unlisted_evidence_delays_the_close` has one Byzantine validator of four and links of 35 to 50 KB/s. `closed_round` lags by 35 to 66 rounds.
