# Draining the clients' backlog

**Problem.** `workloads/overload.toml` slashed honest providers in some runs, and two patches only moved the failure
([mempool.md](mempool.md#a-backlog-in-the-api)). The second, 58adf89, shed challenges while most recent providers set `is_delayed`.

## The cause

A temporary trace recorded when each obligation was built, sent and answered, and the ledger's state at each commit. Two runs of one period
passed, but in one the slowest response took longer every second, up to 12 s. With `periods = 4` the failure was plain: 3,582 slashes, of which 350 were expected.

| Observation in that run | Meaning |
| --- | --- |
| One provider had 2,949 of the 3,483 missed challenges | Only large providers fall behind. A majority of providers never sees it, so 58adf89 could not work |
| The median response was sent after 0.1 s, the 99th percentile after 93 s. Each then had an answer within 2 s | The backlog is in the session's queue, before the first send |
| With 1,000 proofs or more left, about 10 a second counted, until the period's balance ran out | Reports of saturation shrink a window to one submission. A small provider needs no more, so 2,000 of them keep validators saturated while a large one starves. This explains the missed proofs |
| Unanswered openings rose from 12,000 to 46,000 | Every unsaturated commit resets the ledger's limit to twice their number. Validators that are idle for a moment keep admitting challenges |
| Once the limit applied, the median time to a receipt rose from 2 s to 8 s | A challenge beyond the limit was not admissible, so it bypassed shedding and cost a signature check. This is from reading the code |
| The generator's lag was 5.6 ms at p99 | It was not starved. In one of the passing runs it was, by 6 s |

Our guess had been that challenge deadlines run while `queue_delay` is 0 between bursts. They do, but most commits of the failing run were
saturated. Moving deadlines alone would have hidden a backlog that never shrinks.

## The mechanism

Saturation now ends when the backlog has drained, and until then nobody admits new work:

1. A commit also counts as saturated if delayed evidence counted in the last 10 rounds, up to 96 rounds after validators last reported saturation.
   Both numbers already belonged to the rule for periods.
2. Every honest validator sheds challenges while its last commit counts as saturated.

**Why it suffices.** During a saturation only the reserve creates obligations, so the backlog is finite, and challenge deadlines move with the
rounds. Small providers finish first. Then validators report no queue, and a large provider's windows double with each round trip. Its evidence
is delayed, so the saturation lasts until it has finished. If its own load saturates the validators, the 96 rounds start again. So a
backlog carries over to the next burst of challenges only if idle validators cannot take it in 96 rounds.

**What a liar gains.** Less than 1/3 of stake cannot start a saturation. A provider or an author that sets `is_delayed` falsely extends a real one by
96 rounds at most, and the limits of 32 windows and 32 periods still hold. Each customer keeps the reserve.

**What it costs.** A saturation of more than 1/3 of stake now restricts customers to the reserve at all validators, not only at the saturated ones.
And validators idle at the end of each drain, so a lasting overload files fewer challenges.

| Option | Why not |
| --- | --- |
| Only rule 1 | Built but not run. The failing run was saturated almost throughout, so it would have changed little |
| A limit on each provider's unanswered openings | A cheater's friendly customer could fill it, and so shield the provider |
| One unanswered opening per slot | It does not bound the backlog of a provider with many slots |
| Exempt customers with few openings from shedding | The count lags by a commit, in which one customer files thousands |
| A larger minimum window | It changes who starves, but obligations still arrive faster than evidence |

No threshold could be deleted. A validator's own `queue_delay` sheds several rounds before a commit can, and the ledger's limit on openings is what
bounds Byzantine validators. In the simulator, those now shed nothing.

**Not solved.** Byzantine validators can admit challenges up to that limit. If this keeps an honest one saturated, a large provider's windows stay small.

## Runs

This is every completed run, in the dev profile at opt-level 1 on 5 cores. Runs marked T had the trace on, and those marked S shared their cores with
heavy other work. The rules were measured only together.

| Code | Periods | Slashes beyond the expected | Slowest receipt, s | Challenges filed, thousands | Sends per submission |
| --- | --- | --- | --- | --- | --- |
| Before (04e916e), T | 1 | 0; 0 | 12.1; 5.4 | 623; 414 | 1.52; 1.37 |
| Before, T | 4 | 3,232 | 110.0 | 1,710 in 155 s | 1.77 |
| After, the first with T | 1 | 0; 0; 0; 0; 0 | 2.3; 3.2; 4.2; 3.2; 2.5 | 336; 209; 192; 218; 211 | 1.30; 1.41; 1.37; 1.38; 1.38 |
| After, T, S | 1 | 0 | 6.9 | 91 | 1.59 |
| After, T | 4 | 0 | 6.3 | 1,000 in 90 s | 1.33 |
| After, T, S | 4 | 0 | 6.8 | 1,148 in about 100 s | 1.41 |

In the first long run after the change, unanswered openings swing between about 500 and 13,000 with no trend. One period rarely shows the
failure, so use `periods = 4` to test a change to these rules.

## Starved validators still failed

This section and the next record what did not work. [client-fallback.md](client-fallback.md) has the causes and the fix.

These are the ten validators on one core of [client-policy.md](client-policy.md#measurements), here at opt-level 1, one run each.

| Load | Code | Result | Sends per submission |
| --- | --- | --- | --- |
| 400,000 proofs in 5 s | Before | Finished, with 318 slashes beyond the expected. Those listed were missed proofs | 15.5 |
| The same | After | Timed out at 250 s with 329,000 proofs counted and no slash so far | 26.5 |
| 320,000 proofs in 2 s | After | Timed out at 230 s with 303,000 counted and no slash so far | 23.8 |

The runs that timed out checked no verdict. We do not know whether the slower run is due to the change.
The SDK's fallback is still not bounded by a window. Evidence that waits for such a window needs a postponement, and a censor alone causes none for a response.

## Stale deadlines in sessions

**Problem.** In the run with 318 slashes, the last 1,000 proofs counted at about 50 a second while rounds were fast again, and the period's balance ran out.
We guessed that timers or windows recover slowly on an idle network. A trace of a run with 200,000 proofs showed that the network was not idle:

| Observation | Meaning |
| --- | --- |
| After all but 18 proofs had counted, sessions still made about 14,000 sends a second, nearly all in the fallback | The last proofs compete with copies of proofs that have counted |
| When the period's deadline was round 586, those sends assumed about round 400 | The sessions' statuses were old. They showed neither the postponement nor the counted proofs |
| Submissions timed out after 10 s. In a later trace, about 3 of 4 status queries failed | The copies keep the statuses old, which causes more copies |

This is the likely cause of the 318 slashes. No later run reproduced them, so it is not proven.

**Tried in 7e7c8c6.** All sessions of a client share its newest certified checkpoint. If that shows a later deadline for the period than a session's status,
the session's proofs take the deadline and the round estimate from it. The deadline is certified and the estimate is still an upper bound,
so the fallback starts no later than its margin before the real deadline.

These are the runs with 400,000 proofs, unless stated otherwise. A full trace slows the generator.

| Code | Profile | Result | Slowest receipt, s | Sends per submission |
| --- | --- | --- | --- | --- |
| Before | Release | 378 slashes, all expected. Failed with `late_certificate`: one checkpoint took 11 rounds | 187 | 19.1 |
| Before, 200,000 proofs, full trace | Dev | Passed, with 194 slashes | 101 | 11.3 |
| Before, full trace | Dev | Stopped by hand at 226 s with 319,000 proofs counted | | |
| Before | Dev | Passed, with 379 slashes and 37 rounds of balance left | 184 | 13.3 |
| After | Dev | Passed, with 379 slashes | 188 | 12.7 |
| After, 1 of 64 sessions traced | Dev | 1,275 slashes in period 0, where about 370 were expected | | |
| After | Dev | 17,906 slashes beyond the expected | 154 | 11.9 |
| After | Dev | 41,215 slashes in period 0, where about 370 were expected | | |

**The change failed, and is reverted.** We merged it after one passing run, compared with runs of another profile or an older build. The same build without it
sends about as much, and three of four runs with it slashed honest providers. Without it, neither completed run of this size did, though an older build had.
The last three runs overlapped in time, on separate cores that builds and tests may have shared. The samples are few, but they show no gain and suggest harm.

**Not solved.** When rounds become fast again, proofs count at 100 to 1,600 a second, with or without the change. The balance needs about
750 a second at 14 rounds a second, and lasts about 7 s without proofs. So whether honest providers are slashed is a matter of chance.
We did not establish what the uncounted proofs wait for in that phase. The change may do harm because it delays their fallback, which is the only send that ignores the windows.
Requests that stay open for 10 s, and sessions that resend counted proofs for lack of a status, are the next suspects.
