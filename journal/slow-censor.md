# A censor that passes for congestion

## Problem

One censor of four made a provider miss 15,010 of 20,000 proofs. The latency median covered only measured validators, and a provider
usually measures one. The censor answered ever more slowly, always within the hedge delay, until the client declared congestion. The client
then deferred confirmation and put its resends under the hedge budget of 4,000. Reading the policy for other inputs that a minority controls
found four more:

- A receipt kept an urgent resend under the budget, even without congestion.
- A third of stake that stayed silent, plus one honest validator that paused for 250 ms, counted as congestion.
- Any answer reset a validator's silence, so it could leave most requests unanswered and never be avoided.
- One validator could raise the hedge delay to the poll interval, and the fetch of the owed slots multiplied that by the page count.

## Decision

The argument for promise 5 is one rule: **near the deadline, every unconfirmed obligation goes to more than 1/3 of stake, whatever was
answered so far and whatever is left of the budget.** Only congestion suspends it. Each validator now has one delay, the higher of its recent
latency and the age of its oldest request. Congestion needs more than 1/3 of the total stake and a majority of the working stake to be slow.

| Option | Why not |
| --- | --- |
| No exception for congestion | A stall makes every obligation urgent, and each would go to every validator. Not measured. |
| The hedge delay from the slowest third of the total stake alone | A provider with one measured validator would hedge every submission once receipts take 750 ms. So the measured median still sets it, but up to 3 s only. |
| Congestion at more than 1/3 of stake | With 4 validators, that is the censor and the one honest validator that receives the resent batch. |

## Evidence

The adaptive adversary of `policy/tests/adversary.rs` reads the client's hedge delay. Each row reverts one change, for 400 seeds:

| Reverted | Result |
| --- | --- |
| Congestion by total stake | 9 of 19,800 obligations missed, first at seed 20 (with a tie counted as no congestion) |
| The exemption of receipted obligations | 3 of 19,800 missed, first at seed 33 |
| Confirmation near a deadline under congestion | No miss, but 2.12 sends per obligation instead of 1.03, with honest validators |
| All three, against mock validators | The original 15,010 misses |

With all changes and an empty budget, 3 scenarios of 6,000 seeds missed none of 862,775 obligations and never declared congestion.

Sends per submission, in the dev profile on 3 cores of a machine with a load average of 30:

| Workload | Runs each | Before | After |
| --- | --- | --- | --- |
| `censorship.toml` | 3 | 1.05 to 1.24 | 1.03 to 1.04 |
| `overload.toml` | 6 | 1.02 to 1.06 | 1.03 to 1.04 |
| 10 validators on one core, at five times their capacity | 1 | 11.5 | 8.9 |
| 76 MB of `merkle` proofs through a 20 Mbit/s uplink | 1 | 341 MB | 308 MB |

`overload.toml` gave 23,600 to 39,800 receipts a second before and 21,400 to 36,300 after. The third row gave 12,100 and 8,800, at the same
receipt latency. These runs are too noisy to show or rule out a difference of 10%.

## Rejections

The suspicion about `unknown_signer` was right: a liar and one lagging validator made it final. A session holds a certificate of its
registration, so it now retries. Plain `submit` believed any single rejection. It now settles each item separately, because a liar can
reject one item of a group truthfully and another falsely.

## Not solved

- With real congestion (honest receipts 1.2 s late) and a budget that is always empty, adaptive censors caused 95 misses in 288,549
  obligations. With either condition alone they caused none. A client cannot both shed load and send everything wide; deadlines that
  move under overload would close this.
- The last two workloads still amplify load. They need a congestion window.
