# Attackers that see the state

**Problem.** The simulator passed 100,000 schedules on code that one validator could halt. Its attackers
only rewrote a correct validator's messages, its load reached no limit, and its providers were not the SDK.

**Decision.** A coalition replaces the Byzantine processes and composes nine general moves from its
victim's rounds. It leaves positions unsigned and signs them later, which is how it withholds a vote.
Its members run no validator code, so 14 small ones beside 3 honest validators are cheap.

| Planted fault | Property | Schedules from seed 0 to the first failure, at 0725d13 |
| --- | --- | --- |
| `floor_deadlock` | `liveness` | 120 |
| `witness_restart` | `validity` | 587 |
| `slow_censor` | `punctuality` | 6,794 |
| `unneeded_equivocations_are_accepted` | `memory` | 814 |

A schedule costs 0.13 core-seconds in the dev profile; it was 0.06 in the release profile before.
The probabilities were tuned with these faults in view, so the rates say little about unknown faults.
The findings below are the better evidence.

## What did not work

- *Independent random choices* found the floor deadlock at once, but not the witness's restart in 2,500
  schedules. That needs many members, limits of one magnitude and a large `gc_depth` together, so 5% of
  schedules correlate them.
- *Committing the fragments in every block* also released the promises that a restart had revived, and so
  hid the fault. A member now stops once its fragment is acknowledged.
- *A censor that redraws its whole behavior* gave up the latency that it had built up. It now changes one
  aspect at a time. This fault remains the rarest: one honest receipt ends the false congestion.
- *Catch-up limits at their minimum* download more slowly than the chain grows. The generator raises them.

## Faults found

| Fault | Effect |
| --- | --- |
| Silent sources each cost one fetch timeout | A stall of one second per Byzantine validator |
| Eviction forgot the digests that blocks above the floor cite | A halt, also without any fault, in 1% of schedules |
| A block stayed over the equivocation budget after the exclusion had ended | A halt |
| An honest source whose response hit the size limit was not asked again | A halt |
| Each fetched ancestor reset the fetch fanout | A stall of 2 s per round of a withheld chain |
| A full window of attested commits stopped all inventory requests | Catch-up never learned of a newer snapshot |
| A commit range that began before an installed snapshot stayed whole | A halt, if the quorum needed that validator |
| Successive wipes, each before the previous backfill had ended | Verdict history lost; now outside the fault model |

## Expectations that were wrong

- With `block_votes` at 1, validators drop different votes and no checkpoint gets a quorum. The minimum is now 8.
- A `backlog_bytes` of a few bytes drops blocks under any load. For certificate lag, a validator that dropped one in the last 1.5 s counts as under `LostBlocks`.
- The new 10 s limit on a stall cannot hold while a leader timeout of 1/8 of the block delay doubles. There the earlier 60 s apply.
- The 60 s for catching up now exclude the rounds that a recovery must wait and the requests that a lowered backfill limit adds.
- The heap limit did not allow for the coalition's payload. Heaps of 77 MB had another cause: the simulator
  kept reading from throttled peers, which a node does not.
