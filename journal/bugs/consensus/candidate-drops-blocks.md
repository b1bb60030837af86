# A candidate dropped blocks while it fetched fragments, and was never ready

**Found by** the random committee schedules: 1 of 300 never changed its committee (seed 1000000154, and earlier 1000000101). The candidates alternated between `standby` and `catching_up` about once a second.

**Wrong guess.** We blamed the peer budget, and listed it as a known issue under high load. With the default limits, a simulated candidate joined at the first due boundary at 1 and 2 times the peak load with 10 members, and at 1 and 2.5 times with 4.

**Cause.** A node drops blocks while more than `backlog_bytes` awaits evaluation, and that counted the fragments that it had not received. A member holds them before the commit. A candidate asks only then, so the load of one round trip
always counted. Once that exceeded the limit, it lost blocks, fell behind and caught up, for ever. The default of 192 MiB needs 1.5 s of the highest accepted rate, so only the small limits of tests had shown it.

**Fix.** Outside the committee, commits that wait for fragments count only once 12 of them do. The fetch window bounds the memory of fewer. On one commit, seed 1000000101 went from 155 changes to `catching_up` to 9, and from a handover in round 960 to one in 320. Seed 1000000154 went from 65 to 2, and from round 210 to 90.

**That fix was incomplete.** The commits in the evaluator still counted. Seed 1000001464 has a `backlog_bytes` of 1 and an evaluator that is busy for 40% of the time, in bursts after each fetch. Its three candidates dropped every block that arrived then,
and had only one member to fetch it from. They were never ready together, in 39 of 40 timings. The extents that the schedule has were our first guess, and are not the cause. Now nothing counts outside the committee until 12 commits are unevaluated, and all 40 timings pass.

Pushing fragments to candidates would also end the round trip, but every author would then upload one more copy for each candidate and observer.

**Also found.** Seed 1000000264 failed in the simulator itself. It deferred a disk loss until a validator had fetched its history, although that one had left the committee and had no peers.

**Tests.** The schedule of `candidate_keeps_up_although_its_missing_fragments_exceed_the_backlog` failed first. Only about one timing in 16 violates liveness, so it asserts the period of the handover: 7 of 12 timings were late before the fix, and none after it. A written scenario with one candidate passed without the fix, so we dropped it.
`candidate_joins_at_the_first_due_boundary_under_the_peak_load` keeps the measurement. `candidate_keeps_up_although_each_commit_exceeds_the_backlog` has the second schedule.
