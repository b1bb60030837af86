# Independent review of protocol version 3

**Method.** A model that wrote none of the code read the streams, the mempool, admission, recovery, the block log, the ledger, the `compact`
verifier and the SDK's confirmation at ff76d5b. It followed each step of the [receipt's argument](../docs/reference/guarantees.md) through
the code. Then it asked, for each condition that ends a promise or a wait, whether that promise or wait can itself prevent the condition.
It did not read the transport, the API's isolation or the SDK's sending policy, and it ran no random schedules and no real processes.

It found no wrong verdict, fork or loss of data. It found one halt and one excess of memory. Each got a test that failed before its fix.

## Findings

### 1. One author could stop every deadline (demonstrated, fixed)

The challenges of an opening share one response, but they can have different deadlines. The mempool therefore identifies a response by the
opening's *last* challenge, and keeps it until that one is answered or closed. The witness reused that rule for the evidence of an overdue
promise. But the ledger rejects a response once the challenge that it *names* has closed.

1. An opening has challenges with the deadlines D and D + 20.
2. A Byzantine author, of any stake, gets promises for a response that names the first. Its `round` is D - 17 and its `due_round` D + 19. It lists nothing.
3. At D - 1 the witnesses find the response pending. The first challenge closes before any forwarded copy is ordered.
4. The response stays pending until the second challenge closes at D + 20. The promises keep `settled_round` at D + 18.

No challenge or period closed again until somebody answered the second challenge or the witnesses restarted. The test,
`promise_ends_when_the_challenge_of_its_response_closes`, uses rounds of 40 ms, where an opening's interval is 25 rounds. With the default
interval of 10 rounds, the distance of 20 also needs a late reveal or certificate, which a Byzantine leader can cause (by reading).

A witness now keeps a response pending only while the challenge that it names is open. That ends no promise that a client relies on, because a
covering `due_round` is at most that challenge's deadline. The specification had the right rule, "recheck the pending items". The bug came from
replacing that check with the mempool's similar one.

### 2. Short submissions took eight times their window (demonstrated, fixed)

Windows and backlogs count encoded bytes. An empty submission has 4, and takes 32 in memory. So 33 of 100 authors could make each validator
hold 350 MB instead of 44 MB, and more in promises and recent payloads (computed; the test shows only that such a fragment was held).
The shortest valid submission adds 55 bytes, so a witness now refuses a fragment with more than one submission per 48 bytes.

### 3. A recovery test had failed since a default changed (demonstrated, test fixed)

`outdated_recovery_names_the_survivor_with_the_newest_state` expects outdated validators to wait. With a snapshot every 20 checkpoints instead
of 120, they caught up with the newest survivor and continued from its state, which is safe. The test now sets the interval that it relied on.

### Limits that remain (by reading)

- **`Confirmed` for a response trusts the streamed terms.** A Byzantine validator can stream the true seed with a false `seeded_round` or deadline,
  and return a real certified receipt that covers nothing. The next certified status replaces the terms, and the session sends again. So it is no
  worse than a hidden challenge, but a program must not stop its session at `Confirmed`. For a proof, every term is certified.
- **A late response can shadow a timely one.** While the mempool holds a response that names a closing challenge, it treats one that names a later
  challenge of the opening as a copy. The provider has then already missed the first, so this adds no slash.
- **Unsigned evidence shows that somebody has the file.** Two providers with the same bytes can share one copy, as they could by sharing a key.

## What held

