# A livelock of sweeps

**Problem.** `partition-backlog.toml` ran with 100 validators at ef2c505. Each had a virtual machine with one vCPU and 100 Mbit/s, and the
network had the five regions' delays. Three generators ran in Frankfurt. **The run failed with `never_caught_up`.**

| Figure | Result |
| --- | --- |
| Slashes, expected and observed | 454 |
| Postponed rounds | 0 |
| Backlog cleared, after the partition | 20.5 s |
| Receipt p50 / p99 | 626 / 15,630 ms |
| Refused challenges | 124,348 |
| Sends per submission | 2.48 |

Commits had resumed at the first sample, about 4 s after the partition. Version 1 had stopped for over three minutes. But validator 0 was still 386 commits behind,
80 s after the load.

## Diagnosis

Our first guess was that clients load the validator with the largest stake most. Its samples showed otherwise. Even without load, it had intervals of 10 to 15 s in which
it sent and wrote nothing, while its CPU use rose from 0.3 to 0.6 core. So one iteration of its sequencer took that long. Its log was not kept.

We reproduced that with 100 almost idle validators on one machine. One of them shared a core with four busy loops, and was paused for 10 s. Its sequencer then spent
about 90% of its time in `Fetcher::send_requests`, the *sweep* that looks for the missing parents of waiting blocks.

A sweep is followed by a pause, which is computed from its number of lookups and runs from its start. The pause assumes that a lookup takes less than 400 ns.
On a slower host, the next sweep is due when one ends. And the sequencer advanced consensus after every message other than a block, to charge its sender at once.
So each queued message caused a whole sweep. The requests of those sweeps could not even leave before the poll of all 99 connections had ended.

The simulator cannot find this, because its clock stands still during a call. A small committee has too few parents for a long sweep.

## Options

| Option | Verdict |
| --- | --- |
| A longer pause per lookup | Not built. It moves the failure to a slower host, and delays fetches on every other |
| Measure each sweep's duration | Not built. Consensus would have to read a clock, and would no longer be deterministic |
| **A message only accepts blocks. Sweeps run when the host advances the sequencer** | Chosen (024f712). Every connection is then read and written between iterations, however long a sweep takes |

| The local case | After the pause |
| --- | --- |
| ef2c505, two runs | Still stalled when the run ended, after 26 s |
| 024f712, one run | Ready after 5 s |

A test sends a burst of messages while the clock advances, and expects no sweep before the next `advance`. Its first form passed with the bug planted, because it sent
requests, which are queued anyway.

**The run on 100 machines has not been repeated.**
That it had this cause is inferred from the matching symptoms.

`partition-hundred-local.toml` later ran the same partition with 100 validators on eight busy cores, with 200 ms rounds, 500 submissions a second and no limit on the links.
Every validator was starved, at 0.06 cores and 1.6 rounds a second. The one run passed, and the slowest validator caught up in 2.8 s.

## Charging the sweeps

**A coalition could use up each sweep.** A sweep asks no further source after 200,000 lookups. With 33 sources that withheld the lowest blocks of a long history, five of them took those lookups, and an honest source
was asked only after 1.8 s, when the others had all timed out. Now each source owes its lookups above an equal share, and debtors are ranked last. A sweep that reaches every source cancels the debts, so
nothing changes below the limit. `sources_with_expensive_histories_do_not_keep_the_sweeps_from_an_honest_one` allows 1 s.

The [budget of a peer](peer-budget.md) is not charged. That would stop reading from the honest source of a long backlog, and would not shorten a sweep over blocks that are already there.

**The pause is now measured too.** The node reports when its call has ended, and the pause is at least as long as the sweep. So sweeps take at most half of the thread, on a host that is up to 100 times slower than the estimate.
Consensus still reads no clock. `sweep_that_takes_400_ms_is_followed_by_as_long_a_pause` shows it.

`hundred_validators_catch_up_after_a_partition` runs the partition in the simulator. It passes without these changes too, because virtual time stands still during a sweep.

## What the tests cover

A later check planted both causes again. `burst_of_messages_causes_one_sweep_however_long_it_takes` fails with a sweep after each message, and `sweep_that_takes_400_ms_is_followed_by_as_long_a_pause` with an estimated pause.
The node calls `advance` once per poll of its connections, and reports its end, but no test would notice the loss of that report. The first fix does not depend on it.

So the livelock is covered. What stays open is whether the failed run had another cause too, because its log is lost and one machine cannot carry its load. There is no failure to expect, and so no expected failure.
