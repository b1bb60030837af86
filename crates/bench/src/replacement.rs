//! The `replace_validators` faults of a workload.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofledger_types::{
    AuthorityAction, AuthorityOperation, CommitteeProposal, Epoch, Member, Roster, Stake,
    ValidatorId, ValidatorKeys,
};

use crate::faults::victims::select_fixed_victims;
use crate::monitor::{Monitor, wait_until};
use crate::scenario::Scenario;
use crate::workload::FaultKind;

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct Replacement {
    pub fault_index: usize,
    pub victims: Vec<ValidatorId>,
    /// One for each victim, with its stake.
    pub successors: Vec<(ValidatorId, Stake)>,
}

/// Returns the replacements in the order in which they fire. The victims of each are members of the
/// committee that the earlier ones leave, so every machine of a run computes the same.
pub(crate) fn plan_replacements(scenario: &Scenario) -> Vec<Replacement> {
    let workload = &scenario.workload;
    let faults = workload.faults.iter().enumerate();
    let mut faults =
        Vec::from_iter(faults.filter(|(_, it)| it.kind == FaultKind::ReplaceValidators));
    faults.sort_by_key(|(_, fault)| {
        let round_count = fault.at_round.unwrap_or_default().0;
        workload.get_min_duration(round_count)
            + Duration::from_secs_f64(fault.at_second.unwrap_or(0.0))
    });
    let mut members = Vec::from_iter((0..).map(ValidatorId).zip(workload.derive_stakes()));
    let mut new_ids = (members.len() as u16..).map(ValidatorId);
    let plan_replacement = |(fault_index, _)| {
        let roster = Roster::from_members(members.iter().copied());
        let victims =
            select_fixed_victims(scenario, &roster, fault_index).unwrap_or_default().validators;
        let leaving = Vec::from_iter(members.extract_if(.., |(id, _)| victims.contains(id)));
        let successors = Vec::from_iter(
            leaving
                .iter()
                .map(|&(_, stake)| stake)
                .zip(&mut new_ids)
                .map(|(stake, id)| (id, stake)),
        );
        members.extend(&successors);
        Replacement {
            fault_index,
            victims: leaving.into_iter().map(|(id, _)| id).collect(),
            successors,
        }
    };
    faults.into_iter().map(plan_replacement).collect()
}

pub(crate) fn count_candidates(scenario: &Scenario) -> usize {
    plan_replacements(scenario).iter().map(|replacement| replacement.successors.len()).sum()
}

fn derive_keys(scenario: &Scenario, id: ValidatorId) -> ValidatorKeys {
    ValidatorKeys::from_seed(&scenario.seed.derive_validator_seed(id))
}

impl Replacement {
    /// Returns the next proposal toward the replacement, unless that is complete in `epoch`. Victims with
    /// 1/3 of stake or more leave in several steps, and keep a stake of 1 meanwhile.
    fn build_next_step(&self, scenario: &Scenario, epoch: &Epoch) -> Option<CommitteeProposal> {
        let (roster, mut validators) = (epoch.roster(), epoch.members().to_vec());
        let mut remaining_stake = roster.total_stake();
        validators.retain_mut(|Member { id, entry }| {
            let is_victim = self.victims.contains(id);
            let leaves = is_victim && roster.is_quorum(remaining_stake - entry.stake);
            if leaves {
                remaining_stake -= entry.stake;
            } else if is_victim {
                entry.stake = Stake(1);
            }
            !leaves
        });
        let absent = self.successors.iter().filter(|&&(id, _)| !roster.contains(id));
        validators.extend(absent.map(|&(id, stake)| Member {
            id,
            entry: derive_keys(scenario, id).build_entry(format!("validator-{id}"), stake),
        }));
        let committee_digest = epoch.epoch_identity().committee_digest;
        (self.victims.iter().any(|&id| roster.contains(id)))
            .then_some(CommitteeProposal { committee_digest, validators })
    }
}

/// Submits the proposals of each replacement once its fault has fired and the earlier one is complete.
pub(crate) async fn replace_validators(
    scenario: Arc<Scenario>,
    monitor: Arc<Monitor>,
) -> Result<()> {
    let (chain, mut sequence) = (monitor.client.chain(), 0);
    for replacement in plan_replacements(&scenario) {
        wait_until(|| monitor.faults.get_fire_time(replacement.fault_index).is_some()).await;
        while let epoch = chain.latest_epoch()
            && let Some(proposal) = replacement.build_next_step(&scenario, epoch)
        {
            let number = replacement.fault_index + 1;
            proposal
                .validate(epoch, &chain.list_retired_members())
                .with_context(|| format!("[[fault]] number {number}"))?;
            let period = monitor.get_head().map_or(0, |head| head.ledger.period);
            let action = AuthorityAction::ProposeCommittee(proposal);
            let mut operation = AuthorityOperation {
                sequence,
                expiry_period: period + 8,
                operation: action,
                signatures: Vec::new(),
            };
            let keys =
                epoch.members().iter().map(|member| derive_keys(&scenario, member.id).signing_key);
            for key in keys.chain([scenario.seed.derive_market_seed().to_signing_key()]) {
                operation.add_signature(chain.identity(), &key);
            }
            // Another fault can stop the network for longer than the client retries.
            while let Err(error) = monitor.client.apply_authority_operation(operation.clone()).await
            {
                let is_final = matches!(error, proofledger_client::ClientError::Rejected(reason) if !reason.is_retryable());
                ensure!(!is_final, "the proposal of [[fault]] number {number} failed: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            sequence += 1;
            wait_until(|| !chain.latest_epoch().has_committee_of(epoch)).await;
        }
    }
    Ok(())
}
