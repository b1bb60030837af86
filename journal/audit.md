# Checking the promises from outside

`proofledger bench` shares its types, cryptography and assumptions with the product, so one mistake can
pass in both. `tools/audit` was written from the brief, the user docs and `--help`, without the Rust source
or the rest of this journal. [docs/reference/audit.md](../docs/reference/audit.md) is its manual.

## The promises

Checked on every record. `tests/test_audit.py` doctors a real record at least once per check, and fails if a
check has no such case.

| Promise | Source | Check |
| --- | --- | --- |
| An honest receipt rules out a slash | brief, guarantees 1 | `receipts`: the receipted and the missing obligations are disjoint. Proofs are sent in every round up to 5 after the deadline |
| A receipted proof survives crashes, even of everyone | brief, guarantees 2 | The same, in runs that kill validators during the stampede |
| Honest validators report the same missing set | brief, guarantees 3 | `agreement` on misses, slashes and checkpoints; `shards`: one final digest over all shards |
| A (slot, period) is slashed at most once | brief, guarantees 3 | `single_slash`, with cheaters whose slots miss both proofs and challenges |
| Every truly missing proof or response is certified | brief | `cheaters`: each obligation without valid evidence is in the missing set |
| That takes at most 10 rounds | brief, guarantees 4 | `certificate_lag`, for every checkpoint; from the close if any validator is Byzantine |
| Verdicts never contradict each other in a partition | brief | `finality`: every certificate served during the run, also by isolated validators, is on the final chain |
| A stampede, a censor or a hidden challenge slashes no honest provider | brief, guarantees 5 | `honest_providers`: no miss of a valid response, or of a proof due 20 rounds before the deadline (100 with Byzantine validators, 70 in CI) |
| Deadlines are rounds, not clocks | brief, protocol | `deadlines` |
| One certificate covers a mass outage | brief | `batching`: `missing_root` and `slashes_digest` are recomputed from the full lists |
| A certificate has more than 2/3 of stake; checkpoints form a hash chain | brief, formats | `certificates`, on every certificate of every compared history |
| The ledger slashes each miss, and only after its certificate | brief, protocol | `slashes` |
| A slash burns `slash_amount` or what is left | protocol | `collateral`, against certified balances; half the providers can exhaust their collateral |
| A certified status cannot be forged, and a confirmation is final | protocol, SDK | Merkle paths on arrival; `confirmations` |
| A resubmission counts once; a filed challenge is committed | API, protocol | `challenges`; 2% of batches are sent twice |
| Verifiable answers verify; rejections are final; a bad item voids no other; stream identifiers ascend and resume anywhere | API | `answers`; each stream moves to a random validator every 5 s |
| A restarted or wiped validator catches up before it answers, signs no round twice and backfills its history | rules, storage | `recovery` |

Tried once on `devnet`, and true: the commands that it prints, `demo` (24 s), `verify` on genuine and
altered evidence, `slashes --verify`, eviction after `eviction_miss_count` periods, `add-collateral` and
`release`, and the refusal of a wrong market key, a wrong provider key, a second daemon, an unknown query
parameter and an oversized page.

Bounded catch-up memory (brief, guarantees 6) is not in the record: it is read from the returning
validator's peak resident size in the hour-long run.

Promised, but not audited: `merkle` evidence and its detection rates, registrations, market operations'
replay protection, quotas and size limits, how long results are kept, void periods (the audit counts one as
a violation), stale and corrupt disks, invalid blocks, TLS, the binary API, the slash stream, metrics, the
explorer, the Rust SDK's failover, and the latency and sizing figures.

## Limits of the independence

- The rounds in `certificate_lag` are the validators' own claims; the API exposes no blocks.
- Ed25519 is libsodium and BLS is arkworks, but the `blake3` package wraps the reference Rust implementation.
- Signatures are verified on arrival and discarded, so a record is not evidence for a third party.

## Design

An hour is 38 million items, too many to collect in one place. A shard owns a set of providers and the one
customer that challenges them, so it knows the whole truth about its slots and checks them alone. It keeps
one entry per obligation instead of one per message. Each shard fetches two or more full histories, and
together they cover every honest validator.

| Measured, on a loaded machine | |
| --- | --- |
| Driver CPU for 46,186 items, at up to 1,050/s | 15.6 s |
| One BLS certificate | 2.4 ms |
| Record of those items, with five histories | 451 KB |
| Write, read and check a record padded to 1,125,000 challenges, a 16th of the hour | 3.5 s, 830 MB |

