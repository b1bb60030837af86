# Bugs

Each entry records one bug: who found it, how it showed, its cause, the fix, its test and its cost.
`tools/check-docs.py --write` generates this index.

## api

- [During a backfill, two queries answered with a null provider or customer](api/absent-owner-during-backfill.md)
- [Many providers together exceeded `max_buffered_bytes`, and idle connections slowed the next one](api/api-memory-totals.md)
- [One validator grew a daemon to 2 GiB in 4 s](api/buffered-responses.md)
- [A flood of new connections exceeds its share of CPU time (open)](api/connection-flood-exceeds-its-share.md)
- [The explorer omitted extents and refunds, and misreported restarts](api/explorer-omissions.md)
- [`history` showed no slash for a period that was slashed later](api/history-before-challenge-closes.md)
- [Queries of the history hung on a frozen disk](api/history-query-hangs.md)
- [A validator that lagged by seconds was `ready`](api/lagging-validator-is-ready.md)
- [A newline before the HTTP/2 preface disabled the memory limits](api/newline-before-preface.md)
- [A validator that lags behind a key gives a final rejection](api/premature-key-rejection.md)
- [A ready validator denied verdicts that it had skipped](api/ready-before-history-is-stored.md)
- [The mempool dropped a timely response as a copy](api/response-dropped-as-copy.md)
- [A restarted observer was ready with an old or empty ledger](api/restarted-observer-is-ready.md)
- [SIGTERM cut open requests, and ended streams without an error](api/shutdown-cuts-requests.md)
- [A restarted daemon asked every validator for the slot of each open challenge](api/slot-queries-after-restart.md)

## commands

