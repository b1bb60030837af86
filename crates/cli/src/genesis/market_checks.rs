//! Compares a new registry with the rules for keys and collateral.

use std::collections::HashMap;

use anyhow::{Result, bail};
use proofledger_types::{ProtocolConfig, PublicKey, Registry};

const MAX_WARNING_COUNT: usize = 20;

/// `public_keys` are those of the providers or of the customers, by identifier.
pub fn check_unique_keys(role: &str, public_keys: impl Iterator<Item = PublicKey>) -> Result<()> {
    let mut identifiers = HashMap::new();
    for (identifier, public_key) in public_keys.enumerate() {
        if let Some(existing) = identifiers.insert(public_key, identifier) {
            bail!(
                "--{role}s: public key {public_key} of {role} {identifier} is already registered \
                 as {role} {existing}"
            );
        }
    }
    Ok(())
}

/// Returns the number of slots of each provider.
fn count_slots(registry: &Registry) -> Vec<u64> {
    let mut slot_counts = vec![0; registry.providers.len()];
    registry.slots.iter().for_each(|slot| slot_counts[slot.provider.to_usize()] += 1);
    slot_counts
}

pub fn warn_about_dominant_provider(config: &ProtocolConfig, registry: &Registry) {
    let is_dominant = |&slot_count: &u64| 2 * slot_count > registry.slots.len() as u64;
    if config.heartbeat_sample_size > 0
        && let Some(provider) = count_slots(registry).iter().position(is_dominant)
    {
        print_diagnostic!(
            "warning: provider {provider} has more than half of the slots, so a crash of its daemon \
             looks like an outage, and pauses deadlines by up to {} rounds; heartbeat_sample_size=0 \
             prevents that, but leaves providers unprotected in an outage of the validators' APIs",
            config.max_pause_rounds
        );
    }
}

pub fn warn_about_uncovered_slots(config: &ProtocolConfig, registry: &Registry) {
    let providers = registry.providers.iter().zip(count_slots(registry)).enumerate();
    let mut uncovered = providers
        .filter(|(_, (record, count))| config.count_covered_slots(record.collateral) < *count);
    for (provider, (record, slot_count)) in uncovered.by_ref().take(MAX_WARNING_COUNT) {
        print_diagnostic!(
            "warning: collateral {} covers {} of the {slot_count} slots of provider {provider}; \
             nobody owes the others until it has {} and accepts them",
            record.collateral,
            config.count_covered_slots(record.collateral),
            config.compute_required_collateral(slot_count)
        );
    }
    if let omitted_count @ 1.. = uncovered.count() {
        print_diagnostic!(
            "warning: {omitted_count} further providers lack collateral for their slots"
        );
    }
}
