# Random workloads on real processes

The simulator runs neither the SDK nor `bench`, and the repository's workloads are the ones that the code
was written against. A throwaway script therefore drew 225 workloads, with the basic keys only: 4 to 25
validators; equal, Zipf and listed stakes; rounds of 20 to 100 ms; periods from 60 rounds; response windows
from 40; margins down to -20; batches, duplicates and invalid submissions; up to five regions; and overlapping
faults of every kind, most within 45 rounds of a deadline. Byzantine validators and lost disks stayed under
1/3 of stake. Eighteen more were written for extremes: rounds of 5 ms, a period of 24 rounds, one validator,
stalls of 40 s, and 17,000 submissions a second with three quarters of them aimed at the faulty validators.

The machine was shared, at load averages of 25 to 216 on 32 cores. That confounds the results: a generator
that gets no CPU for seconds is a provider that is offline.

## Failures

222 of the 225 passed at the first attempt. No run broke a receipt, disagreed on a verdict, let a cheater
escape or certified late. Three had certificate lags of 18 to 21 rounds; in each, crashes or a partition on
top of `bad_votes` had left no correct quorum.

| Workload | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| Three random ones; rounds of 5 and 10 ms; censors at 17,000/s | Honest providers slashed | Generator lag p99 of 0.3 to 8.8 s | No fix. Each passed when repeated with a lag of 4 to 200 ms. |
| 17,000/s; the busiest 30% cut off, paused or 600 ms slow before the deadline | 73 to 6,559 honest misses | The hedge budget, made worse by generator lag | Fixed |
| A restart behind a permanent delay of 12 s | `never_caught_up` | It followed the certificates but never became ready, probably because each request takes longer than the 128 waiting blocks cover | [Fixed](bugs/consensus/few-fragment-requests-in-flight.md), with another cause |

**The hedge budget.** The first guess was CPU starvation again. But run side by side with 3 ms of generator
lag, the partition still cost 62 honest misses before the change and none after it, at 1.17 sends per
submission in both. Resending receipted proofs near the deadline uses up the 4,000 speculative sends, and
proofs with no receipt at all then wait. Three changes were made, and measured on processes only together:

1. An urgent obligation with no receipt needs no budget, unless the client is congested. Alone, in the
   session model with an empty budget, this took the misses from 4,404 of 19,100 to none.
2. A validator whose mean latency exceeds the hedge delay is avoided. It keeps answering, so it never looked silent.
3. A late timer suspends failover for one tick instead of 2 s.

The paused and slow variants have 20 ms rounds. They pass with a generator lag of up to 21 ms and can still
fail with 1.4 s, which is longer than their whole response window.

## Outliers in runs that passed

| Symptom | Cause | Fix |
| --- | --- | --- |
| Idle validators refused 224 challenges as `overloaded` in one partition, and 121 behind slow links | Challenges were shed when the own block was 600 ms late, which any slow quorum causes | Only the queue and the evaluation delay count. Both runs now refuse none, and `overload.toml` still sheds 75,000 and passes. |
| A receipted response was never confirmed | When rounds jumped from 20 ms to 1 s, the session took a streamed challenge for invented and forgot it | The entry is suspended, and expires by rounds instead of time. The regression test then found the reverse: a forgotten, finished challenge was confirmed twice. |
| Two submissions were confirmed with no receipt | Not determined. Two paths lead there: a verdict ended the retries after a lost answer, and the recorder ignored a receipt for a copy. | Both were fixed. |
| Challenge p99 of 12.6 s with 5 of 16 validators equivocating | An excluded validator accepts challenges that it cannot order, and only receipts counted toward its health | See [challenge-failover.md](challenge-failover.md). |
| Unanswered challenges in stalls of 35 and 40 s | `retry_timeout` is 30 s | By design |

## An exclusion that only some validators share

Six of the simulator's 100,000 schedules certified late after an equivocation had ended. A workload can cause
the same: `equivocate`, then a restart of half of the validators, which forget the twins. In that scenario, with
reputation off, certificates took up to 9 rounds long after both faults. Citing an excluded author whenever it leads
was rejected without a trial, because an active equivocator would then split each of its rounds. Instead a
validator ends an exclusion when the blocks of a later round show that no quorum shares it. The scenario now takes
at most 4 rounds, and five of the six seeds pass. The sixth is in [simulator-findings.md](simulator-findings.md).

