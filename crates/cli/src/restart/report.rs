//! What the steps of a restart print.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use proofledger_migrate::BaseSummary;
use proofledger_migrate::commands::{
    AppliedBundle, ExportSummary, Installation, PreparedBundle, ValidatorFiles,
};
use proofledger_types::{
    Digest, Restart, RestartKind, get_version_after_restart, is_unlimited_grace,
};

use crate::output::{format_duration, print_fields};

pub fn get_command_name(kind: RestartKind) -> &'static str {
    match kind {
        RestartKind::Migration => "migrate",
        RestartKind::Recovery => "recover",
    }
}

fn warn_of_damage(damage: &[String]) {
    for cause in damage {
        print_diagnostic!(
            "warning: {cause}. Only what is intact in this directory is used, so prefer another survivor"
        );
    }
}

pub fn print_export(summary: &ExportSummary) -> Result<()> {
    warn_of_damage(&summary.damage);
    let ExportSummary { validator, protocol_version, certified_index, commit_index, .. } = summary;
    print_fields(&[
        ("validator", validator.to_string()),
        ("protocol", format!("version {protocol_version}")),
        ("certified", format!("checkpoint {certified_index}")),
        ("logged", format!("commit {commit_index}")),
    ])
}

pub fn print_base(base: &BaseSummary, manifest_digest: Digest) -> Result<()> {
    let BaseSummary { restart: Restart { kind, incarnation }, protocol_version, status, .. } = base;
    let next_version = get_version_after_restart(*protocol_version);
    let age = (UNIX_EPOCH + Duration::from_millis(status.commit_time_ms)).elapsed();
    let mut fields = vec![
        (
            "restart",
            format!(
                "{kind} from protocol version {protocol_version} to {next_version}, generation {}",
                incarnation.generation
            ),
        ),
        (
            "base",
            format!(
                "checkpoint {}, commit {}, round {}, period {}, committed {} ago",
                status.checkpoint_index,
                status.commit_index,
                status.commit_round,
                status.period,
                format_duration(age.unwrap_or_default())
            ),
        ),
        (
            "unordered",
            format!(
                "{} market operations and {} other items are applied",
                base.operation_count, base.item_count
            ),
        ),
    ];
    let selections = base.selected_operations.iter();
    fields.extend(selections.map(|description| ("selected", description.clone())));
    if *kind == RestartKind::Recovery {
        let validators =
            Vec::from_iter(base.stating_validators.iter().map(ToString::to_string)).join(", ");
        let waiver = match validators.is_empty() {
            true => format!("slots that leave in period {}, which may have closed", status.period),
            false => {
                format!("nothing, because validators {validators} have voted in no later period")
            }
        };
        fields.push(("waived", waiver));
    }
    let grace = match is_unlimited_grace(base.grace_rounds) {
        true => "until `proofledger market end-grace`".into(),
        false => {
            format!("{} rounds, at least {}", base.grace_rounds, format_duration(base.min_grace))
        }
    };
    fields.extend([("grace", grace), ("manifest", manifest_digest.to_string())]);
    print_fields(&fields)?;
    if is_unlimited_grace(base.default_grace_rounds) && !is_unlimited_grace(base.grace_rounds) {
        print_diagnostic!(
            "warning: a period may be lost, but --grace-rounds limits the grace. Honest providers can \
             be slashed unless the market has repeated what was lost by its end"
        );
    } else if base.grace_rounds < base.default_grace_rounds {
        print_diagnostic!(
            "warning: the grace is shorter than the default of {} rounds. Providers that are not \
             ready by its end are slashed",
            base.default_grace_rounds
        );
    }
    Ok(())
}

pub fn print_prepared(prepared: &PreparedBundle) -> Result<()> {
    print_base(&prepared.base, prepared.manifest_digest)?;
    warn_of_damage(&prepared.damage);
    for shortfall in &prepared.shortfalls {
        print_diagnostic!(
            "warning: provider {} lacks the collateral for {} slots, and loses them when the open \
             period ends unless it deposits",
            shortfall.provider,
            shortfall.uncovered_slot_count
        );
    }
    for range in &prepared.lost_ranges {
        print_diagnostic!(
            "warning: the directory lacks the verdicts of checkpoints {} to {}. If another survivor \
             holds them, prepare from its directory instead",
            range.start(),
            range.end()
        );
    }
    if prepared.base.restart.kind == RestartKind::Recovery {
        return Ok(());
    }
    if !prepared.has_quorum {
        print_diagnostic!(
            "warning: the exports are from at most 2/3 of stake, and a validator without one is \
             likely to refuse the bundle"
        );
    }
    let base_index = prepared.base.status.commit_index;
    for (validator, index) in prepared.claimed_commits.iter().filter(|entry| entry.1 > base_index) {
        print_diagnostic!(
            "warning: validator {validator} claims commit {index}, which the exports do not decide, \
             so it will refuse the bundle unless more exports are added"
        );
    }
    Ok(())
}

pub fn print_installation(
    kind: RestartKind,
    validator: &ValidatorFiles,
    applied: &AppliedBundle,
) -> Result<()> {
    let path = validator.data_directory.display();
    match &applied.installation {
        Installation::Unchanged => print_line!("{path} has this manifest already.")?,
        Installation::Replaced { is_disk_lost, lost_ranges } => {
            print_line!("Installed the manifest in {path}.")?;
            if *is_disk_lost {
                print_diagnostic!(
                    "warning: this key has applied the manifest before, so the node starts as after a \
                     lost disk"
                );
            }
            // After a migration, the node fetches what it lacks from its peers.
            if kind == RestartKind::Recovery && !lost_ranges.is_empty() {
                let ranges =
                    lost_ranges.iter().map(|range| format!("[{}, {}]", range.start(), range.end()));
                print_diagnostic!(
                    "warning: the verdicts of some checkpoints are lost, unless another survivor holds \
                     them. If none does, add this line to node.toml:\nlost_history_ranges = [{}]",
                    Vec::from_iter(ranges).join(", ")
                );
            }
        }
    }
    if let Some(error) = &applied.record_error {
        print_diagnostic!(
            "warning: cannot write {}: {error}. If the data directory is lost later, start the node on \
             an empty one, and do not apply the bundle again",
            validator.record_file.display()
        );
    }
    Ok(())
}
