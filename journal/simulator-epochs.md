# Epoch boundaries in the simulator

## Problem

The checkers assumed one DAG. At a boundary the old DAG grows past the close and the new one repeats those round numbers, so an honest
validator signs a round twice and the highest round steps back. The round of the close is not known when a schedule is drawn.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Rounds in two DAGs | Key pacing, equivocation and health by (epoch, round). | Exempting the rounds near a close, where the bugs are. With health keyed by round alone, a fault in the old DAG would excuse late certificates in the new one. |
| Aiming a fault | Anchor it to the close that the reference ledger predicts, or to one of six steps of a validator's handover. | A fixed round: a stall, a cancellation or late support moves the close by whole periods. |
| Byzantine support for a version | The close is required if honest support is a quorum, and allowed if it is one with all Byzantine validators. | An exact count, which needs to know which Byzantine blocks the ledger ignored. |
| The coalition | One set of connections, and one block factory per epoch. | Following the latest epoch only, which leaves lagging validators without an attacker. |

## Findings

| Fault | Frequency | Fix |
| --- | --- | --- |
| A miss of the old epoch was slashed by the new epoch's `slash_amount`. | 11 of the first 85 schedules | The amount is that of the checkpoint that lists the miss. |
| A batch's deadline was lowered to the end of its epoch, so the next epoch dropped it at its first collected block. | 3 of 1,000 | `Batch` keeps the two rounds apart. |
| Proofs always preceded market operations, so a saturated network never ordered the request for an upgrade. | 7 of about 22,000 | Each block has room for one small market batch. |
| Commits stalled while the coalition revealed withheld histories. | 2 of 6,500 | In the one that was diagnosed, the rest of a full fetch response waited for a timeout. |

At 39acb49, seeds 200 to 4,199 made 2,163 handovers, 387 snapshot installs from a later epoch and 226 stops of an outdated
validator. One failed, in the simulator: a payload attack tried to parse a block that the coalition had signed.

## Wrong guesses

Three of twelve planted bugs survived their scenarios at first.

- A `SlowEvaluator` fault releases its delayed job as soon as the fault ends, so a short fault with a long delay did nothing.
- The leader of round 80 is almost always validator 0, whatever the seed. A coalition at validator 3 never led it in 48 seeds.
- A restart of the outdated validator failed at once, which hid whether it would have stopped by itself.

The simple clients retry by round. During a slow handover they used up their attempts in the closed DAG and then missed a deadline,
so their round now stops shortly after the close.
