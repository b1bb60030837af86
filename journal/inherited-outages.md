# Outages at validators that have heard nobody

**Problem.** An outage that spares the probes is detected by [missing the providers that were running](outage-evidence.md). A joiner, a validator with a new disk, or one that has been absent for two samples knows none, so it misses none.
Once such validators had 2/3 of stake, the pause ended and [every provider was slashed](bugs/deadlines/new-validators-end-a-pause.md).

**Decision.** A validator knows whether its history is *complete*. It is not in the 600 rounds after a start without one, or after an absence of half a period. If the committed blocks report an outage in that time, the validator *inherits* it:
it counts every sampled provider that it has not heard as cut off, and otherwise applies the usual rule. That ends with the ledger's pause, and the `outage-history` file keeps it across a restart.

- **It requests whenever an informed validator would, for the current sample.** It counts the same served providers, and at least as many lost ones.
- **Byzantine validators cannot start it.** A report needs more than 1/3 of the committee's stake. In an epoch's first 600 rounds, the previous committee's stakes count too, and in its first 40 the report in the closing commit does.
  Less than 1/3 of stake leaves in one change, so the honest founders that stay have more than 1/3 of the old stake, however little of the new.
- **Nor can they use it later,** because the request does not outlast the pause.
- **It needs no new message or rule.** The reports are the `pause_request` that release 0.5.0 already writes. A validator of that release with a new disk inherits nothing itself.

## Options

| Option | Result |
| --- | --- |
| Let a committee change wait for the end of a pause | Not built. It does nothing for disks, nor for an outage in the last 50 rounds, and silent providers could block a change |
| Ask the peers for their running providers | Not built. It is exact, but release 0.5.0 cannot answer, so the reports would still be needed |
| Take providers with recent proofs for running | Not built. A provider that proves without heartbeats would make every joiner request a pause in a healthy network |
| Inherit after every start | Rejected by reading. A restart of all validators reports an outage by itself, so all would then wait for providers that have never run |
| Add the unheard providers to the history, if reporters have 1/3 of the continuing members' new stake | Built first, and replaced. In the simulator, one Byzantine founder with 1/4 of the old stake and 1/6 of the new paused 2,866 commits of a healthy network. The pause also ended if the founders stopped at the handover. By reading, so it did after a long absence, or a restart before the report |
| End it at the first returning heartbeat | Not built. One spared provider could end the pause by being late |

**A wrong guess.** The first tests replaced the whole committee, which the ledger refuses.

## What remains

- **Nobody reports an outage that begins in the last 40 rounds before all informed validators stop.** The others have heard nothing, which equals a market whose providers never ran.
- **An inheritor cannot tell a provider that never ran from one that is cut off.** If those have over half of the weight, it requests after the outage too, for up to `2 * period_rounds + max_pause_rounds`. With more than 1/3 of stake, or beside Byzantine validators, that prolongs the pause.

Both have expected failures. The cost is one pass over the committee per own block, up to two early in an epoch, and one write of the history per quarter period.
