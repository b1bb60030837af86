# The reproduction scripts on protocol version 5

## Problem

Models that wrote none of the product left scripts that show bugs of 3e8063d, 52d8e0b and ad9a83b on real processes. They are outside this repository, and exit with 0 for the right behavior, with 1 for
the bug and with 2 for an error of the harness. Version 5 changed many interfaces that they use, and they had not been run together since.

## Method

One runner starts each script in its own network, mount and PID namespace. A script whose interface has changed got a port. The first pass was on d998935a, on 4 cores of a 32-core machine
whose load average was 130 to 600, with up to 12 scripts at once.

**An exit code of 0 was not enough.** Many scripts pass on 0.5.0 without reaching their trigger, so each figure was read, and each proxy listed its requests:

| Why a script passed vacuously | What the port does |
| --- | --- |
| A deposit file without an identity is refused, which most scripts accept as right | It passes `--idempotency-key` |
| The lying proxy rewrote a path that no command requests any more | It rewrites the new path, and fails unless it has altered an answer |
| A client asks a second validator early, so the slow Python proxy was never the source | The honest validators' APIs get a delay of 200 ms |
| The script looks for an error text that has changed | It has the new text. One run then showed a rejection, where the original saw none |
| The quorum was lost before `market` had sent anything | It waits for the line that announces the submission |

## Results

On d998935a, every script in the next two tables passed, and so did 98 controls. Two scripts needed more cores than they first had:

| Script | First run | Second run |
| --- | --- | --- |
| `tls_restart` | Inconclusive on 4 cores: its 18,000 clients lagged by 25 s on their two, and never finished the setup | Passed on 7 |
| `limited_links` with `partition-backlog.toml` at 40 Mbit/s, which [needs about 16 cores](partition-backlog.md) | **Failed** on 11 cores that builds shared: 443 slashes for 380 expected, by missing responses of honest providers. The generator, which plays all providers, lagged by 19.6 s at p99, in a window of about 30 s | Passed on 13 cores without builds: 363 of 363, at a lag of 4.6 s |

A starved generator explains that failure, but the late responses were not traced to it.

The four ignored tests that migrate a running network of the real b134e3c, 3e8063d, 52d8e0b and ad9a83b passed with the release binary.

### On a development build

