# A lagging supporter delayed an upgrade at every deadline

**Found by** 22,500 random schedules from seed 7000000, at be065bf. No safety check failed.

**Symptom.** In 11 of them an epoch had not ended within the checker's limit: seeds 7001262, 7002391, 7002831, 7003499, 7006472, 7019508, 7020204, 7021667, 7022057, 7022071 and 7022297.

**Cause.** It was a regression of the [guard for a stopped supporter](../recovery/supporter-stops-before-upgrade.md): all 11 pass without it. A trace of the guard's inputs showed the same pattern in each.
A coalition with nearly 1/3 of stake stays active for the whole run, so rounds advance without one honest validator, whose newest block is then 3 to 7 rounds old. Whenever the coalition
announced no version, the other honest validators took that one for a needed supporter that had stopped. This recurred at each deadline. A validator with an old binary and a slow supporter give the same inputs.

**Fix.** The timeout is now adaptive. If a supporter was taken for stopped and signs again before its lag reaches 14 rounds, the timeout becomes twice that lag, until the epoch ends.
After at most three false positives, a validator applies only the ledger's slower guard. A longer absence is a real stop, and changes nothing.

**The first fix was not enough.** It kept one timeout per supporter. In seed 9300784, each of three supporters then lagged once, at three deadlines in a row.

**The second fix caused a halt,** which a model that wrote none of it found on real processes. Besides sharing the timeout, it counted any message as a sign of life, because a lagging supporter fetches blocks.
But so does one that restarts on an empty disk, and signs nothing for 70 rounds. Only blocks count again (`upgrade_waits_for_a_supporter_that_has_just_lost_its_disk`).

**Rejected.** Using the fast guard only at the first due deadline needs no state. But it would not protect a rolling upgrade whose quorum is completed later.

**Tests.** `lagging_supporter_does_not_delay_an_upgrade_repeatedly` was the expected failure, and `timeout_doubles_only_after_a_false_positive` has the rule. All 12 seeds pass.
With the faults of seed 7002391 and 20 other timings, 12 runs failed before the fix and none after it.

**Cost.** Once a supporter has lagged shortly before a due deadline, a real stop is noticed later: after up to 14 rounds, as in release 0.3.0.
A first false positive can still delay an upgrade by a period, because until the supporter returns it equals a stop.

**The first false positive remains (open).** It failed one of 30,000 later schedules, seed 11008482, and 2 of 30 other timings of it. The first due deadline is round 752, and the checker allows no further period.
A coalition that announces no version lets rounds advance without a needed supporter. When another supporter proposes in round 752, it holds no block of that one after round 749, so it withholds its support.
No fix was tried, because up to that proposal the run equals one in which the supporter has stopped, and then the upgrade would halt the chain.
The checker would accept the run if it noticed a restart of 103 ms in round 767, as its check of periods does. It was left as it is, because that restart is not the cause.
`known_issue_supporter_that_lags_at_the_deadline_delays_the_upgrade_by_a_period` is an expected failure.

`known_issue_upgrade_starts_without_a_supporter_that_lagged_and_then_stopped` shows the longer timeout after a lag, beside a control without the lag.

**Byzantine validators can prolong one false positive.** Seed 20001222 and 6 of 276 other timings of it miss the limit, by several periods. Logging the guard's inputs showed that every stale supporter was Byzantine, and that the only live honest one was the validator itself.
A validator that withholds its support looks like one that lacks the version. So once one has withheld, the live supporters are no quorum, and all keep withholding while any stale announcement exists. A coalition renews one every few dozen rounds.

| Option | Result |
| --- | --- |
| Withhold only if the stale and the live supporters together are a quorum | After a real stop, the others would withhold and announce in alternate rounds, and the close could fall on an announcement |
| Count a former supporter with a recent block as live | A downgraded validator would count too. Beside one that has just stopped, the upgrade would then halt the chain |
| A value in the block header for "supports, but withholds" | Chosen for version 5. Both guards count such a validator as a live supporter, and only the close does not. So honest validators that all sign blocks end the withholding by themselves |

The tests are `stale_byzantine_supporters_do_not_keep_support_withheld`, which was the expected failure, and `stale_announcement_does_not_prolong_withheld_support`.