## What the docs lacked

formats.md was enough: every encoding, signature and Merkle tree verified at the first attempt.

- The first local run hung with no error. With `--control-stdin` a node waits for its first line, and neither
  that nor the line format was documented. audit.md now has both.
- formats.md did not say how a certified status confirms a response. It does now.
- `timing` in `/v1/checkpoints` is null after a catch-up or replay, which api.md did not say. Killing every
  validator erased it for 7 checkpoints everywhere, and the lag check skipped them silently. The driver now
  samples timing during the run, and the report gives `timed_checkpoints` beside `checkpoints`.

## Runs

| Run | Validators | Faults | Proofs | Challenges | Slashes | Largest lag | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `local`, first attempt | 6 | | | | | | never started, see above |
| `local`, on 2 cores | 6 | pause, kill, kill of all, partition, wipe, censor | 9,000 | 3,852 | 2,196 | 1 from the close | 0 |
| `hour` on loopback, cut to 50 s | 5 | one validator down | 30,000 | 31,973 | 1,829 | 3 | 0 |
| `faults` on loopback, about 1/6 of the load | 13 | kill of 33.2% and of all, pause, wipe, four Byzantine behaviors | 120,000 | 73,125 | 8,214 | 1 from the close | 0 |
| `peak` on loopback, 1/8 of the load | 16 | kill of 33.2% over the deadline | 112,500 | 88,755 | 8,888 | 4 | 0 |
| `faults` on separate machines, 042f736 | 13 | all of the list below | 720,000 | 370,217 | 52,034 | 2 from the close | 0 |
| `hour` on separate machines, 042f736 | 5 | one validator down from round 50 to 35,400 | 2,000,000 | 18,120,469 | 82,782 | 4 | 0 |
| `faults` on separate machines, a7f8470 | 13 | all of the list below | 720,000 | 371,199 | 51,933 | 2 from the close | 0 |
| `peak` on separate machines, a7f8470, first attempt | 100 | | | | | | stopped after 25 s: one machine had no working network, so the planned power loss would have left no quorum |
| `peak` on separate machines, a7f8470 | 100 | power loss of 33.33% over the deadline, at up to 17,628 items/s | 900,000 | 706,279 | 72,444 | 4 | 0 |

a7f8470 is the last commit that changes the product before 0.1.0. The hour was not repeated on it.

On separate machines, each of these faults covered a deadline: power loss of 33.2% of stake, a pause, a partition, a
one-way partition, a machine replaced by an empty one, a slow disk together with a full disk, 2% packet loss and clocks
off by +5 and -7 hours, a partition without a quorum, and power loss of every validator. Two validators were Byzantine
throughout, with all four behaviors between them. The validator with the full disk stopped, and was ready within 2 s of its restart.

The validator that missed the hour was ready 2.0 s after its start, during the stampede. Its peak memory was 336 MiB,
against 321 to 331 MiB for the others.

In one shard of the `faults` run, the earliest valid proof that was lost was due 35 rounds before its
deadline. This client tries one validator at a time, so it needs more than the 20 rounds that suffice
without Byzantine validators, and well under the documented 100.

## Recovery, upgrade and provider faults, 49b9885

A model that had written none of the product ran these checks on 9bd29b7, made the first three fixes below, and repeated them
with the same seeds on 49b9885. It used the optimized `dev` build on loopback, with all runs sharing 5 cores.

Each audit had 8 periods of 4,000 slots and 100 challenges/s. Its faults, in order: a pause, a partition without a quorum, a kill,
a wipe of every honest disk in turn, a rollback by 470 rounds, a short rollback of every honest disk in turn, a partition of one
validator, and a kill of all. A fault was aimed at each deadline but the last of the second audit.

| Promise | Check | Result on 49b9885 |
| --- | --- | --- |
| Guarantees 1 to 5; a lost or stale disk signs no round twice | Audit of 7 validators, of which one censors, equivocates and votes wrongly. It ends with a kill of all and one rollback | 0 violations in 32,000 proofs and 16,803 challenges; lag 2 from the close |
| `recover` keeps certificates and history | Audit of 5 validators that ends with the loss of 75% of stake and `recover` | 0 violations in 32,000 proofs and 16,935 challenges; lag 4 |
| An outdated copy causes a wait, not a fork; a halt slashes nobody | 3 of 4 disks lost; `recover` from an old copy, then from the newest | It waits, then continues with no miss |
| 0.1.0's data, evidence and clients keep working | A loaded `merkle` network of 0.1.0 is killed with half of 998 proofs due. The nodes are upgraded, then the daemon | No new slash in 1,103 challenges and 3 periods. The history is unchanged, also after a wipe, and 19 old files verify |
| The daemon loses no intact slot | Damaged, deleted and hung state files; moved, swapped and hung slot files; read errors; 1,500 metrics connections; a blocked log | No miss, except as listed below |