| Claim | Checked in the code |
| --- | --- |
| A witness promises only above what it has cleared | `due_round` is at least 36 above its own round, and it clears at most 4 above |
| Promises and votes are durable first | An acknowledgement waits for a sync that started after its fragment, also for a repeated one. A fragment precedes the voting block in the log |
| A restart keeps every open promise | The logged floor is below each open or future `due_round`. Pruning keeps their segments, and 100 rounds more than a restart reads |
| An ordered fragment counts | Voters check the listing round. No submission that admission or forwarding accepts can later void a fragment |
| An ordered fragment is available | A vote for a parent is dropped when its position is ambiguous, and a commit includes every twin. Voters hold a fragment through the last commit that can order it |
| A lost disk breaks no promise | Recovery waits until 68 rounds above every round that it can have accepted are settled |
| The epoch boundary breaks none | `due_round` is at most a lower bound on the closing deadline. Open challenges are announced again above the next epoch's first `settled_round` |
| A peer causes no panic | A fragment's rounds are bounded before any addition, offsets saturate, and the largest header has about 4,200 of 5,120 bytes |
| The SDK verifies a receipt | Its own submission's path, the quorum of the header's epoch, the evidence, both rounds and the epoch |
| Evaluation is deterministic | It reads only commits and fragments. Each new field is in snapshot format 3 or is rebuilt from it, and sets are sorted before they affect a result |
| Versions 1 and 2 keep their results | Each new rule is behind a `ProtocolConfig` field or reduces to the old one. A new kind of submission voids a block there, as it does for a binary that cannot decode it. No older binary was run |
| `compact` is sound | Index and depth come from the ledger, the length is exact, and each hash has the salt, level and index. Invalid evidence leaves no state. Acceptances stay signed |
| Batches of challenges | One signature covers all slots. Each item has the replay key, the quota and the limits of a single challenge |

## Tests and checks that changed

| Change | Verdict |
| --- | --- |
| Simulator, seed 44850: a timed-out request is excused | Justified. A node does answer `undecided` at its timeout. The check is weaker in one case only: no block of that validator is ordered while a Byzantine fault is active. That fault need not be the cause. A scenario shows the failure without it. The seed itself was not replayed |
| Simulator: liveness allows for postponement (6fc31e2) | Justified. The reference ledger computes the allowance, and the check now also requires that deadlines pass |
| The same commit lowers three scenario assertions | Acceptable, since each only shows that its scenario is reached: a close over 50 rounds late instead of 100, one variant instead of both (at 128 rounds instead of 50), and 500 fetched commits instead of 1,000 in version 3 |
| Simulator: 1f17a3b | It only adds the scenario for seed 44850 |
| Simulator: the timeout for a commit grows by the time to relay a revealed history (af069d7) | **It excuses a limit of the product, not an error of the check.** Nothing changes on unlimited links, which were the only ones before. But commits can still pause under this attack: the allowance is 28 s in the failing schedule, and 2.7 s for 33 of 100 validators on 1 Gbit/s (computed). Sharing links by stake would remove the cause |
| Benchmark: late closes and postponements | Justified for late closes, which each need a cause in the last 40 or 104 rounds. **Weak for postponement**: any outage in the period, or one slow receipt anywhere in the run, allows the protocol's whole limit, and saturation is the validators' own claim. Read `postponed_rounds` and `close_delay_rounds_max` beside the violations |
| Unrevealed rollbacks: 2 of 7 instead of 2 of 4 | Justified, since 2 of 4 was always outside the assumptions. It passed because validators adopted their peers' promises, so a real defence is gone |
| `late_answer`: only recovery messages cross the fork | Justified. The assertions are the same, and a divergence also stops the validator |
| Flood bound of 430 ms in version 3 | Justified. A window's rate adds 164 ms to the budget (computed), and the bound grew by 150. Version 2 keeps 280, and the flood doubled |
| An ignored count of at most 1 | Justified. It is exactly 1 without a restart, and a restart may replay the fragment |
| API: four retuned limits | Justified, because the limits now also count connections and the allocator's overhead. Each test still exceeds its limit |
| API: any displacement instead of one | A small loss. The old substring also matched 10 to 19 and 100 to 199. The strangers now exceed the limit by themselves, so the test no longer shows that the provider's request displaces one; it still shows that the provider is served |
| API: two replaced refusal tests | Justified, because connections are now displaced instead of refused. A client is disconnected within 4,000 unread refusals instead of 300, which follows from 8 MiB of headroom, and three cases test the new write timeout |
