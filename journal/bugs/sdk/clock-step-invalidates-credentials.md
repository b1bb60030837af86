# A short step of the validators' clocks invalidated every daemon's credentials

**Found by** a model that wrote none of the product. Two of four validators were a day ahead for 2 s. No heartbeat counted after the daemons' next reconnection, so the healthy network paused, and a later outage slashed 31 slots.

**Cause.** The commit time never decreases, so it stood still a day ahead. The client had recorded the jump, took no later sample, and [preferred that time](wrong-clock-under-tls.md) to its own right clock.

**Fix.** A head that advances while the commit time stands still removes the sample. The same step could lock an account out at a validator that had accepted a credential meanwhile, because only later ones count.
A recorded time that no clock could accept together with the new credential no longer outdates it.

**Tests.** `credentials_return_to_the_local_clock_while_the_commit_time_stands_still` and `credential_from_a_clock_step_outdates_no_later_one`.

**Cost.** A daemon whose own clock is wrong has no usable time while the commit time stands still.
