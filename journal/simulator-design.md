# A simulator that can fail

The simulator passed 478 of its first 500 schedules, and 3,996 of 4,000 after one fix. That said
little: a simulator that never reaches the dangerous cases passes too. Planted bugs
(`tools/mutants/validator.toml`) measured what it reaches. `simulator-findings.md` lists the real bugs.

## Choices made before measuring

- **A second instance for twins.** Rewriting outgoing blocks gives twins with the same parents. A
  wrong quorum needs twins with different histories, and somebody to serve their parents. Running a
  second copy of the validator from a copy of its disk, with a filter on who hears which, gives both.
  A fast clock likewise gives the coalition that hurries rounds, with no new protocol code.
- **A reference ledger with two bounds.** It recomputes verdicts from the commits. The product may
  skip a Byzantine author's certificate unverified, which moves an announcement. Copying that rule
  would copy its bugs, so the reference accepts any round between the first valid certificate and the
  first in an honest block.
- **The heap is what dropping a validator frees.** All validators share one thread, so counting
  their allocations would mix them with the network and the disks. The disks hold deep copies, so
  that they keep no validator's block alive.
- **Proofs that are sent once.** A realistic client retries, and a retry repairs a broken receipt before a checker sees it.

## The first 25 mutants: 19 caught

Random schedules completed before the first catch, on up to 8 threads:

| Mutant | Schedules |
| --- | --- |
| Receipt on arrival, or on inclusion in an own block | 1 |
| No recovery at start; no second proposal of a collected block; a slash for every miss | 1 |
| Secured in the deadline round (k <= D) | 2 |
| One proposal ends the round interval | 12 |
| A block sent before its sync | 16 |
| No backfill | 19 |
| Ordered client signatures not verified | 45 |
| Catch-up trusts one peer | 77 |
| Ordered certificate not verified | 110 |
| Secured by 1/3 of stake | 499 |

More than 1/3 of stake intersects every quorum, so the last one is wrong only together with an
equivocator. It now has a named scenario, which catches it with its first seed.

## The six survivors

| Mutant | Why it survived | What catches it |
| --- | --- | --- |
| Secured at k - r = `gc_depth`; 1,000 schedules | First guess: the author proposes the collected block again, which hides the broken receipt. A check that a receipt never depends on a later own block (`c208448`) still caught nothing in 1,000 schedules. Second guess: the tracker forgets a block when its author proposes `gc_depth` rounds later, so the author itself must lag. | A scenario with a disk that takes two to three rounds per sync; its fourth seed. The extra check was removed (`aa4516a`): direct acknowledgements rightly break it. |
| The stale-disk bug of `simulator-findings.md`, put back | Its regression test did not reach it, because a restart now restores 100 rounds. | An absence of 200 rounds. |
| Recovery never times out | Without the disk losers, the others were always a quorum in the end. | A scenario with a second validator dead. |
| Fetched commits not verified | The false peer was rarely the one asked. | Making it the fastest peer. |
| Snapshot certificate not verified | A peer that corrupts every answer fails the next check too. | Corrupting 30% of the answers. |
| Backfilled records not verified | Random bit flips missed the contents in 60 runs. | An answer that omits the slashes. |

## Direct acknowledgements

A witness matters only if the author's block is lost after its fragments arrived, which on ordered
connections is a window of a few milliseconds. The fault `LostBlocks` holds that window open. Even so, only 3,460 of
1,151,301 early receipts in 10,000 schedules were given in it, because witnesses refuse an author
after one forwarding. So seven of the eight mutants of this protocol use named scenarios.

Two survived at first: acknowledgement by 1/3 of stake, and a promise for a round that is already
proposed. Both need fragments that arrive after the promised round but before the block is collected,
and before any timely fragment has suspended the author. With `gc_depth` 3 no run caught them. They took
`gc_depth` 10, delays of 8 to 15 rounds, and a fault that starts before the load.

Witnesses can also repair wrong receipts from the DAG, so most seeds of those scenarios run without them.

A forwarding distance of `gc_depth` was on the list of wrong variants, but is not one. The
forwarding block is itself at round k, above the floor of the commit that first passes k.

Later changes to the generator let the single-peer mutant survive 300 schedules, so it has a named
scenario too. All 34 mutants are caught, and each of the 12 properties reports at least one.

## Cost

The goal was 50 ms of CPU per schedule. The first generator took 56 ms (4,000 schedules of 85 rounds
on average, dev profile, on a loaded 32-core machine). The profile is flat: 19% BLAKE3, about 12%
allocation, and about 8% BLS arithmetic, which derives the keys of each run. Nothing was optimized.