| Fault on 9bd29b7 | Fix |
| --- | --- |
| `index` no longer wrote `trees-v1/SLOT`. A daemon whose trees were linked by that name hashed 1 GiB, and missed a deadline 20 rounds after its start | f2a0b1b |
| A full log pipe blocked the daemon, and every slot was slashed | 0b2939a |
| `newer_state` named a peer with the same outdated copy, instead of the survivor | 999fc9b |
| One hung tree slashed its slot in every period | d89ba56 |
| SIGHUP ended the provider daemon | After the repeat, with a test |

Not fixed:

- A hung slot file with an intact, unindexed copy was slashed for two periods of 6 s before the copy was used.
- The daemon does not warn of a halted chain while more than 1/3 of stake answers. `provider status` does.
- A full log pipe still blocks a validator, which then reports that it is not ready.

Not checked: catch-up memory (guarantee 6), loss of unsynced writes, `recover --exclude`, and the capacity figures.

## Protocol version 2 and the upgrade, 4f06bfd

A model that had written none of the product extended the audit from the docs alone. formats.md lacked the checkpoint
extension and handovers. Once it had them, every version 2 format verified at the first attempt.

| Promise | Source | Check |
| --- | --- | --- |
| A late announcement postpones the deadline, by no more than needed; no period is void | protocol | `deadlines`, `postponement`, `cheaters`. The API exposes no announcement, so the slashes of the same commit date it to one checkpoint interval |
| One response answers a whole opening, and each challenge keeps its verdict | protocol | `openings`; `receipts` and `cheaters` apply an opening's response to each of its challenges |
| A slot costs one response per interval; a deadline is never before its published bound | protocol | `response_load`, `response_deadlines` |
| Nobody owes a slot without accepting it; the last moves of version 1 become offers | protocol, market | `ownership`, `offers`, `acceptances` |
| Uncovered slots are released in a fixed order and offered back; a shortfall becomes debt | protocol | `ownership`, `offers`, `debt`, `collateral` |
| Verdicts tell proved from not owed, and slashes have times and proofs | protocol, formats | `verdicts`, `slash_times`, `batching` |
| Version 2 starts in the scheduled period, and history stays valid | upgrading, epochs | `epochs`; every other check spans the boundary and the change of binary |

Not audited: overload by other clients, seed derivation, `duplicate_key`, `cancel_upgrade`, lack of support for a version, and clients of 0.1.0.

The collateral of the workload changed. Half the providers held 250, which version 2 would cut to two slots each. They
now hold half a slash more than their slots need, and a quarter of them lack cover for two slots.

Runs used the optimized `dev` build on loopback, two or three at a time on 4 cores.

| Scenario | Proofs | Challenges | Slashes | Largest lag | Violations |
| --- | --- | --- | --- | --- | --- |
| `release` | 18,919 | 10,722 | 2,867 | 1 from the close | 0 |
| `upgrade` | 14,822 | 8,339 | 2,433 | 1 from the close | 0 |
| `postponement`, by 18 rounds | 11,201 | 6,930 | 1,971 | 1 from the close | 0 |
| `local` | 8,303 | 3,794 | 1,852 | 1 from the close | 0 |
| `local-upgrade` | 1,166 | 752 | 218 | 3 | 1, the first below |

Variants of `upgrade` passed on 1d0c499 with these faults at the boundary: nine restarts in 7 s, a partition without a quorum,
three wipes in turn, a wipe with a pause, and a validator that was down for 470 rounds at up to 1,765 items/s.

| Failure | Cause |
| --- | --- |
| A validator that restarted across the boundary was `ready` at the closing checkpoint, with a later one certified | The product. It was ready 7 ms after it began to catch up on 22 commits of the new epoch |
| An offer had no cause | The model. It dated a release near a deadline by the slot's lack of an owner, which lack of cover causes too. It now also looks for the offer, and reports an offer that outlives its release |
| 8 honest responses were missed while rounds advanced for 25 s without certificates | The driver. It distrusted a censor's receipt only after a newer certified status, although guarantee 5 requires that for a stale status too. With that, the run passed, and postponed 75 rounds |
| A provider owed a slot whose acceptance was rejected with `insufficient_collateral` (`release`, ec773c6) | The model and api.md, which called that final. The block logs show that the equivocator proposed an earlier copy again after a deposit. The model now allows that only in the period of a deposit |