## Workload tests on a starved machine

At a load average of 190, the `agreement`, `crashes` and `upgrade` tests once slashed honest providers. Busy loops reproduce that, with two causes.

**The generator had one thread.** It needs 0.10 to 0.15 cores for these workloads. A busy machine shares its cores among threads, so the generator got less than that, while each
validator's many threads kept the rounds going. Its 60 providers then stalled together, with proofs that no validator had seen, and nothing can postpone a deadline for those.

| Busy loops per core | Generator threads | Lag p99 | Runs in version 3 that slashed an honest provider |
| --- | --- | --- | --- |
| 20, and the whole run on one core | 1 | 1.5 to 1.7 s | 2 of 2 |
| The same | 4 | 0.25 to 0.8 s | 0 of 3 |
| 12 | 1 | 250 to 470 ms | 0 of 2 |
| 12 | 4 | 81 ms | 0 of 2 |

**Versions 1 and 2 do not postpone under overload.** `upgrade.toml` failed in 4 of 5 runs with 6 to 12 busy loops per core, once with four threads. In the two runs that were traced, the missing proofs
had started 20 to 26 rounds before a deadline of those versions, while a commit took over 20 rounds. That is their documented limit.
A first guess, that the generator classified late proofs as punctual by an outdated round, could explain only the proofs that started exactly at the margin.

**A refused challenge could count as lost.** The tests require that every unanswered challenge was refused, which failed in 5 of 20 starved runs and 6 of 62 random workloads. The SDK had begun
to report an [unknown result](unknown-results.md) when validators refuse a challenge after an earlier send got no answer, and the generator took that for a timeout. It again counts those as refused.

**Postponement can rescue every late proof.** The `receipts` test required a slash for a late proof, to show that the load crossed a deadline. In 2 of 8 starved runs, delayed proofs postponed both
deadlines, as they should. The test now also accepts that outcome. `bench` checks that each postponement has a cause.

The tests now give the generator four threads, and run one workload per four cores. Before, all ran at once from eight cores on. No workload changed.

## Random workloads in version 3

`tools/random-workloads.py` draws 4 to 10 validators, all three proof schemes, client regions, margins down to -10, and up to four faults of any kind near a deadline.
Seeds 0 to 209 all passed at the first attempt, on three successive builds. Five or six ran at once on five cores, one of which had no validator, and three had a generator lag above 100 ms.

Each of the 13 kinds of fault fired in at least 12 runs. 63 runs postponed a deadline and 22 closed one late, and the [check of their causes](deadline-check.md) raised no alarm.
The longest `recovery_seconds_max` was 9.3 s. These are small markets, of at most 1,000 slots, so they say nothing about overload.

Two later batches used release builds on eight cores, two of which had no validator. Builds and other tests ran beside them.

| Code | Seeds | Runs at once | Passed at the first attempt | Generator lag above 100 ms | Most sends per submission |
| --- | --- | --- | --- | --- | --- |
| 542dae3 | 20000 to 20299 | 10 | 300 | 18 | 22.5, without a quorum |
| c09577f with 2beb436, 9a09fc6 and 67240b2 | 21000 to 21299 | 13 | 300 | 15 | 5.3 |

Of the 119 runs without a fault, 31 postponed a deadline. In 27 of those, proofs started in the last 20 rounds. The other four (20234, 21067, 21205, 21272)
had receipts of up to 1.8 to 6.2 s, probably for lack of CPU. We did not trace them.

## Review of the checker

These were more lenient than the definitions of the report, and were changed:

- A fault that began after a certificate was already late exempted it. The same held for a void period.
- A censor, whose blocks and votes are correct, did not count toward the connected quorum.
- An honest receipt for an invalid submission failed no check.
- Refused challenges, and confirmations with no receipt from anyone, were not `unanswered`.
- A commit sample that was refused until its timeout was dropped instead of infinite, and the receipts of
  commit samples were not compared with the verdicts.

These were left. A submission with only a Byzantine validator's receipt takes the latency of its certified
confirmation. Certificate timings are those that honest validators report. A validator that is still
catching up does not count as connected.

The browser test had come to accept any proof count and any slot state on the provider page. It again
asserts `0 of 1,000` and `due`, for a provider that it finds to be offline.
