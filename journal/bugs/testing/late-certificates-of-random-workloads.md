# Late certificates and postponed deadlines in random workloads

**Found in** the project's own records ([workload 381](../../overload-measurements.md), [four postponements](../../random-workloads.md)). Neither had been traced.

## Workload 381

**How it showed.** Certificates came 11 and 23 rounds after their close. It repeats with eight runs at once on three busy cores: 5 of 16 runs, at 11 to 19 rounds, always for a checkpoint of round 240 or 252.

**Cause.** The checker, not the validators. While 30% of stake sends bad votes, the workload kills five validators in round 248, so no correct quorum is left. `bench` kills them one after another and waits for each exit.
In the traced run that took 2.8 s, during which the others reached round 268. The span without a quorum was recorded only afterwards, from round 268, so it excused nothing. The certificate came five rounds after the restart.

**Fix.** The span starts just before the kill that ends the quorum. A first version started it before the first kill, which excused too much.

**Test.** `span_without_a_quorum_starts_at_the_kill_that_ends_the_quorum`. In workload 381 that is the first kill. The same load passed 16 of 16 runs with the first version, seven of them with such a lag. The machine was less busy during those.

The 16 earlier runs also slashed honest providers, whose generator lagged by 2.5 to 12 s at p99, against a response window of 5 s. None of the later ones did, with lags of up to 1.7 s.

## Postponements without a fault

Seeds 20234, 21067 and 21205 send 1,000 `merkle` proofs within 20 rounds to ten validators. That saturates validators that are short of CPU, and a saturated network moves its deadline as specified.

| Runs | Cores per validator | Postponed rounds for 20234, 21067, 21205, 21272 |
| --- | --- | --- |
| Five at once on four cores | 0.07; all 40 logged CPU starvation | 190, 194, 101, 0 |
| One at a time on six shared cores | 0.25 | 91, 0, 0, not run |

Every verdict was exact. Nothing was changed. The postponement of 21272 did not repeat.

## The simulator's first batch

Its seeds give other schedules today, so they were rerun at commit 3974888, where each still fails. One group of limits at a time was then reset, with other timings of the same schedule.

| Seeds | Symptom | Cause | Failures at that commit |
| --- | --- | --- | --- |
| 1074372 | A certificate takes 18 rounds | `uncertified_votes` was 1, so pacing forgot the overdue checkpoint. That limit is deleted | 4 of 60; 0 of 60 with its default |
| 1023846, 1044582, 1051796, 1068616, 1070250 | Slow catch-up, or a pause | Backlog limits of 1 to 1,946 bytes. They now have minimums | 35 of 40; 0 of 40 with their defaults |
| 1080158 | Slow catch-up with default limits | Links of 1 MB/s. Probably the long history responses of the second batch | 7 of 8; 0 of 4 with unlimited links |
| 1072199 | An epoch does not end | The [upgrade guard](../../upgrade-guard.md) of version 1 withheld support, as it logged | 1 of 8 |
| 1087263 | An epoch does not end | A flood of 12 small keys with a `backlog_bytes` of 7,589. With the default, 3 of 16 runs had a late certificate instead, whose cause was not traced | 7 of 16; 0 of 8 with all default limits |

All but 1072199 were then copied into today's simulator, with `backlog_bytes` at its minimum of 32 KiB. Each passed 8 of 8 timings, and 1080158 passed 2 of 2.

In about 7,500 new schedules no certificate was late, and no epoch failed to end. One backfill was too slow, because a silent peer cost 2 s for the customers of each batch.