## Protocol version 3

A model that had written none of the product extended the audit from the docs alone, and wrote this section. Every format of
version 3 verified at the first attempt: compact trees, fragment headers, promises, checkpoint and challenge timing, and the adoption.
It read Rust source only to explain the first two failures below, and to plant one bug.

| Promise | Source | Check |
| --- | --- | --- |
| Covered evidence is never missed, whoever issued the receipt | guarantees 1 and 2 | `certified_receipts`. Each receipt's signatures and Merkle paths are verified on arrival, and its coverage against certified checkpoints |
| Witnesses promise only within their limits, and an honest author's receipt covers | streams | `promises` |
| Exactly the valid `compact` evidence counts | protocol, formats | `cheaters`, `honest_providers`. Slots are real files, and a forger inverts one pseudorandom bit of its openings |
| A deadline passes only once it is settled, moves only later and within its limits | protocol | `deadlines`, `postponement`, `response_deadlines` |
| A healthy network closes at the deadline, and a restart delays that by at most 40 rounds | guarantees 4 | `close_delay` |
| No two periods share a seed; a miss names its provider | protocol | `seeds`, `verdicts` |
| A `challenges` body is the same as its single challenges | formats | `challenges`: the first request has the one form, and retries and duplicates have the other |
| Version 3 and `compact` start in their scheduled periods | upgrading, market | `epochs` |

Not audited: `merkle` evidence, bodies with several proofs, seed derivation, the limits on new openings, loss of unsynced writes, and
a Byzantine author that collects promises and then poisons its fragment.

### Making a broken promise visible

The driver used to resend whatever a status showed as uncounted 7 rounds after its receipt. That would repair a broken promise
before any check saw it. It now never resends after an honest or covering receipt.

Faults at fixed rounds seldom fell between a receipt and the listing of its fragment. A fault can now follow a certified receipt at
once. In `crashes`, that raised the obligations that were still uncounted 16 rounds after their receipt from 19 to 96, in one run each.

To test the whole chain, `crashes` ran on a binary with the planted bug `promise_is_not_restored`. It reported 74 receipted obligations
as missing.

### Failures

| Failure | Cause |
| --- | --- |
| An honest validator rejected a valid acceptance of a certified offer as `unknown_offer`, which is final. The provider lost the slot for a period | The product. A validator that is cut off stays `ready` for about 2 s, and had not seen the offer. It now answers `future_sequence`. The same model made this fix |
| A run had no receipt from its censor, so it did not test censorship | The driver. The censor forges certified receipts, and the client discarded the whole answer. A fifth of the requests now ask only for a plain receipt |
| 45 wrong balances in `overload` | The driver. It compared balances of a period that opened after it had fetched the slashes |
| epochs.md named a new version as the only cause of an epoch | The docs. Adopting `compact` is another |

### Runs on cc3fd74

These used the `dev` build on loopback, all six at once, on 17 cores that other work shared. *Receipted* counts proofs and responses with an
honest validator's receipt. *Covered* counts proofs and challenges with a covering certified receipt.

```sh
.ci/audit    # local and local-upgrade
python -m tools.audit run tools/audit/scenarios/NAME.toml --directory NAME    # adoption also takes --old-binary
```

| Scenario | Faults | Proofs | Challenges | Receipted | Covered | Overdue promises | Postponed rounds | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crashes` | 13 | 28,194 | 14,085 | 33,775 | 19,065 | 95 | 10 | 0 |
| `byzantine` | 5 | 14,771 | 7,594 | 17,613 | 11,793 | 334 | 421 | 0 |
| `overload` | 4 | 17,441 | 7,193 | 20,034 | 6,785 | 0 | 668 | 0 |
| `adoption` | 6 | 12,575 | 6,765 | 14,066 | 4,588 | 0 | 0 | 0 |
| `local` | 5 | 8,268 | 3,783 | 8,871 | 4,819 | 34 | 0 | 0 |
| `local-upgrade` | 2 | 1,882 | 1,236 | 2,445 | 125 | 0 | 0 | 0 |

`release`, `upgrade` and `postponement` passed once, on an earlier build with the fix of 41e6067. The scenarios for separate machines were not run in version 3.

In `overload`, 1,180 obligations with valid evidence were missing. All were proofs that became due less than 20 rounds before their last deadline, or
after it, which no guarantee covers. In an earlier run that was examined, the driver's own send queue had held each such proof until its period closed.

### Runs on 99662b0

A model that had written none of the product ran each scenario once, with the `dev` build on loopback, all three at once on 8 cores.

| Scenario | Faults | Proofs | Challenges | Receipted | Covered | Overdue promises | Postponed rounds | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crashes` | 13 | 28,178 | 14,039 | 33,606 | 18,961 | 44 | 10 | 0 |
| `byzantine` | 5 | 14,754 | 7,416 | 17,273 | 11,417 | 453 | 413 | 0 |
| `overload` | 4 | 16,580 | 6,060 | 17,210 | 5,996 | 0 | 514 | 0 |

