# Where a receipt's time goes in version 3

## The floor

A certified receipt needs one round trip from the author to a quorum, and one sync there. Tokyo is 233 ms from its quorum and has a fifth of
the clients, so it sets the p99. Bare streams on the same machines and links, with no signatures, consensus or clients, take 271 ms at p99.

A trace of a Tokyo author at the headline load shows the rest:

| Step | ms |
| --- | --- |
| From admission until the next tick opens a fragment | 7 to 13 |
| From opening until a quorum has promised: p5 / p50 / p95 / p99 | 256 / 266 / 280 / 291 |
| Of that, the round trip, with up to 8 ms of jitter | 233 to 243 |
| Of that, `fdatasync` on a fresh segment; on an overwritten one it takes 1.4 | 5 |
| Of that, the witness's wait for its tick | up to 20 |

## What was tried

Each row is one 25 s stampede on 100 machines with 1 Gbit/s links. Differences of 3 ms or less are noise.

| Change | Receipt p50 / p99, ms | Cores | Kept |
| --- | --- | --- | --- |
| Start: CUBIC, and the SDK's nearby set within 8 ms | 166 / 301 | 0.78 | |
| Urgent acknowledgements | 162 / 303 | 0.82 | No |
| Also an initial window of 160 KiB instead of 64 | 161 / 300; the first 5 s fell from 333 to 308 | | Yes, scaled by the round trip |
| Also a tick of 10 ms for authors over 200 ms from their quorum | 161 / 301 | | No |

Two earlier changes were measured with BBR. Reading inputs at once while CPU is free, instead of collecting them for up to 4 ms, gained 2 to 5 ms
at p50. Narrowing the SDK's nearby set to 8 ms stopped London's clients from using Frankfurt, and took their p50 from 170 to 158 ms.

**Urgent acknowledgements** (commit 7e22955, reverted by the next) were my best guess. The author marks a fragment for the witnesses whose round trip is within 20 ms
of its quorum's, and those sync and answer at once instead of at their tick. I expected 10 to 20 ms at p99, and got 4 ms at p50 for 5% more CPU.
A quorum needs only some of the distant witnesses, and their ticks are not aligned, so the earliest ticks already decide. The machines were 55% to 70%
busy, which makes the extra syncs and messages cost what they gain.

## The commit misses its target

The target for submission to commit is a p99 of 750 ms, and the runs give 900 to 1,000 ms. For a Tokyo author the trace shows up to 120 ms until a block lists the
fragment, four to six rounds of 100 ms until that block commits, and 40 ms of evaluation. From opening to evaluation, p50 / p99 is 605 / 824 ms in
Frankfurt and 774 / 1,183 ms in Tokyo. A Tokyo block needs 115 ms to reach Europe, so it misses the next round there and is
referenced one or two rounds later. No verdict depends on this time. [tenfold.md](tenfold.md#the-commit) has the cause of the tail, and shorter rounds.

The latest run on 100 machines has a p99 of 1,051 ms. This is the path of a Tokyo submission, computed from the protocol for rounds of 100 ms and a leader in Europe:

| Step | Mean, ms | Worst phase, ms |
| --- | --- | --- |
| The tick, and the listing delay of one tick | 30 | 40 |
| The author's next block | 50 | 100 |
| That block reaches Europe | 120 | 125 |
| The next blocks there, which vote for its list | 50 | 100 |
| A leader cites a quorum of those votes | 100 | 100 |
| Two more rounds commit that leader | 200 | 200 |
| Their blocks reach Tokyo | 120 | 125 |
| Evaluation, as traced | 40 | 40 |
| Sum | 710 | 830 |

The traced p50 of Tokyo is 774 ms. It has a fifth of the clients, so the overall p99 is about its p95, and **750 ms is below what these rounds allow** without any queue. The remaining 220 ms are about two rounds.
A vote that misses its leader costs one, and a list that is voted for by position costs four; no trace has separated them. Ten unsaturated local validators on unlimited links had a p99 of 776 to 967 ms in six runs.

Listing at once would save at most 20 ms. Only shorter rounds save enough: the worst phase is 680 ms with rounds of 70 ms, the shortest that the round trips allow. They cost CPU time in proportion, and could not be
measured on 100 machines, so nothing was changed.

## Ten times the load does not hold

`possession-tenfold` was shortened to a 40 s stampede and 2.7 million slots. The network ordered about 62,000 proofs and 20,000 challenges a second of the
67,000 and 50,000 that were offered, with their responses, and rounds fell to 5.5 a second. No run was followed to its verdicts.

| Guess | Evidence on one Frankfurt validator |
| --- | --- |
| Pacing slows the rounds for the evaluator | No: 3 of 123 proposals were held. Evaluation was 140 to 320 ms late |
| One hot function | No: the process took 1.5 cores, 43% in evaluation and 37% in the sequencer. The largest entry was 7%, for unbatched BLAKE3 in the sequencer |
| Messages wait in the network path | Yes: a fragment was certified after 312 ms at p50, twice the usual time. The machine's network tunnel took 1.1 of its 4 hyperthreads |
| The receive window | Probably next: a fragment was evaluated 1.5 s after it was opened, and 2.2 s at p95. A window of 1.28 MB then allows 0.6 to 0.85 MB/s per author, and the mean need is 0.59 |

I did not separate the link's rate limit from the tunnel's CPU. [tenfold.md](tenfold.md) continues from here.

## What version 3 costs on one machine

Commits 3e8063d (version 2) and dd95518 ran alternately on 32 vCPUs without AVX-512 IFMA: `stampede.toml` with `token` proofs, 25 validators and a 17 s stampede.
All six runs passed.

| Three runs each | Version 2 | Version 3 |
| --- | --- | --- |
| Confirmation p99, ms | 1,413, 1,488, 1,462 | 359, 390, 349 |
| Receipt p99, ms | 285, 290, 285 | 359, 390, 349 |
| Commit p99, ms | 469, 480, 474 | 807, 769, 626 |
| Cores per validator | 0.68 to 0.71 | 0.87 to 0.90 |

So a client that trusted its validator now waits about 70 ms longer on such a machine, and one that did not waits a quarter of the time.
