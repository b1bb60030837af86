# Postponed deadlines instead of void periods

With two of seven validators sending bad votes and one down for 9 s, commits continued without certificates. The next period was announced
with less than a quarter of its rounds left, so it was void and its cheaters escaped. [docs/reference/protocol.md](../docs/reference/protocol.md#announcement-and-postponement) has the new rule.

## Representation

| Option | Result |
| --- | --- |
| No deadline until the announcement | Receipts, the mempool and the end of an epoch need a lower bound at every moment. |
| Round a postponed deadline up to a regular checkpoint round | If `period_rounds` is no multiple of the interval, every later deadline is rounded again, so a healthy network keeps postponing. |
| Move the checkpoint rounds with the deadline | A challenge whose deadline was rounded to a period's deadline would lose its checkpoint. |
| **One growing counter, and an additional checkpoint at a postponed deadline** | A healthy run has the checkpoint rounds of version 1. Any other cause of postponement adds to the counter. |

## The window

Keeping version 1's quarter would let a coalition cut an hour to 15 minutes, and slash every provider whose disks need 20. The window is now all but 32 rounds,
which is three times the promised certificate lag. Periods below 43 rounds keep the quarter, so that a healthy run with the minimum of 8 rounds postpones nothing.

## What else had assumed a fixed deadline

- A validator kept provider statuses for only its 8 newest uncertified checkpoints, and only for the last checkpoint of a commit. Validators whose votes are
  needed could certify the opening checkpoint alone, late. That started the window while no session could get a status. The opening's statuses are now kept until it is certified.
- The mempool dropped the batches of a garbage-collected block at the deadline known at their admission, although the period could still be open.
- A session that ignores the postponement treats every proof as urgent, and sends each to more than 1/3 of stake.
- The sequencer's wait for its own vote knew only the regular checkpoint rounds.

The simulator's reference failed once on the new rule: it expected challenges to close at a postponed deadline, but theirs are rounded to regular checkpoint rounds.

`workloads/postponement.toml` withholds certificates from real processes for 18 s. In one run, period 1 moved by 32 rounds, and exactly the 99 expected slashes happened.
