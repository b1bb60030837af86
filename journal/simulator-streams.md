# Streams in the simulator

## Finite links

Each connection has the transport's three queues, and a validator's connections take turns on its uplink. The first downlink was an
unbounded queue that fixed each chunk's delivery when it arrived. Three of 150 schedules then failed, because a backlog from a
fault's low rate outlasted the fault by minutes. That was the model's fault: TCP leaves the backlog at the sender. A connection now has
one latency of bytes in flight, and a change of the rate applies within 50 ms.

## Checks

A check of the verdict alone needs a quorum of witnesses to fail at once, which few schedules arrange. So each honest validator is also
checked alone, on the `cleared_round` of its blocks. Most planted bugs are caught that way, at the first seed of their scenario.

The checks use the closing checkpoint's `closed_round` instead of the published deadline. It is never lower, so they cover more receipts
than a client relies on. A fragment counts as certified once the honest promises that were sent, with all Byzantine stake, are a quorum,
whether or not anybody collected them.

The stream attacks are all in the coalition, which signs what it likes. A validator process whose blocks are rewritten would have to cite
its own replacements.

## Scenarios that tested nothing at first

- The coalition cited the blocks of a validator that was cut off, so rounds stopped instead of leaving it behind, and no deadline ever had to
  wait. The scenarios now assert that the close is late, and `ParentSelection::Timely` ignores such validators.
