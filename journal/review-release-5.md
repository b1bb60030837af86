# Review of the first changes after release 0.5.0

**Question.** Can one of the changes that were merged as ac663442 to 2c3840f8 slash an honest provider, let a cheater escape, lose data, panic, halt the chain, or give a faulty party a new lever?
A model that wrote none of them read each change of the product and of its tests, and tried two features on real processes. The validators' changes were only read. None is part of 0.5.0, and the scaled windows were removed again before 0.6.0.

## Found

| Severity | Finding | State |
| --- | --- | --- |
| An honest slash, after two faults | A [hung copy of a summary](bugs/provider/hung-copy-blocks-a-proof.md) blocked the proof of an intact file in every period, also for a keyed slot | Fixed |
| Low | `retrieve --escalate` can measure about half of the true rate. Eight requests that share a link end together, and the interval ends with the first of them. A link of 25 KB/s was measured as 14 KB/s, and used 24 challenges | Documented. It costs only quota |
| Low | The search after a lost catalog read one or two of three equally large files in full, although their summaries had survived: in four of four losses before the fix, and in one of four after it. That is two passes, as for a keyed slot, and no tuple tree | Documented |
| Low | An author can have two windows promised while rounds are slow, but forwarding suspends it for at most 1,024 rounds. The documents said one window | Corrected |
| Low | A client avoids slow validators only if they are at most a quarter of those in use. If a third are slow, it now avoids none | By design. It costs only latency |

## What held, by reading

| Change | Question | Answer |
| --- | --- | --- |
| Unready after an absence | Can a quorum be unready, or a Byzantine party prolong it? | A leader cites a quorum, so at most a third of stake lags it. Absences in turn can overlap, but each wait ends after 64 rounds, and an `isolated` validator still admits evidence, proposes and votes. The estimate uses only its own fragments |
| Withheld ancestors once per connection | Can a peer miss a block for good? | No. A queried block is always sent, and a query for one that counts as sent clears the record. That also covers a block that did not fit its answer |
| Scaled windows | Is memory bounded? Can `clamp` panic? | Held and free bytes stay within two windows, and the free ones within one |
| Suspension for an ignored fragment | Can another validator cause it, by listing an honest fragment? | No. Only the contents of a fragment make the ledger ignore it |
| The uplink's queue | Can it pause, shed or refuse? | No. Blocks, pauses and admission use the mempool's delay, and the reported value stays below saturation. Peers with a third of stake cannot raise it |
| The byte limit of streams | Can it hide a challenge? | No. A closed stream leaves the statuses, which list every challenge |
| The key check | Can one validator reject a right key? | No. A rejection still needs a quorum, and an unanswered check lets the submission through |
| The record of replayed votes | Can it raise a false alarm, or lower the record? | No. It takes the maximum, and a start creates no record |
| An abandoned directory gives up its owner | Can it sign as a new validator? | No. Only its owner changes, and not what it states about earlier signatures |
| Waived challenges | Can a cheater cause a waiver? | Not without a recovery |

## Tuple slots on real processes

One daemon had three tuple slots of 3 MB on separate tmpfs mounts: below the slot directory, behind a link, and on a read-only mount. Periods took 12 s. The steps ran before and after the fix above. No tuple slot was slashed, and no tuple tree was built again.

| Step | Result |
| --- | --- |
| The offer of the file on the read-only mount | Declined with its reason, and accepted once a slot directory on another volume was added |
| `kill -9`, and the loss of the state directory and the slot directory's copies | Proved |
| The same, with a file renamed meanwhile | Proved |
| A move to another volume beside the daemon, and then that loss | Proved |
| The loss of the further slot directory's copies | Restored |
| `drain`, with the only copy on a read-only mount | Exit code 1 without the further slot directory, and 0 with it |
| The deletion of the drained directory, and that loss again | Proved |

## Escalation on real processes

Four validators, a response window of 20 s, and a file of 40 extents. A proxy shared the customer's link between the provider and the validators. Each case ran once, and no provider with an intact file was slashed.

| Case | Challenges | Result |
| --- | --- | --- |
| The provider limits downloads to 10 KB/s | 40 | Retrieved in 54 s. The limit does not slow its responses |
| It delivers one extent every 5.5 s, with `--timeout 60s` | 22 | Retrieved in 123 s |
| It does so, and extent 38 is damaged | 22 | That challenge was missed, and the provider slashed |
| The customer's link has 32 KB/s | 0 | Retrieved in 82 s |
| It has 25 KB/s | 24 | Retrieved in 145 s, where the link alone needs 104 s |
| It has 12 KB/s | 23 | Failed after 119 s: eight requests at once all time out, and so do those to the validators |

## Changed tests

| Test | Verdict |
| --- | --- |
| `queries_print_the_truth`, `daemon_follows_a_move_of_all_validators` | They only wait for a precondition, and assert the same. The second no longer moves a validator that knows no new address, which the product does not promise to survive |
| `evidence_names_each_owner_of_a_moved_slot` | Its window is eight times as long. It tests the owners in evidence, and no deadline, so nothing that it asserts is weaker |
| `lying_provider_puts_no_wrong_byte_into_the_output` | Stricter: no case is repeated, and every message is checked |
| The lists on a slow link, and the revealed history | Stricter |
| The simulator's limit on the delay of a close | Weaker, as guarantee 4 is: it excuses a delay only while an honest author that holds the close back has delayed evidence ordered |
| The simulator's limit on a change of the committee | Weaker only if a Byzantine candidate is what the proposal waits for. That candidate then behaves, and must join in time |