On 625ca75e, which lies [between 0.5.0 and 0.6.0](hundred-machines.md#seventh-question), 147 of 149 cases passed, which include the scripts' variants and the four migrations. So did the 15 controls of `deployment` and `population`. Compilers and the simulator ran beside them at low priority, at a load average of
240 to 345. **Two have no pass on that commit**, and need a quiet machine:

| Script | Result |
| --- | --- |
| `hung_directory_costs_intact_slots` | It passed once on d998935a, and failed on 625ca75e with 1,191 of 6,000 intact slots missing in one period. Repeated under the same load, it failed 9 of 10 times there, and 5 of 5 on d998935a. Its control failed 5 of 5 too, so the daemon's thirteenth of a core was too little even without a hung file. That does not clear the daemon: in the first measured period the controls missed nothing, and 8 of those 10 runs with hung files missed 635 to 3,801 slots |
| The same, on cores of its own | 2,726, 0 and 510 slots were missing per period, and 0, 196 and 1,371 in the control. With the rest of the machine nearly idle, 0, 152 and 859 were. So it **fails on 625ca75e**, and a thirteenth of a core here is too little for 12,000 slots in 20 s. ad9a83b could not be compared, because the ported script passes a new option |
| `oversized_summary_page_aborts` | Inconclusive three times, because the Python coalition signed too slowly to fill one page. It passed on d998935a, and its variant `--below-abort` passed on both |

Two more cases first had an error of the harness, and passed after its repair. In separate PID namespaces, two runs of `mount_point_with_space` derived the same user, and so shared one limit on tasks.
The proxy of `status_overflow` was never asked, until the honest validators got a delay. `period_opening` refused no challenge and paused no deadline this time, and `limited_links` passed on 16 cores.

### Unchanged

The harnesses of `sdk` and `overload`, `customer_slashes_honest_provider` and `preallocated_download` start the daemon with `--prove-at-once`, its earlier behavior. That of `core` founds version 5.

| Directory | Scripts |
| --- | --- |
| network | `limited_links` |
| deployment | `duplicate_offers`, `http1_reverse_proxy`, `large_directory_memory`, `late_data_mount`, `mount_point_with_space`, `moved_validators`, `stale_load_balancer`, `unreachable_ipv6_record` |
| api | `explanation_wrong_deadline`, `newline_before_preface`, `ready_before_backfill`, `stale_descending_page`, `stream_ends_without_error` |
| commands | `assign_ignores_compact_column`, `concurrent_deposits_report_success`, `explain_false_deadline`, `false_eviction` |
| core | `backfill_memory`, `lowered_log_limit`, `sigterm_cuts_open_request`, `snapshot_expires_in_flight` |
| daemon | `accepted_tree_deleted`, `copied_to_other_disk`, `numbered_names`, `offer_with_wrong_size`, `refused_offer_accepted`, `remounted_after_hang`, `restart_with_hung_mount`, `restart_with_hung_state_disk`, `reused_inode`, `scan_pause`, `scrub_omits_accepted`, `scrub_wrong_scheme`, `transient_wrong_read`, `wrong_key_with_offers` |
| ledger | `accepted_offer_reported_too_late`, `customer_slashes_honest_provider`, `next_period_seed_leak`, `proved_without_mask_key`, `rejected_challenge_filed`, `response_dropped_as_copy` |
| losses | `damaged_batch_taken_for_torn_tail`, `init_marker_not_written`, `slashes_after_certificate`, `too_many_offers_applied_later`, `unfillable_gap_blocks_backfill` |
| operator | `backfill_memory`, `backfill_not_durable`, `blocked_standard_error`, `lowered_log_limit` |
| overload | `full_uplinks_halt_chain`, `hedged_status_on_slow_downlink`, `hung_directory_costs_intact_slots`, `proofs_starve_responses`, `provider_sustains_saturation`, `slot_queries_after_restart` |
| record | `absent_history_after_snapshot`, `backfill_not_durable`, `rejected_acceptance_applied`, `stream_ends_without_error`, `unmarked_descending_page` |
| sdk | `dripped_owed_slots`, `oversized_log_lines`, `slow_downlink` |
| operations | `fuse_blocked_flush`, `index_memory`, `moved_between_disks`, `preallocated_download`, `scrub_removed_directory`, `thread_limit`, `unchanged_release_version`, `unreported_tls_failure` |

### Ported

| Scripts | Port |
| --- | --- |
| deployment: `alert_on_first_scrape` | The rules have moved. Three of their metrics exist only with TLS or `scrub --metrics-file`, so the port produces those too |
| deployment: `parent_directory_sync` | It sets `key_record_directory`, because the key's directory is not writable |
| deployment: `edited_deposit_file` | The original passes by a refusal. A further case names the file, and must credit each row once |
| population: `tls_cold_start`, `tls_restart` | The client program follows the SDK's new interface, and proves at once as before |
| population: `period_opening` | It measures the opening of period 1, with proofs spread over 120 s instead of the default 1,800 s. See below |
| operator: `backup_from_abandoned_history`, `recover_damaged_copy`, `recover_ignores_slash_certificate`, `recover_missing_fragments`, `recover_refuses_served_certificate`, `recover_without_head_blocks`; losses: `daemon_after_undone_adoption`, `follow_across_recover`, `recover_keeps_conflicting_records`; operations: `recover_later_certificate`, `recovery_from_lagging_survivor` | `recover export`, `prepare` and `apply`, and `market end-grace`. A refusal counts only if it names the damage or the lacking checkpoint. Those that kill the only daemon to get slashes set `heartbeat_sample_size=0`, as does `hidden_debt` |
| losses: `verify_misses_fork` | The same. `verify` must exit with 1 or 3 without the manifest, and with 1 beside it |
| operator: `challenge_list_omits_version_1`; losses: `verify_accepts_forged_slash`; operations: `release_lost_at_upgrade`, `unreported_upgrade_release`, `rollback_reports_corruption` | The real earlier binary runs the network, and `migrate` replaces `schedule-upgrade` |
| operator: `rollback_after_disk_replacement` | There is no way back after `apply`. So 3e8063d must continue after `export`, `prepare` and a mistaken start of this release |
| operations: `mixed_releases_diagnosis` | The node now exits on such a directory, and its last error must name the cause |
| losses: `closing_checkpoint_without_certificate` | `adopt-compact` closes the epoch |
| commands: `csv_*`, `resume_*`, `lagging_status_deposits_twice`, `rejected_row_applied`; losses: `decimal_comma_deposit`; operations: `rejected_deposit_applied` | The deposits have an identity |
| commands: `rejected_operation_replayed` | The script signs a deposit that the ledger rejects, and posts it again once a slash has made it valid |
| commands: `assign_twice`, `history_*`; sdk: `assigned_twice`, `endless_list` | They rewrite `/v1/slot-matches` and `/v1/slots/{slot}/slashes`. A repetition gets a new journal, which would otherwise answer it |
| commands: `challenges_never_ends`, `provider_status_*`, `slashes_*`, `terminal_escapes`; sdk: `status_overflow` | They fail unless the lie was served |
| sdk: `invented_challenges`, `buffered_responses` | The first invents unendorsed events of `/v1/openings/stream`. The second files true challenges, because invented ones cause no request |
| byzantine: all four; api: `backfill_omits_challenges` | The Python peer speaks version 5, answers pings and follows its receive window. The last one delays the honest peers, so that the backfill chooses the liar |
| record: `backfill_not_durable_default` | Three replacements take 20 checkpoints now, so the snapshot interval is 40 and the kill still precedes the next snapshot |
| record: `rejected_challenge_filed` | The new error text |
| overload: `full_uplinks_slash_daemons` | The original passes, and a second case has links of 750 kbit/s. See below |

### Covered by a test instead

| Script | Why it cannot run | Test |
| --- | --- | --- |
| operations: `late_rollback_halt` | It needs two binaries of which one has a later live version, and there is no version 6 | `upgrade_waits_for_a_supporter_that_stops_shortly_before_it` has the same schedule on real sequencers |
| operator: `supporter_stops_before_upgrade` | The same | `upgrade_waits_for_a_supporter_that_stopped_shortly_before_it` stops the supporter 50, 20, 5 and 4 rounds before the close, in the simulator. What remains is the known issue `stopped-supporters` |

`rejected_row_applied` and `too_many_offers_applied_later` pass because `market` now refuses those rows before it signs. The ledger's part is in the port of `rejected_operation_replayed`,
and in `operation_with_too_many_offers_does_not_apply_in_a_later_period`.

### Not run

The scripts in `clients/` and `starvation/`, and the measurements in `population/`, print figures and have no verdict as their exit code. `protocol/` has patches to 3e8063d.
`record_run.py` and `check_record.py` are replaced by [the record check](record-check.md).

## What the passes hide

- **A first period is still a stampede.** A session that has not measured a whole period proves at once. The first port of `period_opening` started 1,600 clients within 15 s in period 0, on the wrong guess that they
  spread from the start: 8,629 of 13,998 challenges were refused, deadlines paused for 617 rounds, and nobody was slashed. The same follows when all daemons restart together, as after `migrate`.
  At the opening of period 1 none of 28,399 was refused, and deadlines paused for 29 rounds.
- **The uplink scripts' load needs about twice the bytes.** With peers it takes 735 kbit/s, where the script states 370. So the API links of 300 kbit/s, once half used, are full before any fault. Nobody was slashed, but only
  because deadlines paused from the partition to the end of the run, and about half of the challenges were refused. At 750 kbit/s, 2,784 challenges closed without a pause or a slash.
- `provider_sustains_saturation` allows half of the rounds to be saturated, and had 281 of 660. Of the challenges to the honest provider, 7,294 of 10,224 were refused, which its verdict ignores.
- `withheld_fragments_delay_certificate` allows 10 rounds, and took 2 and 9 in two runs.
- A survivor that was replaying commits can hold a checkpoint beyond the base. In one run of `recover_without_head_blocks`, its own `apply` refused the bundle that it had prepared, until the port added `--abandon-checkpoint` as the guide says.
