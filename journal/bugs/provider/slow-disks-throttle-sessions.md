# Slow disks at all validators slash honest providers

**Found by** a model that wrote none of the product, with real processes.

**How it showed.** The syncs of four validators take 0 to 800 ms. Two daemons owe 10,000 slots each, and get 100 challenges a second. Periods and windows have 100 rounds.
In two of three runs, 18,976 and 15,090 proofs were certified as missing, and the deadline had moved by under 200 rounds. Nothing is missed with fast disks, or with few challenges.

**Cause** (by reading). While a sync is 300 ms late, a validator reports that delay to clients. A session's window then shrinks to one submission, although a smaller window cannot shorten a sync,
and responses take that window. The mempools stay empty, and blocks omit the delay, so the ledger sees no saturation. In the simulator at most three commits were saturated in each run that passed.

**Failed attempt.** Each block reported the longest such delay since the author's previous block. These simulated runs have four validators, a period of 120 rounds and a cheater:

| Sync | Slots | Challenges a round | Without the change | With it |
| --- | --- | --- | --- | --- |
| 450 ms | 15,000 | 0 | Closes at round 218 | Closes at round 3,607 |
| 450 ms | 30,000 | 120 | An honest proof is missed | No miss; closes at round 4,056 |
| 800 ms | 30,000 | 120 | An honest proof is missed | An honest proof is missed |

The network is then saturated for as long as its disks are slow. The cheater's missing proofs make that an [outage](../deadlines/outage-through-end-of-period.md), so it gets 32 further windows, and
customers have only their allowance. Since the change also left a miss, it was reverted.

**Fix.** A session should not shrink its window for a delay that its own load does not cause. An answer now has `stall_delay` beside `queue_delay`. Only the queue shrinks
the window. The greater of the two defers retries, steers new evidence to other validators, and is subtracted from the latency that the session attributes to its uplink.
Ignoring the whole reported delay was [tried](../deadlines/response-backlog-at-a-minority.md), and removes the protection of saturated validators. Omitting the stall from answers altogether
also passes the test, but a session would then take a stalled network for an idle one with a censor, and add copies.

**Test.** `slow_disks_at_all_validators_cause_no_miss_beside_many_challenges`, with syncs of 450 and 800 ms, was an expected failure before.