- [After a recovery, commands printed the abandoned history](commands/abandoned-history-as-current.md)
- [Applying an `assign` file again created every slot twice](commands/assign-file-applied-twice.md)
- [`market assign` ignored `compact_commitment`](commands/assign-ignores-compact-column.md)
- [`market assign` misjudged rows with several commitments](commands/assign-misjudges-rows-with-several-commitments.md)
- [`market assign` took a commitment that version 3 cannot open](commands/assign-takes-keyed-column-in-version-3.md)
- [The list of challenges silently omitted those of version 1](commands/challenge-list-omits-version-1.md)
- [One lying validator could grow a daemon by 500 MiB through its cleanup](commands/cleanup-collects-endless-list.md)
- [A concatenation of two CSV exports lost the first](commands/concatenation-drops-rows.md)
- [A corrected row of a named deposit file was paid again](commands/corrected-deposit-paid-again.md)
- [After a failed sync, a repeated download left a corrupt file](commands/corrupt-file-after-failed-sync.md)
- [Amounts with a decimal comma were misread](commands/decimal-comma.md)
- [A deposit exited with 1 if only its output failed](commands/deposit-fails-on-its-output.md)
- [A deposit file that was repeated without the journal paid twice](commands/deposit-repeated-without-journal.md)
- [A download stored a truncated or zeroed file, and reported success](commands/download-of-a-forged-slot.md)
- [`provider drain` passed on a stale list of slots](commands/drain-on-a-stale-list.md)
- [An endless list from one validator hung `fetch_all`](commands/endless-list.md)
- [An applied deposit was reported as rejected, and an old batch blocked its journal](commands/forgotten-result-reported-rejected.md)
- [The advice for a new network that waits for `operator` kept it halted](commands/founding-advice-loops.md)
- [A deposit was paid twice after its terminal had hung up](commands/hangup-deposit-paid-again.md)
- [One validator hid a slash from `history` and `explain`, or made them fail](commands/history-trusts-absent-slash.md)
- [Rows of `index` gave a founder on release 0.3.0 commitments that nobody could prove](commands/keyed-commitment-in-version-3-genesis.md)
- [A command downloads a list from nearly every validator on a slow link](commands/lists-on-slow-downlink.md)
- [After `recover`, a lost operation was reported as applied](commands/lost-operation-reported-applied.md)
- [A market file never completed on a slow uplink](commands/market-file-on-slow-uplink.md)
- [`move` named a false owner](commands/move-reports-false-owner.md)
- [A named `schedule-upgrade` or `adopt-compact` failed when it was repeated later](commands/named-command-fails-after-it-took-effect.md)
- [One validator emptied the verified billing export](commands/one-validator-truncates-the-export.md)
- [Holders lost signatures, and a cancelled proposal was "applied"](commands/operation-files.md)
- [Commands replaced a key, dropped modes, and took a link for a stored file](commands/outputs-replace-other-files.md)
- [`slashes --period` was empty just after the period's certificate](commands/period-export-before-its-slashes.md)
- [A payment from the Python guide was credited again by the commands](commands/python-reference-paid-again.md)
- [`market` applied a row that it reported as rejected](commands/rejected-row-applied.md)
- [A repeated `assign` file created a slot again after a move](commands/repeated-assign-creates-slot.md)
- [The replacement of unkeyed slots fails for files that are named by slot](commands/replacement-rows-of-numbered-files.md)
- [The documented resume of a deposit file paid twice](commands/resume-deposits-twice.md)
- [A resumed `assign` took another customer's slot](commands/resumed-assign-takes-slot.md)
- [A resumed file of releases undid a later command](commands/resumed-file-undoes-later-command.md)
- [`rotate-market-key` silently dropped the journal](commands/rotation-drops-journal.md)
- [The example of `rotate-market-key` overwrote the old key](commands/rotation-example-overwrites-key.md)
- [CSV rows were numbered by text line](commands/rows-numbered-by-line.md)
- [Rows of `market` had no visible result](commands/rows-without-a-result.md)
- [Repeating a second copy gave an unrelated slot to its customer](commands/second-copy-takes-first-slot.md)
- [After `slash_amount` rose, `explain` omitted a slash and `verify` refused it](commands/slash-after-a-raised-amount.md)
- [Slashes could not be read on a slow downlink](commands/slash-pages-on-slow-downlink.md)
- [An unquoted `1,500` was read as 1, and a total as a payment](commands/split-amount-and-total-row.md)
- [Two operators' commands gave a row two slots, and reverted a quota](commands/stale-plan-applies.md)
- [`market statement` aborted for the period of a migration](commands/statement-after-migration.md)
- [`status` failed on a healthy chain if round trips differed](commands/status-fails-on-unequal-links.md)
- [`provider status` could lack the last challenge of a slot that was no longer listed](commands/status-lags-behind-slot-list.md)
- [A stray quote swallowed CSV rows, and `0,1,000,` deposited 1](commands/stray-quotes-and-split-numbers.md)
- [A forged file could make `verify` show "Valid verdict"](commands/terminal-escapes.md)
- [An isolated validator served newest-first pages without `Proofledger-Stale`](commands/unmarked-descending-page.md)
- [Any validator could write 7 GiB an hour, and forged lines, into every daemon's log](commands/validator-text-in-logs.md)
- [`verify` accepted an evidence file with an altered `version`](commands/verify-ignores-version.md)
- [`verify` misses some forks, and some forged slashes of protocol version 1 (partly open)](commands/verify-misses-forks-and-forged-slashes.md)
- [`verify` and `report` passed what they had not proved](commands/verify-passes-what-it-has-not-proved.md)
- [Across a recovery, `--follow` skipped slashes, and waits hung or returned another verdict](commands/waits-across-a-recovery.md)

## consensus

- [Fetch answers repeated the withheld history](consensus/answers-repeat-withheld-ancestors.md)
- [A candidate dropped blocks while it fetched fragments, and was never ready](consensus/candidate-drops-blocks.md)
- [The verdicts that closed an epoch could not be verified](consensus/closing-checkpoint-without-certificate.md)
- [A validator aborted if it might not lower its priority](consensus/denied-nice-call-aborts.md)
- [Empty blocks were not counted against the retained bytes](consensus/empty-blocks-fill-memory.md)
- [`provider status` reported an eviction that did not happen](consensus/false-eviction.md)
- [A slow link's fetch window moved from peer to peer](consensus/fetch-window-moves-between-peers.md)
- [Too few fragment requests were in flight for a catch-up](consensus/few-fragment-requests-in-flight.md)
- [Byzantine authors delay a close with evidence that witnesses must forward](consensus/filled-windows-delay-close.md)
- [A very large `write_timeout_ms` disabled the API](consensus/large-write-timeout.md)
- [The mempool had no total limit](consensus/mempool-without-a-total-limit.md)
- [A repaired validator's votes stayed suspect](consensus/offenders-distrusted-for-ever.md)
- [One author's overdue fragments stalled the evaluator](consensus/overdue-fragments-stall-evaluator.md)
- [A revealed history paused commits](consensus/revealed-history-pauses-commits.md)
- [Distant validators fell behind again after each late close](consensus/slow-rounds-relapse.md)
- [Each small key had a whole equivocation budget](consensus/small-keys-multiply-equivocation-budget.md)
- [A snapshot of many small segments took a round trip for each](consensus/small-segments-slow-a-snapshot.md)
- [The latency of a disk closed the congestion windows](consensus/sync-latency-closes-windows.md)
- [Oversized vote bitmaps cost CPU time that no budget covered](consensus/vote-bitmaps-cost-cpu.md)
- [A coalition that withheld fragments delayed a certificate](consensus/withheld-fragments-delay-certificate.md)

## deadlines

- [On a slow uplink a batch of acceptances never completed](deadlines/acceptances-fill-uplink.md)
- [A burst every 8 s kept deadlines paused](deadlines/bursts-sustain-a-pause.md)
- [Colluding customers could exclude every other customer](deadlines/colluding-customers-exclude-others.md)
- [One customer got every slot of an honest provider slashed](deadlines/customer-slashes-honest-provider.md)
- [Three delayed proofs a second sustained a saturation](deadlines/delayed-proofs-sustain-saturation.md)
- [A disk that slowed between two periods was slashed](deadlines/disk-slows-between-periods.md)
- [A validator whose uplink was full moved no deadline](deadlines/full-uplink-moves-no-deadline.md)
- [Heartbeats and the opening stream filled API uplinks that had sufficed for release 0.4.0 (partly open)](deadlines/heartbeats-fill-api-uplinks.md)
- [Joiners and new disks ended the pause of an outage](deadlines/new-validators-end-a-pause.md)
- [Wrong slashes and delays that the pause rule leaves (open)](deadlines/open-limits-of-the-pause.md)
- [An opening published the next period's seed](deadlines/opening-publishes-next-period-seed.md)
- [Uplinks that delivered nothing through a period's end cost its proofs](deadlines/outage-through-end-of-period.md)
- [Outages that gave a validator no late sample slashed honest providers](deadlines/outage-without-late-samples.md)
- [After a short outage the daemons' own polling kept the uplinks full](deadlines/polling-sustains-halt.md)
- [The daemon deferred its proofs for up to half a period](deadlines/proofs-deferred-for-half-a-period.md)
- [A daemon with many slots and little CPU missed its responses](deadlines/proofs-starve-responses.md)
- [Validators judged their uplink by the providers alone](deadlines/provider-outage-counts-as-saturation.md)
- [A provider that reached only a minority of stake was slashed for its backlog of responses](deadlines/response-backlog-at-a-minority.md)
- [Responses waited behind proofs on a slow uplink](deadlines/responses-wait-behind-proofs.md)
- [Saturation ended after 10 minutes of an outage](deadlines/saturation-ends-before-the-outage.md)
- [A served heartbeat sample hid the outage of the other](deadlines/served-sample-hides-an-outage.md)
- [A validator with little stake could not carry a provider, on idle links](deadlines/small-validator-cannot-carry-a-provider.md)

## ledger

- [The challenge allowance kept the size of an earlier committee](ledger/allowance-of-an-earlier-committee.md)
- [One faulty validator slowed the rounds with approvals](ledger/approvals-slow-the-rounds.md)
- [A committee change moved a published deadline earlier](ledger/committee-change-shortens-a-window.md)
- [An acceptance that had taken effect got the final rejection `unauthorized_key`](ledger/final-rejection-of-an-effective-acceptance.md)
- [A made-up tuple root passed every proof without the file](ledger/made-up-tuple-root.md)
- [Old misses evicted a slot after one more](ledger/old-misses-evict-after-one.md)
- [Five limits of the rules that stay (open)](ledger/open-rules.md)
- [The market key could fill every validator's state](ledger/oversized-operations-are-retained.md)
- [A withdrawal before a raise of `slash_amount` caused debt](ledger/withdrawal-before-a-raise-causes-debt.md)

## provider

- [The queue of a healthy hard disk was taken for a hang](provider/busy-disk-taken-for-hung.md)
- [`commitment` printed the commitment of no file](provider/commitment-of-a-changing-file.md)
- [The daemon never repeated a failed write of its committee file](provider/committee-file-not-repeated.md)
- [Every user could read the masking keys of `compact` files](provider/compact-trees-world-readable.md)
- [A small file that was corrected after a wrong restore was ignored for minutes](provider/corrected-small-file-ignored.md)
- [The daemon could not exit while a mount hung, and its successor was refused](provider/daemon-cannot-exit-on-hung-mount.md)
- [The daemon's slash metrics stayed wrong](provider/daemon-slash-metrics-stay-wrong.md)
- [The daemon wrote to whichever directory had the path of its state](provider/daemon-writes-by-path.md)
- [Beside a dead mount, one slow read of a healthy disk lost its challenge](provider/dead-mount-blocks-retries.md)
- [A request waited for a worker of a dead mount, beside a healthy copy](provider/dead-mount-hides-a-copy.md)
- [A dead state disk cost proofs under a limit of 30 tasks](provider/dead-state-disk-under-task-limit.md)
- [After its workers died, the daemon lost its lock and some receipts](provider/dead-workers-drop-the-lock.md)
- [Intact files were slashed when their directory returned to a former name](provider/directory-returns-to-former-name.md)
- [A link to a subdirectory made its challenges wait for all proofs](provider/directory-task-hides-challenges.md)
- [After a recovery, a running daemon refused every download](provider/downloads-expire-after-a-recovery.md)
- [One download of four hung files got all intact slots slashed](provider/downloads-of-hung-files.md)
- [Files with an equal fingerprint displaced the path of an intact file](provider/equal-fingerprints-displace-path.md)
- [`ProviderSlotsEvicted` fired after a restart](provider/eviction-alert-after-restart.md)
- [Past evictions were judged by the present `eviction_miss_count`](provider/evictions-by-todays-parameter.md)
- [A restart forgot where the daemon had found its files](provider/found-copy-forgotten-at-restart.md)
- [A disk that blocked writes got its readable tuple slots slashed](provider/frozen-disk-exhausts-workers.md)
- [Files that were restored at the paths of a hung mount were never used](provider/hang-belongs-to-a-path.md)
- [A hung copy of a summary blocked the proof of an intact file](provider/hung-copy-blocks-a-proof.md)
- [Hung files cost the intact slots of another directory when the CPU was short](provider/hung-files-drain-the-workers.md)
- [Four hung files cost the challenges of their whole subdirectory](provider/hung-files-starve-their-directory.md)
- [A hung state disk blocked `index` and `scrub` without a timeout](provider/hung-state-disk-blocks-commands.md)
- [Rows of `provider index` gave files a second slot](provider/index-gives-second-slot.md)
- [One validator could falsify `provider index`](provider/index-trusts-one-validator.md)
- [A proof waits for a full hash if its tree and its summary are lost (partly open)](provider/lost-tree-needs-full-hash.md)
- [A provider passed `compact` with leaves that nobody could unmask](provider/mask-key-not-recorded.md)
- [A space in a mount point let a hung disk take an intact one's workers](provider/mount-point-with-space.md)
- [Lookups of host names took a daemon's whole task limit](provider/name-lookups-take-task-limit.md)
- [A moved file whose name was another slot's number was never searched](provider/numbered-file-never-searched.md)
- [A pending offer with a wrong size hid the file of an owed slot](provider/offer-with-wrong-size-hides-owed-file.md)
- [One loss destroyed all summaries of a tuple tree, and left the file](provider/one-loss-destroys-tuple-summaries.md)
- [A power loss soon after the start on a copied directory corrupted it](provider/power-loss-after-copy.md)
- [`provider status` lagged without saying so, and the check before a deletion omitted offers](provider/provider-status-lags.md)
- [One validator aborted `provider status`, or made it print false slashes and old offers](provider/provider-status-trusts-one-validator.md)
- [The daemon accepted an offer whose file was outside the slot directories](provider/refused-offer-accepted.md)
- [After a directory was renamed, challenges waited for a read of every file](provider/renamed-directory-is-read-first.md)
- [The download server sent one customer another's bytes](provider/renamed-file-leaks.md)
- [A moved file got the commitment of the file whose inode it reused](provider/reused-inode-names-another-file.md)
- [The pause between scans outlasted the response window](provider/scan-pause-spans-a-deadline.md)
- [`scrub` accepted a digest as the commitment of a `compact` slot](provider/scrub-ignores-the-scheme.md)
- [`scrub` omitted accepted offers](provider/scrub-omits-accepted-offers.md)
- [One validator chose the content that `scrub` checked for a challenged slot](provider/scrub-trusts-one-validator.md)
- [Slow disks at all validators slash honest providers](provider/slow-disks-throttle-sessions.md)
- [A mount with a high latency was slashed beside a fast disk](provider/slow-mount-keeps-few-workers.md)
- [The daemon served a replaced key, and exited with its current one](provider/stale-account-is-trusted.md)
- [`provider status` failed for good after a lost range of the history](provider/status-fails-after-a-lost-range.md)
- [A restart deleted the tree of an accepted offer](provider/tree-of-accepted-offer-deleted.md)
- [Two files with one salt replaced each other's tree](provider/trees-share-a-salt.md)
- [Acceptances without collateral blocked the offers, and were sent after their files were gone](provider/undecided-acceptance-blocks-offers.md)
- [A wrong key gave no exit while the provider owed nothing](provider/wrong-key-without-slots.md)
- [One wrong read during the first hash hid a file until a restart](provider/wrong-read-hides-a-file.md)

## recovery

- [A backup of an abandoned history served its verdicts until it heard from a peer](recovery/abandoned-backup-serves-at-start.md)
- [Replayed blocks of an abandoned history halted the chain](recovery/abandoned-blocks-halt-chain.md)
- [A certificate of an abandoned history stopped every validator](recovery/abandoned-certificate-stops-validators.md)
- [A peer served an abandoned history to a new disk](recovery/abandoned-snapshot-changes-verdicts.md)
- [A validator that was absent at its removal never learned that it had left](recovery/absent-leaver.md)
- [`apply` held three copies of the log in memory](recovery/apply-memory.md)
- [After a stop for a fork, the backfill never ended](recovery/backfill-from-abandoned-digest.md)
- [A restored backup can forget a promise unnoticed](recovery/backup-forgets-promise.md)
- [A ready validator served the verdicts of an abandoned history](recovery/backup-from-abandoned-history.md)
- [Correcting a clock did not end the wait for a cutoff](recovery/corrected-clock-blocks-recovery.md)
- [A validator that crashed while it joined never started again](recovery/crash-while-joining.md)
- [Abandoned blocks from clocks that were ahead stayed valid](recovery/cutoff-depends-on-lost-clocks.md)
- [A script once found no cutoff file after a recovery](recovery/cutoff-file-follows-readiness.md)
- [An abandoned snapshot within two rounds of the cutoff stayed valid](recovery/cutoff-misses-first-rounds.md)
- [One damaged record made the only surviving directory useless](recovery/damaged-sole-survivor.md)
- [A deadline passed before daemons had noticed a recovery](recovery/deadline-passes-before-poll-after-recovery.md)
- [`recover --discard-unevaluated` voided a receipt that a survivor held](recovery/discard-voids-held-receipt.md)
- [`disk_used_bytes` omitted the data of an abandoned history](recovery/disk-gauge-omits-abandoned-data.md)
- [A second recovery made validators forget the first cutoff](recovery/earlier-cutoff-forgotten.md)
- [An excluded validator split the agreement on a cutoff](recovery/excluded-validator-splits-cutoff.md)
- [Replacing a proposal raised a false alert of a duplicate key](recovery/false-duplicate-key.md)
- [`slashes --follow` skipped slashes across `recover`](recovery/follow-across-recover.md)
- [`verify` reported an updated genesis file as abandoned](recovery/genesis-reported-as-abandoned.md)
- [A client avoided an honest validator whose copy was answered first](recovery/honest-validator-overtaken.md)
- [`recover` gave every validator the same checksum seed (partly open)](recovery/import-shares-checksum-seed.md)
- [A Byzantine participant raised the cutoff and forked a survivor](recovery/inflated-cutoff-forks.md)
- [A fork that an earlier release had stored was still served](recovery/inherited-fork-is-served.md)
- [An interrupted `recover` lost the own directory](recovery/interrupted-import.md)
- [A joined validator never started again after a backup from before a recovery](recovery/joined-validator-on-an-abandoned-backup.md)
- [A late `recover` advised stopping a chain that had resumed](recovery/late-import-advises-a-halt.md)
- [A validator that returned after a recovery set aside the only copy of verdicts](recovery/late-validator-hides-verdicts.md)
- [An updated genesis file made a validator discard the manifest that it had applied](recovery/later-handover-discards-manifest.md)
- [One restored backup replaced the recovered chain](recovery/longer-abandoned-history-replaces-chain.md)
- [A client's market operations failed for good after a recovery](recovery/market-sequence-kept-after-recovery.md)
- [`migrate` accepted backups from before an earlier migration](recovery/migration-accepts-backups.md)
- [A new key inherited the marker of the key that it replaced](recovery/new-key-inherits-marker.md)
- [Nodes of a closed epoch waited without a reason, and `recover` refused them](recovery/no-recovery-wait-after-epoch.md)
- [An observer ran with the key of a validator that had joined](recovery/observer-with-joined-key.md)
- [A survivor that was catching up from an earlier epoch halts `recover` (open)](recovery/old-epoch-survivor-halts-recovery.md)
- [A validator with a slow disk served an old certificate as the latest](recovery/old-latest-certificate-unmarked.md)
- [A block whose parents were lost halted `recover`](recovery/orphan-block-halts-recover.md)
- [A participant that the others overtook counted as a lost disk](recovery/overtaken-participant-counts-as-lost.md)
- [A quorum on backups of the current period certified a second history](recovery/recent-backups-fork.md)
- [An address record made the validator's other address undialable](recovery/record-restricts-unchanged-address.md)
- [`recover` confirmed a checkpoint that the log lacked](recovery/recover-confirms-unreached-checkpoint.md)
- [After a committee change, `recover` dropped the certificates that it was given](recovery/recover-drops-certificates.md)
- [`recover` used a generation that its own genesis file showed](recovery/recover-ignores-genesis-file.md)
- [`recover` read one certificate per file](recovery/recover-ignores-slash-certificate.md)
- [`recover` imported a directory that was marked as abandoned](recovery/recover-imports-abandoned-source.md)
- [`recover` imported a damaged copy](recovery/recover-imports-damaged-copy.md)
- [`recover` refused a node that had caught up with two survivors](recovery/recover-refuses-caught-up-node.md)
- [The chain halted after `recover` from commits that could not be evaluated](recovery/recover-without-fragments.md)
- [No round started after `recover` from a replaying survivor](recovery/recover-without-head-blocks.md)
- [A recovery from before a committee change got honest providers slashed](recovery/recovery-before-a-handover.md)
- [A recovery disabled a pending candidate for good](recovery/recovery-disables-candidate.md)
- [Operators who ran `recover` in turn got no cutoff](recovery/recovery-skips-cutoff.md)
- [A recovery slashed a provider for a challenge that it had answered](recovery/reopened-challenge-of-a-deleted-file.md)
- [A survivor kept a replaced cutoff, and the chain halted for good](recovery/replaced-cutoff-kept.md)
- [A replaced disk blocked the rollback in version 2](recovery/replaced-disk-blocks-rollback.md)
- [A recovery that relies on restored backups got no cutoff (partly open)](recovery/restored-backups-skip-cutoff.md)
- [After `recover`, an old number named another slash, slot or provider](recovery/reused-identifiers.md)
- [A second cutoff made honest validators discard the continued chain](recovery/second-cutoff-discards-chain.md)
- [A second `recover` could import verdicts that the first had abandoned](recovery/second-recover-joins-abandoned-verdicts.md)
- [A quorum on simultaneous backups certifies a second history](recovery/simultaneous-backups-fork.md)
- [A Byzantine participant split the agreement on a cutoff (partly open)](recovery/split-agreement-on-cutoff.md)
- [A needed supporter that stopped just before an upgrade halted the chain](recovery/supporter-stops-before-upgrade.md)
- [A running client did not follow every recovery](recovery/undone-epoch-in-clients.md)
- [`recover` voided a receipt whose proof a survivor held](recovery/unpromised-fragment-after-recover.md)
- [`schedule-upgrade` did not name a provider whose new slots it would release](recovery/upgrade-shortfall-not-named.md)
- [Honest validators adopted different times for a cutoff, and waited for each other (partly open)](recovery/validators-adopt-different-cutoff-times.md)
- [`explain` and `verify` accused an honest validator after `recover`](recovery/voided-receipt-accuses-a-validator.md)
- [A recovery that lost nothing let a cheater escape](recovery/waived-cheater.md)

## sdk

- [At the end of a period, a batch with an unknown slot was given up as undecided](sdk/batch-given-up-at-a-periods-end.md)
- [One call filed two challenges after a long outage](sdk/challenge-filed-twice.md)
- [Faulty validators could hide a challenge by chance](sdk/challenge-hidden-by-chance.md)
- [Challenges beyond a limit were retried until the timeout](sdk/challenge-retry-storm.md)
- [A short step of the validators' clocks invalidated every daemon's credentials](sdk/clock-step-invalidates-credentials.md)
- [The final `Confirmed` of a response rested on one validator's terms](sdk/confirmed-on-streamed-terms.md)
- [On a slow uplink, a daemon's own copies got it slashed](sdk/copies-fill-a-slow-uplink.md)
- [An acceptance that counted was answered `too_late`](sdk/counted-acceptance-reported-too-late.md)
- [A download judged its provider by single requests and files](sdk/download-progress-per-request.md)
- [One validator dripped the list of owed slots, and the daemon proved nothing](sdk/dripped-owed-slots.md)
- [An extent challenge gave up early on `not_ready`](sdk/extent-filing-ends-on-not-ready.md)
- [One validator's false identifier made a cheater pass](sdk/false-challenge-identifier.md)
- [Explanations named a false deadline round after a late close](sdk/false-deadline-round.md)
- [A daemon's dials and connections grew with the committee in every fault](sdk/faults-multiply-dials.md)
- [Copies of the list of owed slots kept it from arriving on a slow link](sdk/hedged-list-on-slow-downlink.md)
- [Copies of a large certified status filled a sufficient downlink](sdk/hedged-status-on-slow-downlink.md)
- [Invented challenges in one stream starved the true responses](sdk/invented-challenges.md)
- [One silent validator disabled the check of a key](sdk/key-check-skipped.md)
- [The SDK missed a challenge in a window of 2 s](sdk/late-fallback-in-a-short-window.md)
- [A crash suspended an author for hours, and a short timeout delayed its retries](sdk/long-suspension-and-retry-lead.md)
- [A session with only the new key accepts a receipt under index 0](sdk/new-key-under-index-0.md)
- [A validator's own certificate could issue for every host](sdk/own-certificate-is-a-root.md)
- [Python hung in a forked worker, aborted in a signal handler, and crashed at exit](sdk/python-forks-signals-and-exit.md)
- [A refused acceptance or a shed challenge could still count](sdk/refused-item-counts-later.md)
- [A challenge with a final rejection was filed](sdk/rejected-challenge-filed.md)
- [A market operation was reported as rejected, and a later period allowed it](sdk/rejected-operation-valid-in-later-period.md)
- [Whoever read a credential could use up its owner's share](sdk/replayed-credential.md)
- [A key rotation stopped the heartbeats, and a clean stop after it paused the market](sdk/rotation-stops-heartbeats.md)
- [A faulty sample could confirm a late certificate](sdk/sample-confirms-late-certificate.md)
- [A panicking evidence source, a stream of junk, and proofs ahead of responses](sdk/sdk-leads.md)
- [`submit_proofs` had no limit, and the SDK refused a status that the API serves](sdk/sdk-limits-mismatch.md)
- [One silent validator slowed a manifest to 23 slots a second](sdk/silent-validator-slows-lookups.md)
- [A provider that dripped a file was never challenged](sdk/slow-provider-escapes-escalation.md)
- [A stream of unendorsed openings was never blamed, and filled a slow link](sdk/unendorsed-openings-flood.md)
- [An acceptance took effect after `unknown_signer`](sdk/unknown-signer-of-acceptance.md)
- [A validator whose blocks were never ordered answered only with timeouts](sdk/unordered-validator-times-out.md)
- [A daemon with a wrong clock proved nothing over TLS](sdk/wrong-clock-under-tls.md)

## storage

- [One validator made an export succeed without any certificate](storage/archive-without-certificates.md)
- [A second process destroyed an archive](storage/archive-without-lock.md)
- [A catch-up by snapshot lost the customers of challenges](storage/backfill-loses-customers.md)
- [A backfill's memory grew with the history](storage/backfill-memory.md)
- [A backfill was lost at the next restart](storage/backfill-not-durable.md)
- [A peer could remove challenges from a validator's lists](storage/backfill-omits-challenges.md)
- [A replaced disk probed a lost range at three checkpoints a second](storage/backfill-scans-lost-range.md)
- [A validator stopped when nobody read its standard error](storage/blocked-standard-error.md)
- [Damage to the last synced batch can pass for a torn tail](storage/damaged-batch-taken-for-torn-tail.md)
- [One damaged page discarded a whole history](storage/damaged-page-discards-history.md)
- [Deleting every disk before its backfill has ended lost verdicts](storage/disks-deleted-before-backfill.md)
- [A hung read of a snapshot could prevent the exit](storage/exit-waits-for-snapshot-lock.md)
- [A crash after installing a snapshot lost an extent that had been served](storage/extent-lost-after-snapshot.md)
- [Faulty peers restarted or dripped a snapshot download](storage/faulty-peers-restart-snapshot-download.md)
- [A full disk under the history gave an error without a file name](storage/history-error-without-file-name.md)
- [A validator that started on an empty directory left no marker](storage/init-marker-not-written.md)
- [An interrupted salvage lost the rest of a damaged history](storage/interrupted-salvage.md)
- [A range that no peer held blocked the backfill of all older verdicts](storage/lost-range-blocks-older-records.md)
- [The log stayed above a lowered limit](storage/lowered-log-limit.md)
- [No archive could be started after a lost range](storage/no-archive-after-lost-range.md)
- [A page of summaries aborted every validator that served it](storage/oversized-summary-page.md)
- [Serving one large checkpoint took quadratic time](storage/quadratic-record-backfill.md)
- [A full replay took 600 MiB](storage/replay-memory.md)
- [The restart after a failed sync corrupted the log](storage/restart-after-failed-sync.md)
- [A node that got SIGTERM during its start died of the signal](storage/signal-during-start.md)
- [A snapshot expired between its checkpoint and its first chunk](storage/snapshot-expires-in-flight.md)
- [A large page of summaries kept a returning validator from catching up](storage/summary-page-blocks-catch-up.md)
- [One transient I/O error made a repair drop every intact record](storage/transient-error-ends-salvage.md)
- [A truncated history panicked the start](storage/truncated-history-panics.md)
- [A gap that no peer could fill blocked all later ones](storage/unfillable-gap-blocks-backfill.md)
- [`history verify` truncated a damaged archive, and succeeded](storage/verify-truncates-archive.md)
- [A volume that was mounted late was overwritten](storage/volume-mounted-over-data-directory.md)

## testing

- [A backfill was late in random schedules](testing/backfill-late-in-random-schedules.md)
- [A test of refusals lost its connection on a busy machine](testing/burst-of-refusals-on-a-busy-machine.md)
- [The checks filled the disk](testing/checks-fill-the-disk.md)
- [Simulator checks that had been eased after a failure](testing/eased-simulator-checks.md)
- [Checks of the workloads had been eased, or had gaps](testing/eased-workload-checks.md)
- [Five tests failed once under load](testing/five-tests-that-failed-under-load.md)
- [A Byzantine fault that was never undone aborted the checker of `bench`](testing/lasting-byzantine-fault-aborts-the-checker.md)
- [Late certificates and postponed deadlines in random workloads](testing/late-certificates-of-random-workloads.md)
- [Two schedules with small limits miss their time limits](testing/late-schedules-with-small-limits.md)
- [The wait for a late signer outlasts its fault](testing/late-signer-wait-outlasts-its-fault.md)
- [A latency limit lay within the noise of the chain id](testing/latency-limit-within-the-noise.md)
- [The test of overload failed once on a full machine](testing/overload-workload-beside-a-full-machine.md)
- [Three provider tests fail when the CPU is short (open)](testing/provider-tests-need-cpu.md)
- [The test of incomplete bodies failed now and then](testing/racy-test-of-incomplete-bodies.md)
- [The test of lying validators failed when period 1 ended](testing/racy-test-of-lying-validators.md)
- [Under overload, some challenges were neither refused nor announced (partly open)](testing/refusals-counted-as-lost.md)
- [Two simulator scenarios passed only for some chain ids](testing/scenarios-depend-on-chain-id.md)
- [The check before deleting a file read shortened lists](testing/shortened-deletion-check.md)
- [`bench` never reached a successor on hosts with private names](testing/successors-on-named-hosts.md)
- [The test censor exposed itself to the SDK](testing/test-censor-exposed-itself.md)
- [A lagging supporter delayed an upgrade at every deadline](testing/upgrade-late-in-random-schedules.md)
- [The formats of protocol version 3 had never been fuzzed](testing/version-3-never-fuzzed.md)
