# Commits that pause under conflicting histories

**Problem.** With other timings, schedule 7254 paused commits past the limit in about 1 run of 40, and 44894 in 1 of 400. Both have a `fetch_queries` of 4 and
a coalition that equivocates. Earlier patches had reordered the queries, and each had moved the failure to another seed.

## Measuring the distance to a failure

A rate of 1 in 400 needs thousands of runs to compare two versions. So each run now records how much of each liveness limit it used, and `run` prints the
distribution and the closest seeds. In 7254 the median run used a third of the commit timeout, so 24 runs told the versions apart.

## Cause

The trace of timing 33 of 7254 shows a cycle:

1. An honest validator cites an equivocator, because the honest blocks are late. That block has up to 7 rounds of conflicting ancestors, with 8 blocks per position.
2. Its peers fetch them from the top, 4 blocks per round trip. An answer added ancestors only *below the last leader*, and in a stall all of them are above it.
3. That takes seconds, but a validator waited only four leader timeouts for such a block: 48 ms here. So the peers cite equivocators too.

The low `fetch_queries` only makes it visible. With 256, each round of the history still costs a round trip.

## Options

The figures are the longest pause of each run, as a share of the check's limit of 12 s or 15 s.

| Change | 7254, 24 timings: p50 / maximum | 44894, 100 timings: maximum |
| --- | --- | --- |
| None | 34% / 89% | One failure, then 65% |
| **A.** An answer adds an equivocator's uncommitted ancestors, at any round | 18% / 24% | |
| A, also for a queried block of an honest author | 17% / 22% | 35% |
| **B.** A quorum without equivocators is awaited for at least 1 s | 10% / 18% | One failure, then 77% |
| B, and a quorum of proposals does not end that wait | 10% / 18% | |
| **A and B** | 10% / 18%, of 40 | 41%, of 400 |

A removes the cost of citing an equivocator, and is what 44894 needs. B makes the citation rare, and changes nothing at the default leader timeout.
Pushing the history with the proposal would save one more round trip, but sends up to 4 MiB to peers that may have it. It was not built.

## The history retry

The timeouts that follow the round trip had replaced a retry of 5 s for a history request while the DAG advances. But catch-up measures that round trip only while
the validator is behind or stalled, which is not the case while its DAG keeps up. The retry was then 1 s again, and the test had been given a round trip
to keep its counts. Both rules now apply, each with its own test. Measuring whenever a request is late was rejected: the answer arrives after the first retry.

## A regression that the margins showed

Chunk timeouts had just begun to double with each consecutive timeout of any peer, for slow downlinks. But the backfill asks every peer in turn when certificates are missing, and
a partition makes all of them time out. No schedule failed, but the catch-up of schedule 4003516 went from 26% of its limit to 36% (medians of 16 timings), and by reading, each further silent
peer would have cost up to 48 s. A timeout now counts only once its peer answers a summary request. Counting only late chunks was rejected: on a shared downlink, the first one arrives too late.
