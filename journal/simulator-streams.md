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
- One planted bug is still not caught: a witness that checks a promise before it has evaluated the fragment's `round`. The check waits
  behind the commits in the evaluator's queue, so it needs a lag of a few rounds in consensus. Four variants of the scenario did not reach that.

## Bugs in the product

| Frequency | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 2 in 4,000 schedules | Commits pause for over 10 s under `RevealHistory` | A lowered `fetch_response_bytes` held one block | Version 3 raises it to a round of the largest blocks |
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
| The catch-up through 400 MiB of blocks runs in version 2 | Version 3 has no such blocks. No scenario measures its heap with that many bytes of fragments |
| The power cut during a catch-up needs 500 replayed commits in version 3, and still 1,000 in version 2 | It had 769, probably because a restart resumes logged commits as decided ones |
| The two million proofs are spread over 110 rounds | Sent at once they are an overload, which postponed the deadline from round 60 to 202 |

## The first large batch

Of about 90,000 schedules from seed 1,000,000 at commit 3974888, 30 failed. None showed a fork, a broken receipt or a wrong missing set.
A seed gives the same schedule only while the generator is unchanged.

| Check | Seeds | Diagnosis |
| --- | --- | --- |
| `Verdict` | 1025384, 1062719 | The reference was wrong. When a closing commit also reaches the next checkpoint's round, that checkpoint waits for the next epoch's first commit. Fixed |
| The SDK missed a proof or a response | 1002446, 1004632, 1022105, 1060060, 1079208, 1094115, 1095078, and one more | See [the sending policy](client-policy.md) |
| No catch-up | 1058502 | The only source replaced its snapshot every 0.35 s, and a download took 1.2 s. A server does not keep a snapshot that is being downloaded. **Open** |
| Slow catch-up | 1023846, 1044582, 1068616, 1070250, 1080158, 1051796 | Each advances, but too slowly. Five have a lowered `catch_up_backlog_bytes`, and one a slow CPU. **Not traced further** |
| Commits pause for 12 to 21 s | 1006915, 1007080, 1010749, 1026865, 1039027, 1054321, 1078139, 1088577 | All are in version 1 or 2, with a coalition and a `fetch_response_bytes` of 4 to 8 KB. Those versions [lost their defence](payload-streams.md#what-the-deletion-of-credit-costs) against revealed history. **Open** |
| An epoch does not end in time | 1072199, 1072446, 1087263 | In 1072446, validators withheld their support. **Open** |
| A certificate takes 18 rounds | 1074372 | **Open** |

At commit 3cfeeb1, 20 of 97,440 schedules from seed 2,000,000 failed, and again none by a fork, a broken receipt or a wrong missing set. These have not been traced:

| Check | Seeds |
| --- | --- |
| The SDK missed a response | 2017407, 2038228, 2061447 |
| A validator does not catch up in time | 2004569, 2015898, 2031161, 2038079, 2042663, 2056826, 2098769 |
| Commits pause for 12 to 20 s | 2015126, 2016024, 2024765 |
| An epoch does not end in time | 2003342, 2097863 |
| A certificate takes 11 to 13 rounds from its close | 2045867, 2088249, 2092584, 2092941, 2098240 |
