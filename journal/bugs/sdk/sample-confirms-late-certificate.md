# A faulty sample could confirm a late certificate

**Found by** a model that had not written the code, by reading. [Sampling](../../client-connections.md) let four validators confirm any certificate as the newest, so
Byzantine validators could hide a challenge with a probability of 3^-12. At 5,000 challenges a second, that is not small.

**Cause.** A sample's answers reset the age of the status. That suppressed the status poller's sweep, which is deterministic.

**Fix.** A sample confirms only a certificate that is on time by the monotonic clock, which it cannot influence. A late one needs more than 1/3 of stake. So a
status is overdue after at most 1.5 poll intervals and `max_lag`, and the sweep reaches every validator in 0.75 more: 38 s of a window of 60 s (computed). Three things had to follow:

- In a halt, every daemon would sweep. So the synchronization walks on at a third of the sweep's pace, over a sliding window of answers, which keeps the status from becoming overdue.
- A check sweeps only once. It now sweeps again if the status has been current in between, or once a newer checkpoint is known.
- The first certificate dates itself, so a chain that lags evenly looks healthy. The wall clock is compared with it, and a difference starts one walk. It can only add requests, so no case got worse.

**Cost**, in the model of the tests, with 100 validators. A healthy daemon contacts at most 5 for certificates and statuses. A wrong wall clock costs 34 to 37 requests, once. A halt in which validators
answer costs up to 4 requests a second, against about 0.4 before (computed). Background dials to validators that refuse handshakes stay rationed. A halt with many daemons and a large committee was not run on real processes.

| Option | Why not |
| --- | --- |
| 41 draws per window, for 2^-64 | With 100 validators that is more than a third, and healthy daemons would pay it at every start |
| Only require a third of the stake for a late certificate | Every halt above 22 s would start a sweep of all daemons, at 9 requests a second each, and a resumed chain would find it used up |
| Walk at every start | Exact without a wall clock, but 34 handshakes per daemon, also when a fleet starts together |
| Keep the fast walk while nobody answers | That is the load that kept restarted validators in handshakes |

**Left open**, and [closed later](challenge-hidden-by-chance.md). The last two rows left two cases: a slow wall clock at the start, and silent faulty validators after a sweep that found nobody.
A quorum's signature over a fresh nonce, which one validator could serve, would close the first. The second needs a way to find a live validator that costs it no key exchange.

**Tests.** `policy/tests/hidden_checkpoints.rs`, in which the first 33 validators that the client asks become faulty, so that no result depends on a draw. With the old rules, five of them fail.