- In the scenario for restarts, the two honest validators had promised each other's fragments, which hid a missing wait for resubmissions.
- In the scenario for lost disks, the others ordered the evidence before the recovered validator could clear it.
- A witness that lags behind an obligation needed [a fifth variant](simulator-scenarios.md#tests-that-caught-nothing) of its scenario.

## Bugs in the product

| Frequency | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 2 in 4,000 schedules | Commits pause for over 10 s under `RevealHistory` | A lowered `fetch_response_bytes` held one block | Its minimum is 128 KiB |
| 4 in 9,000, with the next row | A certificate takes 11 rounds from its close | A signer drew several silent voters in a row for one fragment, with a timeout for each, while the others continued | A retry for the oldest commit asks holders with more than 1/3 of stake, as far as the fetch window allows |
| | The same with a leader timeout of 16 ms | Slow rounds lasted one leader timeout, which is shorter than one fetch timeout | They last at least 250 ms while a certificate is overdue |

So the specification's "the closing commit is at most one fetch away" holds only with these two rules. For fragments near the size limit
the window allows two copies, and the bound of 10 rounds is then likely, not certain.

With 13 small members that reveal blocks of the largest size in every round, the longest gap between commits was 0.78 s in four runs.
In version 2 it reached 9.8 s, with another schedule ([review](review-consensus.md)).

## Checks and schedules that changed

| Change | Why |
| --- | --- |
| An unresolved request is excused if it has timed out, no block of its validator is ordered within `gc_depth` rounds, and a Byzantine fault is active | Seed 44850. A scenario shows that the check still fails without the Byzantine fault |
| On finite links, the timeout for the next commit grows by the time to relay a revealed history to every peer | Seed 12888 at c3fbe46: 13 small validators and 2 large ones fetched 1.3 MB each through one link of 720 KB/s, and the large ones got 1/15 each. Shares of a link go by count, not by stake, which is a limit of the product |
| A recovery may take 68 more rounds in version 3 | It waits for the settlement of its forgotten promises |
| A period is due at its announced deadline, and an upgrade may be later by what overload has added | The reference ledger bounds both by the balance |
| With the SDK, `uncommitted_bytes` keeps its default, and so do the queue limits before version 3 | Limits of a few bytes left less capacity than the load, in 8 of 5,500 schedules. The limits that they replaced were multiples of a block |
| A coalition's heap allowance has 512 bytes per block | Its blocks now carry votes for 32 rounds. This cause of one failure was inferred, not measured |
| Two runs of a seed may differ by 10% in their heap, and in nothing else | The witness's hash tables have random keys. The largest difference was 2% |
| Period 0 may close in round 25 if periods are shorter | A validator clears nothing in its first 20 blocks |
| The catch-up through 400 MiB of blocks runs in version 2 | Version 3 has no such blocks. Another scenario has that many bytes of fragments |
| The power cut during a catch-up needs 500 replayed commits in version 3, and still 1,000 in version 2 | It had 769, probably because a restart resumes logged commits as decided ones |
| The two million proofs are spread over 110 rounds | Sent at once they are an overload, which postponed the deadline from round 60 to 202 |

## The first large batch

Of about 90,000 schedules from seed 1,000,000 at commit 3974888, 30 failed. None showed a fork, a broken receipt or a wrong missing set.
A seed gives the same schedule only while the generator is unchanged.

| Check | Seeds | Diagnosis |
| --- | --- | --- |
| `Verdict` | 1025384, 1062719 | The reference was wrong. When a closing commit also reaches the next checkpoint's round, that checkpoint waits for the next epoch's first commit. Fixed |
| The SDK missed a proof or a response | 1002446, 1004632, 1022105, 1060060, 1079208, 1094115, 1095078, and one more | See [the sending policy](client-policy.md) |
| No catch-up | 1058502 | The only source replaced its snapshot every 0.35 s, and a download took 1.2 s. Fixed after the third batch |
| Slow catch-up | 1023846, 1044582, 1068616, 1070250, 1080158, 1051796 | Each advances, but too slowly. Five have a lowered `catch_up_backlog_bytes`, and one a slow CPU. Not traced; the second batch had the same symptom |
| Commits pause for 12 to 21 s | 1006915, 1007080, 1010749, 1026865, 1039027, 1054321, 1078139, 1088577 | All are in version 1 or 2, with a coalition and a `fetch_response_bytes` of 4 to 8 KB. Those versions [lost their defence](payload-streams.md#what-the-deletion-of-credit-costs) against revealed history. See the second batch |
| An epoch does not end in time | 1072199, 1072446, 1087263 | In 1072446, validators withheld their support. See the second batch |
| A certificate takes 18 rounds | 1074372 | Not traced; the second batch had the same symptom |

## The second batch

At commit 3cfeeb1, 20 of 97,440 schedules from seed 2,000,000 failed, and again none by a fork, a broken receipt or a wrong missing set.
They had eight causes. No check was changed, and all 20 pass with the generator of that commit.

Any change alters a trace, so one passing seed proves little. `run --schedule` repeats a schedule with other timings, and the last column
counts the failures among such runs. Resetting one group of limits at a time to its default found the cause of 2016024.

| Seeds | Symptom | Cause | Fix | Before; after |
| --- | --- | --- | --- | --- |
| 2056826 | No catch-up | Commits passed a downloaded snapshot before it was installed. It stayed in memory, and no other was ever requested. **This needs no lowered limit** | It is dropped | A scenario |
| 2031161, 2098769 | Slow catch-up on finite links | A history response of up to 100 rounds took longer than its timeout of 1 s, so up to 15 peers sent it. **Also at the default limits** | A response has at most 8 rounds | 8 of 12; 0 of 12 |
| 2004569, 2015898, 2038079, 2042663 | Slow catch-up | With a `catch_up_backlog_bytes` below one commit, fragments were fetched for one commit per round trip | The fetch window is at least 128 KiB. A validator whose fragments lag also asks for snapshots | 11 of 18; 0 of 18, for the first three |
| 2016024 | Commits pause | With a `backlog_bytes` of 97, each ordinary sync dropped the blocks that arrived during it | Its minimum is 32 KiB | 3 of 3; 0 of 6 |
| 2015126, 2024765 | Commits pause in version 2 | A fetch response of 6 KB held one block of a revealed history | The minimum of `fetch_response_bytes` is 128 KiB in every version | 1 of 12; 0 of 12 |
| 2045867, 2088249, 2092584, 2092941, 2098240 | Late certificates | With an `uncertified_votes` of 1 or 2, pacing forgot the overdue checkpoint and never slowed the rounds | The limit is deleted. `pending_checkpoints`, at least 32, bounds that list | 1 of 12; 0 of 12, for two of them |
| 2017407, 2038228, 2061447 | The SDK missed a response | A `signer_queue_bytes` of one submission refused evidence. A refusal shrinks the client's window, but adds nothing to `queue_delay`, so no deadline moved | Version 3 queues at least 32 KiB of a provider's evidence | 23 of 30; 0 of 30 |
| 2003342, 2097863 | An epoch does not end | The [upgrade guard](upgrade-guard.md) withheld support in every period | See there | |
| 2022183 | No output for minutes | No hang: 22 validators, a permanent flood and three upgrades, with a `backlog_bytes` of 1 | A batch prints its progress, and names a schedule that runs for 10 minutes | Over 240 s; 49 s, on a busy machine |

**Why minimums are no narrower test.** A node always uses the default limits. Lower ones exist so that a short run reaches them, and are a
fair model only while they keep their ratio to the load. At the defaults, one response fills a link for longer than a round trip, a sync is far
below the backlog limit, and a refused provider has a queue. The removed values broke those ratios. The product now refuses or raises them,
and the generator still draws every value that it accepts. The cost is that random schedules drop blocks less often. The scenario for forks
relied on that, and now has a short leader timeout instead: 3 rounds are uncommitted, and 9 with its planted bug.

Versions 1 and 2 still have no bound on the bytes of a revealed history. The minimum removes only the round trips.

**History responses.** I first made the timeout adapt, doubling at each expiry and falling to twice an answer's time. It fixed both seeds, but
not a scenario with 16 validators on 300 KB/s, whose absence ends in about round 90. It also slowed the search for an honest peer, so it was dropped.

| Rounds in a response | Last round of three runs, fixed timeout | With the adaptive timeout |
| --- | --- | --- |
| All | No catch-up | No catch-up |
| 32 | | No catch-up |
| 16 | 199, 202, 180 | 187, 136, 145 |
| **8** | **119, 110, 110** | 119, 110, 110 |

## A lost list

In one of the next 6,000 schedules, a deadline stayed open for over a minute. A coalition kept a needed validator's blocks from being committed, until
slow rounds ended that. But a fragment in a lost block was sent again only at its expiry, and 64 slow rounds took 54 s. The specification
lists each fragment once. An author now lists a stalled fragment a second time, which the order already allows, because it skips a remembered digest.
In 20 timings of that schedule, expiries fell from 107 to 1, and the runs took 2,828 rounds instead of 4,145.

Expiring the fragment early was rejected on paper. Each expiry doubles the lead of the retry, which is counted in rounds and so grows again when they slow down.

## A stale round trip

In seed 3026646 at d50d029, a certificate took 12 rounds. A needed signer asked a silent voter for a fragment, and retried only after 2.8 s, because the
timeout still had a round trip of 1.25 s from a fault that had ended 7 s earlier. A round trip now counts only while it is being measured.

## A downlink that stays full

With 10 validators on 100 KB/s and 16 sessions at ten times that, a validator could evaluate nothing for over 100 s, long after the overload.
Its blocks arrived late on some connections, so it fetched them on others. Fetched blocks took 47 KB/s, summary pages 27 and broadcast blocks 18.
All three overtake fetched fragments, of which none arrived. I expected the retry timeout of 60 s to be the cause, but the requests were never answered.

| Change, added to those above | Runs without a catch-up in 60 s |
| --- | --- |
| None | 4 of 6 |
| No block is fetched while 12 commits wait for fragments | 3 of 11 |
| Summaries are then requested once per round trip | 2 of 12 |
| **A history request waits 5 s instead of 1 s once the DAG has advanced** | 2 of 18 |
| Summaries are requested once per round trip whenever the DAG is behind; dropped | 3 of 24 |

The seeds differ between the rows, and only the first change is beyond their noise. The next two remove duplicates that the traces showed.

**Open.** In the traced runs that still fail, the validator evaluates, but trails by 5 to 30 rounds, because duplicate answers to parent queries and summary
requests keep its downlink full. Their timeouts do not follow the link.

## The third batch

At ef60cc2, 15 of 100,000 schedules from seed 4,000,000 failed. All 15 pass after these fixes.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 4022428, 4062879, 4063170, 4065862, 4083585, 4085728 | The owed slots differ from the reference | **The reference was wrong.** It counted an acceptance that names an earlier period, which the ledger rejects as `too_late`. With `token` that evidence was invalid anyway, but `compact` evidence with one sample can be the same in two periods | The reference checks the period, as it does for proofs |
| 4035172, 4036291, 4041910, 4076918 | The SDK missed a response | A restart of the honest validators lowered the session's uplink limit to one batch, and that batch went to a censor that never answered. Only a receipt raises the limit | One more batch is sent after 350 ms without a send or a backoff. A first version that ignored backoffs kept loading a network that refuses everything |
| 4069505, 4075223, 4091573, 4091972 | No catch-up | Servers deleted each snapshot while it was being downloaded, as in seed 1058502. Once that was fixed, 4075223 installed one snapshot after another and never fetched a commit | A server keeps the snapshot that was read last. After an install, commits are fetched beside the next snapshot |
| 4003516 | The backfill does not end | Where honest peers lacked certificates, each batch waited for a timeout of up to 10 s from each silent peer | The search skips a peer whose last two requests timed out |

A server kept only one such snapshot, and now keeps [four](snapshot-pins.md). A faulty peer that answers just in time can still slow the backfill.
