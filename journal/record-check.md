# The record check of protocol version 5

**Problem.** Version 5 changed deadlines, restarts, committees, keys and money at once. The [audit](audit.md) ran fixed fault lists on one committee, with no power loss, no stale disk and no daemon.
No test had overlapped random faults with those changes on real processes. This check was written from the requirements, the docs and `--help`, without the Rust source. Its manual is [audit.md](../docs/reference/audit.md#overlapping-faults).

## The promises

`O:` names a check of `python -m tools.audit overlap`, `S:` one of the audit's scenarios, and `M:` one of its market's life. "G" is a section of the [guarantees](../docs/reference/guarantees.md). The list is model-labelled.

| Source | Promise | Check |
| --- | --- | --- |
| Required, G1 | An honest validator's receipt rules out a slash | O and S: `receipts`. A third of the slots prove from 70 rounds before the deadline to 5 after it, and protected evidence is never resent |
| G1 | So does a covering certified receipt, whoever issued it | O and S: `certified_receipts`; S: `promises`. Authors that poison or reorder fragments are not checked, because the Byzantine binary cannot |
| G1 | A key rotation, a handover and a migration void no receipt | O: the same checks |
| Required, G2 | A receipted proof survives crashes, and a power loss of every validator | O: the same checks, with unsynced writes reverted |
| Protocol | What a certified status has counted is never missed | O and S: `confirmations` |
| Required, G3 | Honest validators report the same missing set | O and S: `agreement`, `batching` |
| Required, G3 | A (slot, period) is slashed at most once, and only after its certified miss | O: `slashes`; S: `single_slash`, `slashes` |
| Brief | Cheaters do not escape | O and S: `cheaters`, `slashes` |
| Required, G4 | A miss is certified within 10 rounds of the close | O and S: `certificate_lag`, from the validators' own claims |
| G4 | With an honest quorum every period closes, at its deadline if all is well | O: `progress`, `deadlines`; S: `close_delay` |
| Brief | Verdicts never contradict each other, in a partition either | O and S: `finality`, over every certificate that any validator served |
| Brief | A certificate has over 2/3 of stake, and one covers a mass outage | O and S: `certificates`, `batching`. 60,000 slots only in S: `peak`, which was not run |
| Required, G5 | A censor or a hidden challenge slashes no honest provider | O and S: `honest_providers`; O has three real daemons |
| Required, G7 | A stampede or an overload costs time, not a slash | O: `honest_providers`, with slow disks and 2,500 challenges a second. The required rates are not checked here |
| Required, G6 | Catch-up takes bounded memory | Not checked |
| G7 | Shares of the API, outages of the API alone, and the bounds on deliberate pauses | Not checked, except S: `postponement` |
| G7 | The limits on a provider's openings | S: `response_load`, `openings`. The limits on extents are not checked |
| Protocol | A published deadline only moves later, and an announced obligation has a whole window | O and S: `deadlines`; S: `postponement`, `response_deadlines` |
| Protocol | Seeds do not repeat, and cannot be predicted | S: `seeds`. Prediction and bias are not checked |
| API | Verifiable answers verify, invalid evidence gets no receipt, and a final rejection is true | O and S: `answers` |
| API | A filed challenge is committed, and a resubmission files nothing | O and S: `challenges` |
| API | Streams ascend and resume anywhere; endorsements verify | S: `answers`; in O only through the daemons |
| Market | An applied operation is never lost, and a deposit's reference counts once, also when a command is repeated | O: `operations` |
| Market | Offers, acceptances, cover and debt | S: `offers`, `acceptances`, `ownership`, `collateral`, `debt` |
| Market | Statements, refunds, notices and the authority's threshold | M: `statements`, `refunds`, `releases`, `keys`, without faults |
| G8 | Amounts are conserved, and a withdrawal keeps back every slash that can follow | O: `accounts`; M: `balances`, `withdrawals` |
| G8 | Maintenance excuses nothing. Eviction. A change of parameters | Not checked |
| G9 | A replaced key has no power, and a rotation has both signatures | O: `replaced_keys`, `accounts`. Its share of the API is not checked |
| G9 | A daemon follows a rotation with `--next-key` | O: `honest_providers` |
| G10 | A customer gets the extent that it challenges, or the provider is slashed | O: `retrievals`, `cheaters`, `slashes`. An extent is fetched up to 30 s after its verdict, across handovers and restarts |
| Retrieval | `retrieve` writes only the file's bytes | O: `retrievals` |
| Short proofs | A daemon accepts and proves a tuple commitment, also without its state directory | O: `honest_providers`. Detection rates are not checked |
| Committee | Only a proposed committee takes over, each signs only its own epochs, and daemons follow with their first genesis file | O: `epochs`, `certificates`, `honest_providers` |
| Committee | Moving a validator, observers, and evidence of equivocation | Not checked |
| Disk loss | A wiped validator signs no round twice, and gets the whole history back | O: `disks`, `agreement`, `progress`; S: `recovery` |
| Disk loss | A backup of an earlier period is detected, even if every validator starts on one. No power loss makes an intact disk look stale | O: `disks`, `finality` |
| Disk loss | A node serves nothing of an abandoned history | O: `finality` |
| Storage | A snapshot installs after any crash. A damaged file causes no wrong answer | O: `agreement`, `progress`. Damage is not checked, except torn writes |
| Recovery | `history import` restores verdicts that no validator holds | O: `agreement`, `progress` |
| Upgrading | `migrate` loses nothing, and nobody is slashed in its grace | O: all checks, from 0.3.0 and 0.4.0; S: `migration`, from both releases 0.1.0 |
| Recovery | `recover` voids no receipt that a survivor holds, and an interrupted `apply` can be repeated | O: `receipts`, `operations`, `progress` |
| Recovery | After a lost period nothing is filed or missed until `end-grace`, and then each obligation has a whole window | O: `grace` |
| Recovery | A provider that has rightly deleted a file is not slashed, and only leaving slots are waived | O: `honest_providers`, `accounts` |
| Recovery | Lost rotations, deposits, releases, withdrawals and changes of stake can be repeated or abandoned | O: `operations`, `replaced_keys`, `accounts`, `epochs` |
| Others | TLS, the binary API, metrics, the explorer, offline `verify`, `merkle` evidence, hung disks, later upgrades, and all figures of speed and size | Not checked |

## The result on a development build

The command ran twice on an optimized build of **625ca75e**, which lies [between 0.5.0 and 0.6.0](hundred-machines.md#seventh-question), so the result holds for neither release. It ran with the four releases before 0.5.0, on 8 cores of a busy machine. Each time it had seven networks and two runs of the scenario `migration`, which are not in the counts.
**Neither shows a violation by 625ca75e, but each exited with 1 for one alarm**, which is explained below. All 37 doctored records failed their checks both times.

| | First | Second |
| --- | --- | --- |
| Seeds | 473501889 to 473501897 | 199728891 to 199728899 |
| Time | 8 min 52 s | 9 min 12 s |
| Periods; handovers | 83; 53 | 72; 51 |
| Proofs and responses of the gateways | 100,673; 113,011 | 87,982; 81,038 |
| Honest, covering and Byzantine receipts | 191,288; 117,192; 36,699 | 150,325; 86,871; 27,513 |
| Challenges; slashes | 300,668; 11,189 | 202,143; 9,871 |
| Proofs of daemons: keyed or unkeyed; tuple | 2,736; 148 | 2,395; 124 |
| Downloads; served extents | 204; 1,025 | 212; 866 |
| Key rotations; requests with a replaced key | 168; 2,561 | 149; 2,626 |
| Paid withdrawals; waived slots | 35; 6 | 31; 3 |
| Kills; power losses; intervals with power losses at a sync | 44; 79; 69 | 47; 102; 82 |
| Pauses; partitions; slow links; overloads | 38; 69; 50; 53 | 43; 75; 31; 49 |
| Lost disks; stale disks; starts of all on backups | 25; 32; 9 | 29; 29; 8 |
| Replaced validators; imports of the history | 20; 8 | 17; 7 |
| Migrations; recoveries that keep the period; recoveries from backups | 2; 11; 9 | 2; 10; 12 |

- **Seed 473501890, `progress`.** The Byzantine binary exited to follow a restart, as expected. A backtrace followed its message, so the check did not recognize that. This was fixed before the second run. An attempt in between was stopped after half a minute, to include the fix.
- **Seed 199728898, `acceptances`, in the scenario `migration` from 3e8063d.** An acceptance that took effect was answered `too_late`. Its period closed in version 2, 15 s before the migration, and the driver resends every 0.5 to 2.5 s.
  That release has [this bug](bugs/sdk/counted-acceptance-reported-too-late.md). The record has no time for the answer, so that it came from the old binary is an inference. The check is unchanged.

Six earlier runs on development builds, with the seeds 60 to 62 and 70 to 72, had no violation.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The driver | A second one on the same client, process control, history checks and billing model. Each entry of its record names its generation | The shard driver keys its record by period and challenge, and a recovery uses both again |
| What is expected of a slot | A function of the seed, the slot and the period. So every verdict is checked, also for the daemons, whose requests are not recorded | A proxy in front of each daemon, which would have to decode the binary API |
| Power loss | An `LD_PRELOAD` undo log for every file of the data directory and the key's records. It reverts pages at random, also after a kill at a chosen sync | A block device that drops writes needs privileges. Renames are not reverted, so a missing sync of a directory goes unnoticed |
| Following renamed files | A hard link to each file with unsynced writes | Paths miss a file that is renamed before its sync, and inode numbers can be used again |
| Fault orders | Two injectors, one for disks and one for changes, each with its own seeded generator. Half of the faults wait for a deadline | A seed fixes the draws but not the timing, so a find needs a script of its own |
| Showing that a check can fail | Each run doctors its own record, and the command fails if a mutation is never detected | A stored record, which would outlive the format. CI only has time for a run without restarts |

## Finds

| Find | How it showed |
| --- | --- |
| [A recovery slashed a provider for a challenge that it had answered](bugs/recovery/reopened-challenge-of-a-deleted-file.md) | `honest_providers`, in the third complete run. The first guess, that the waiver ignores challenges of the previous period, was wrong: a script with one daemon was slashed only if the challenge outlasted the period. A variant of that script found the second cause. After the fix, nine variants caused no slash, with a second recovery, a wipe or a move, and two with a slot that stays were slashed |
| [A validator that had joined after genesis never started again](bugs/recovery/joined-validator-on-an-abandoned-backup.md) after it had moved a backup of an earlier generation aside | `progress`, in one of the first ten runs. It cost no verdict, and an empty directory started |

## Controls

Doctored records show only that a check can fail, not that a run reaches the fault. So two runs also broke an assumption on purpose.

| Control | First result | Cause and change | Then |
| --- | --- | --- | --- |
| The `.period` records are deleted with the disks | No violation | The backups were taken one after another, so peers revealed them and the record was never needed. Now 70% are simultaneous | `disks`, `finality`, `grace` and `honest_providers` fail in both runs |
| The market ends the grace without repeating its releases | Only `operations` failed | Both deleted files were of slots that prove late, whose misses are allowed. Released slots are now never late | `honest_providers` fails too |

Three alarms were the check's own errors:

- An equivocator rightly finds its disk stale.
- A node with `--control-stdin` exits to follow a restart, instead of replacing its process.
- The scenario `migration` timed out in its final queries on a busy machine, in three runs. The first guess was the pairings, but caching them changed nothing. About 900 slots had lost their cover after the load, and the driver
  retried each acceptance twice a second. Without that, the queries take 1.7 s instead of 26 to over 90 s, and the timeout is unchanged.
