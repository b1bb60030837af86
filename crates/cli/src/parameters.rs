//! `--set NAME=VALUE`. Names, defaults and descriptions all come from [`Parameters`], so the
//! option covers every genesis parameter.

use anyhow::{Context, Result};
use proofledger_types::{Parameters, ProofScheme};
use serde_json::{Value, json};
use utoipa::PartialSchema;

/// Returns `defaults` with each `NAME=VALUE` of `assignments` applied.
pub fn apply_assignments(defaults: Parameters, assignments: &[String]) -> Result<Parameters> {
    let parameters = assignments.iter().try_fold(defaults, |parameters, assignment| {
        apply_assignment(&parameters, assignment).with_context(|| format!("--set {assignment}"))
    })?;
    parameters.validate()?;
    Ok(parameters)
}

fn apply_assignment(parameters: &Parameters, assignment: &str) -> Result<Parameters> {
    let (name, value) = assignment.split_once('=').context("expected NAME=VALUE")?;
    let mut fields = json!(parameters);
    fields[name.replace('-', "_")] = value.parse::<u64>().map_or(value.into(), Value::from);
    Ok(serde_json::from_value(fields)?)
}

/// Returns the long help of `--set`.
pub fn format_help(defaults: &Parameters) -> String {
    let defaults = Parameters {
        max_pause_rounds: Some(defaults.get_max_pause_rounds()),
        heartbeat_sample_size: Some(defaults.get_heartbeat_sample_size()),
        exit_notice_periods: Some(defaults.get_exit_notice_periods()),
        unbonding_periods: Some(defaults.get_unbonding_periods()),
        provider_extent_limit: Some(defaults.get_provider_extent_limit()),
        ..defaults.clone().with_scheme(ProofScheme::Compact)
    };
    let (schema, defaults) = (json!(Parameters::schema()), json!(defaults));
    let mut help = "Set a genesis parameter; may be repeated. The defaults are:\n".to_owned();
    // The proof scheme has its own option.
    let fields = defaults.as_object().into_iter().flatten();
    for (name, value) in fields.filter(|(name, _)| *name != "proof_scheme") {
        help += &format!("\n{name}={}", value.to_string().trim_matches('"'));
        if let Some(description) = schema["properties"][name]["description"].as_str() {
            help += &format!("\n    {description}");
        }
    }
    help
}