`overload` counted 2,304 `late_misses`, against 1,180 on cc3fd74 with more cores. `honest_providers` found that no guarantee covers them.

A third run, on d333c95, had 2,013. Its record shows the lead of each, from the round in which the proof was due to the period's last deadline:

| Lead, rounds | Valid proofs | Missing |
| --- | --- | --- |
| Below 0 | 1,255 | 1,255 |
| 0 to 4 | 896 | 758 |
| 5 or more | 13,365 | 0 |

Honest validators rejected 2,010 of them as `too_late`, and the driver never sent the other three. None had a receipt, and no valid response was missed. So no
promise covers any. The scenario aims its stampede up to 5 rounds past the deadline, and follows each postponement. The count therefore varies by period, from 399 to 886 in this run.
The two earlier records were not kept.

### Runs on 024f712

A model that had written none of the product ran each single-machine scenario once, with the release build on loopback. Up to three ran at a time, on 4 cores
each, beside other work. `adoption` and `release` ran without `--old-binary`, so they test the change of protocol version but not of the binary.

| Scenario | Faults | Proofs | Challenges | Receipted | Covered | Overdue promises | Postponed rounds | Largest lag | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crashes` | 13 | 28,145 | 14,146 | 33,666 | 19,100 | 60 | 10 | 3 | 0 |
| `byzantine` | 5 | 14,887 | 7,535 | 17,787 | 11,529 | 354 | 421 | 1 | 0 |
| `overload` | 4 | 17,004 | 6,677 | 19,684 | 7,800 | 0 | 668 | 4 | 0 |
| `postponement` | 3 | 11,192 | 6,919 | 13,056 | 7,797 | 285 | 15 | 1 | 0 |
| `local` | 5 | 8,310 | 3,777 | 8,896 | 4,956 | 6 | 0 | 1 | 0 |
| `local-upgrade` | 2 | 1,872 | 1,234 | 2,403 | 127 | 0 | 0 | 3 | 0 |
| `upgrade` | 5 | 14,845 | 8,318 | 18,893 | 0 | 0 | 0 | 1 | 0 |
| `adoption` | 6 | 12,624 | 6,785 | 14,177 | 4,406 | 0 | 0 | 3 | 0 |
| `release` | 7 | 18,942 | 10,718 | 24,491 | 0 | 0 | 0 | 1 | 0 |

| Guarantee | Checks | Not covered |
| --- | --- | --- |
| 1. Receipts | `receipts`, `certified_receipts`, `promises` | Authors that poison or reorder fragments; `merkle` evidence |
| 2. Crashes | The same, and `recovery` | Loss of unsynced writes; stale disks |
| 3. Agreement, one slash | `agreement`, `finality`, `single_slash`, `slashes` | Forged attestations |
| 4. Certificates within 10 rounds | `cheaters`, `certificate_lag`, `close_delay` | More than 8 validators; the design's peak load |
| 5. Censorship | `honest_providers` | The SDK and `provider run`, because the audit has its own client |
| 6. Catch-up memory | None | All of it |
| 7. Overload | `postponement`, `honest_providers` | Isolation from other clients |

The same model reviewed two commits by reading.

- 024f712 changes no rule for accepting or committing a block. A skipped sweep stays due, and `advance` follows every poll, so sweeps, equivocation
  proofs and rebroadcasts wait at most one iteration. The review found no loss of safety or liveness.
- e1a22d1 keeps every assertion, timeout and workload, and restores the files only after the period's closing certificate. Its barrier does remove the
  incidental coverage of commands that read from a ready but lagging validator.
