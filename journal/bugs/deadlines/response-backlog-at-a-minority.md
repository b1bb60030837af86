# A provider that reached only a minority of stake was slashed for its backlog of responses

**Found by** a model that wrote none of the product, on real processes. It is fixed for a backlog within a limit that grows with the reachable stake.

**How it showed.** A daemon is cut off from the two largest of five validators. The other three hold 30% of stake, and have uplinks of 10 Mbit/s. One customer challenges each of its
12,000 `merkle` slots once, which is within the provider's limit. About 7,000 slots were slashed. Without the cut, none was.

With a censor and a crash of 32% of stake each, nearly every honest validator had to report saturation at once, so only about 70% of a backlog's rounds moved deadlines.

**Cause.** Challenge deadlines moved only if more than 1/3 of stake reported saturation. Just below that threshold they did not move at all.

**The constraint.** Let the same validators be Byzantine and the provider a cheater that waits. They can produce the same blocks and fragments, so every rule that saves the
honest provider gives the cheater the same time. Responses are no payment either, because a friendly customer creates them. An earlier analysis stopped there. It had considered only
rules that one Byzantine validator, or a provider alone, could use in full.

**Fix.** In version 4, the postponement is proportional to the stake that reports saturation: the fraction `s` gives up to `32 * s` windows. A coalition of nearly 1/3 could already get 32 windows by
flooding one honest validator, and a small validator gets almost nothing. It applies only while delayed responses count that have at most half a window left. So a slow validator, whose clients turn to others,
moves nothing. Validators shed no challenges for it. A provider that cannot answer is still slashed, only later. The [rule](../../../docs/reference/protocol.md#overload) uses the existing counter, so clients need no change.

**Tests.** `response_backlog_at_a_minority_of_stake_moves_deadlines` replaces the expected failure, whose input lacked the minority's report, and shows that version 3 still fails. The simulator's
`response_backlog_at_a_quarter_of_stake_causes_no_miss` does the same with real validator code. `minority_postpones_challenges_in_proportion_to_its_stake` has the limits.

**Scripts.** The scenario above now ends with 0 slashes after 11,762 challenges. Its backlog took 1,700 rounds, and deadlines moved by 1,240.
The scenario with the censor has no slash before or after the fix, also with a window of 60 rounds and slower links, which kept it saturated throughout. `intermittent_saturation_causes_no_miss_in_a_backlog_of_ten_windows` covers the longer backlog.

**Cost.** Byzantine validators that collude with a provider and a customer can delay every challenge's verdict in proportion to their stake. Openings then count against each provider's limit for longer, which lowers the rate that customers can demand. Snapshot format 4 grows by 26 bytes.

**What remains.** A backlog may take `1 + 16 * s` windows, and a longer one is missed (`known_issue_long_response_backlog_at_little_stake_causes_misses`). By the constraint above, any limit that did not shrink with the stake
would hand it to the smallest Byzantine validator. Nothing moves either while no response is ordered. In the simulator, a link that carried little more than the blocks ordered none for 70 rounds, and a window of 60 then had misses.

**A slow disk gets no postponement.** Another model found that a daemon which reaches only one of four validators, whose syncs take 400 ms, loses about 1,300 of 1,449 challenges. That validator tells clients of its stall,
so the SDK sends about one response a second, but its blocks report only the empty mempool. We tried adding the stall to its blocks: 1,102 were still slashed, and no deadline moved. The validator is at times `isolated`,
so its blocks are probably too late to count. At that rate the backlog would also need 70 windows, so the throughput must be fixed first. The attempt was reverted, because it would also let slow syncs saturate a whole network.
A second attempt ignored the reported delay in the session's window, which bounds what any change of that window can give. On unlimited links nothing was slashed, but on links of 10 Mbit/s about 8 responses a second counted,
1,219 were slashed, and no deadline moved (one run each). It was dropped, because that window also protects saturated validators.
`known_issue_slow_disk_at_a_quarter_of_stake_causes_misses` shows the misses with syncs of 1 s, since the simulator's plain clients ignore the stall.
