# An independent test of `migrate`, `recover` and `verify`

A model that wrote none of the three followed [upgrading.md](../docs/guides/upgrading.md) and [recovery.md](../docs/guides/recovery.md) on four real validator processes, with `merkle` slots and rounds of 50 ms.
One provider ran a daemon and one was offline. After each run, every validator had to list exactly the offline provider's slots as missing in each period, with one slash each. Deposits were compared with what the market had sent.

## Finds

| Find | Effect | Outcome |
| --- | --- | --- |
| A recovery from a base before a `release` reopens a period that owes the slot. The provider has deleted the file, and the repeated `release` acts only from the next period | An honest provider is slashed | Such slots are now [waived](../docs/design/restarts.md#waived-slots), if the market repeats the release in time. A cheater whose slot is released or moved in that period then escapes too, even if the recovery lost nothing. A run confirmed that for a release, and [the voted periods](bugs/recovery/waived-cheater.md) now prevent it |
| A backup from before an earlier restart yields that restart's generation again, even beside a `--certificate` that states it | `verify` reports a fork, and running daemons refuse every validator | Fixed. If no directory, record or certificate shows the generation, only the operators can raise it |
| "Have everybody install this release" before the stop: a daemon that restarts then proves nothing | An honest provider is slashed | The step now says to keep the old daemon running |
| A node moves a restored backup to `abandoned-N/`. `recover` then ignores it, and offers to continue from genesis | The only history is not used | Fixed: `prepare` names it |
| A node whose key has applied a generation that no peer has stays in `CatchingUp`, without a cause | No remedy is named | Fixed: the wait has the reason `generation` |
| One damaged log record or snapshot makes `export` and `prepare` refuse the whole directory | A sole survivor is unusable | Documented as a limit |
| The docs named `proofledger providers`, which does not exist | | Fixed |
| `verify` called a verdict void if its certificate signed an abandoned successor | A false exit code 1 | Fixed |
| With two restarts from one generation, `verify` named the file that the later one had kept | The wrong file is called abandoned | Fixed |
| `verify --strict evidence.json handovers.json`, as the docs give it, failed after any adoption or upgrade | A false exit code 3 | Fixed |

### Abandoned successors

A file is about its first checkpoint, and the successors only link that with a certificate. `verify` now cuts off the successors that a manifest has abandoned. Without the manifest it cuts off those of every earlier generation, and exits with 3.

- *Ignoring all successors* would lose the hash links that `--strict` needs before version 5, and the link that shows a manifest to follow another history.
- *Only cutting them off* would hide two certificates for one abandoned checkpoint, which is still a fork. So the whole files of each generation are also compared with each other.

The recovery points of version 4 still count against successors, as in that release.

### Addresses in handovers

A validator that had computed a handover itself served it with the addresses from its genesis file, which no signature covers. Restart manifests had none, which is why the first runs passed.
The API now always omits them. Letting `--strict` accept them was rejected: a forged `api_url` in a file that passes is what that option exists to rule out.

## What held

| Test | Runs |
| --- | --- |
| `migrate apply` killed at each `rename`, `mkdir`, `rmdir`, `fsync` and `copy_file_range`, or given `ENOSPC` at each but `rmdir`, and run again. The old files stayed byte for byte | 53 kills, and 52 errors |
| `recover apply` on a volume with 0 to 1 MiB free | 7 sizes |
| Two bundles with split votes, a third that one validator misses, and a recovery in the grace, with 11 open challenges | Each of the four releases |
| All processes killed within milliseconds of a receipt. One validator takes no part, and the daemon never returns | Twice for each release |
| Recoveries at random times, with random survivors, an absent validator and a kill after the start | 2 seeds of 12 |
| A stop inside the handover from version 2 to 3, with a pending offer. The refusal's remedy worked | 1 |
| A migration with a scheduled adoption, a lagging validator and a deposit file in mid-run | 1 |
| A `compact` network of version 4 that the old `recover` had restarted, recovered into version 5 | 1 |
| A recovery that abandons an adoption, which the daemon and an absent validator knew | 1 |
| A deposit file of 20,000 rows that runs through a recovery which loses its first batches. It fails, with a wrong count of applied rows, and its repetition credits each row once | 1 |
| Stale, truncated and mistaken bundles, a node that never stops, a second `init`, backups from before a restart, the old binary | 1 each |

A wrong guess: three validators that restore backups from before a recovery would certify the abandoned generation. The record beside the key prevents that.

Not tested: power loss, a kill during `export`, `prepare` or the move to `abandoned-N/`, a Byzantine operator, a changed committee, `--select-operation`, `lost_history_ranges`, and large states.

## The tests that the version 5 formats replaced

| Change | As strict as before? |
| --- | --- |
| `forged_slash_beside_a_verdict_of_version_1_is_refused`, `each_field_beside_a_proof_is_checked_or_reported_as_unverified` | Stricter: they check the exact exit code |
| `fork_between_distant_checkpoints_is_reported` | It was an expected failure. It now needs `--strict`, as designed, and has a control |
| The audit accepts `insufficient_collateral` as non-final before version 4, and no cover in a period that version 1 opened | Yes. Both depend on an earlier version |
| A restart may end an epoch before a promise is due | Yes. The check `receipts` still forbids the miss |
| The cases `partial_slashes` and `verdicts_not_missing` are no longer required | They came from version 1. The audit's code for versions 1 to 4 now runs only in `migration`, which CI does not run |
| `postpone_without_cause` adds 276 rounds instead of 20, and `postpone_for_outage_without_quorum` is deleted | **No.** The bound follows the new rule, but takes the paused rounds from the checkpoints. Nothing in the audit now checks that a pause had a cause |
| The scenario `upgrade` is deleted | **No.** No audit scenario has a scheduled upgrade, or Byzantine validators and a wipe at a handover. The wipe and the kill of all at round 302 of `adoption` no longer meet a handover |
| `release` became `migration`, and its first faults moved from rounds 300, 395 and 410 to 350, 470 and 485 | Yes. The original rounds pass too, from release b134e3c |

## The audit meets the waiver

The audit's `local-epochs` scenario recovers from intact disks while the market releases slots. In one of three full runs, two of those slots were unproved in the reopened period, and the audit
reported their escape. It is right to: this recovery lost nothing. The audit's checks stay as they are. Its test allows only violations about a leaving slot in the reopened period, as the known issue's failure.
A second model reviewed that filter, narrowed it, and added the challenges of earlier periods. It still excuses slots whose move was accepted after the base, because the record does not say when that was.
[The fix](bugs/recovery/waived-cheater.md) has since deleted that filter.
