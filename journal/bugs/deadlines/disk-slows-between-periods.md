# A disk that slowed between two periods was slashed

**Found by** a model that wrote none of the product. A disk slowed so that 300 proofs needed 39 s of a period of 60 s. The daemon waited for its offset at 43%, and 108 slots were slashed. Release 0.4.0 lost none.

**Cause.** The [wait](../../proof-spreading.md) relied on the previous period's duration alone.

**Fix.** A session proves a sixteenth of its slots at the opening, spread evenly over its list, and ends the wait if their pace is too slow for twice the proofs. With the default period, the trial may take at least 56 s.

**Cost.** A sixteenth of the opening's old burst returns (computed, not measured at scale). Providers with fewer than 16 slots have no trial: one proof from each would bring back a larger part.

**Rejected.** Spreading over a quarter of the period doubles the rate of proofs and only moves the limit.

**Still open.** A disk that slows after the trial has only the reserve, which is at least half a period. Every deferral has that limit, so the guarantees state it as a condition.

**Tests.** `slow_trial_ends_the_wait` and `other_proofs_wait_after_a_quick_trial`.
