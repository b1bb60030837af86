//! Selects the validators or providers that a fault hits.

use std::cmp::Reverse;
use std::fmt;
use std::time::Duration;

use proofledger_consensus::CommitState;
use proofledger_types::{ProviderId, Roster, Round, ValidatorId};
use rand::seq::{IteratorRandom, SliceRandom};

use crate::monitor::Monitor;
use crate::scenario::Scenario;
use crate::workload::{Fault, FaultKind, Selection, Workload};

const LEADER_QUERY_TIMEOUT: Duration = Duration::from_millis(500);
const LEADER_ROUND_COUNT: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Victims {
    pub validators: Vec<ValidatorId>,
    pub providers: Vec<ProviderId>,
}

/// Where the victims of `select = "next_leaders"` come from.
#[derive(Clone, Copy)]
pub(crate) enum LeaderSource {
    /// The current schedule of the most advanced honest validator.
    Validator,
    /// The schedule at genesis, which every machine computes alike. It ignores reputation.
    Genesis,
}

impl Victims {
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.validators.contains(&validator)
    }
}

impl fmt::Display for Victims {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let [provider] = self.providers[..] {
            return write!(formatter, "provider {provider}");
        }
        if !self.providers.is_empty() || self.validators.is_empty() {
            return write!(formatter, "{} providers", self.providers.len());
        }
        let indexes: Vec<_> = self.validators.iter().map(|validator| validator.0).collect();
        write!(formatter, "validators {indexes:?}")
    }
}

impl LeaderSource {
    /// Returns `None` if the validator does not answer.
    pub(super) async fn select_leaders(
        self,
        monitor: &Monitor,
        workload: &Workload,
        fault: &Fault,
    ) -> Option<Victims> {
        let chain = monitor.client.chain();
        let leaders = match self {
            Self::Validator => {
                let client = monitor.client.with_validator(monitor.get_head()?.validator);
                tokio::time::timeout(LEADER_QUERY_TIMEOUT, client.get_leaders()).await.ok()?.ok()?
            }
            Self::Genesis => {
                let estimated_round =
                    fault.at_second.unwrap_or(0.0) / workload.get_min_duration(1).as_secs_f64();
                let rounds =
                    Round::iter(fault.at_round.unwrap_or(Round(estimated_round as u64)) + 1..)
                        .take(LEADER_ROUND_COUNT);
                let state = CommitState::new(chain.latest_epoch());
                rounds
                    .map(|round| {
                        chain
                            .latest_epoch()
                            .get_id(state.get_first_leader(chain.latest_epoch(), round))
                    })
                    .collect()
            }
        };
        Some(select_by_stake(chain.latest_epoch().roster(), fault, leaders))
    }
}

/// Returns the victims of fault `fault_index`, unless they depend on the leader schedule.
pub(crate) fn select_fixed_victims(
    scenario: &Scenario,
    committee: &Roster,
    fault_index: usize,
) -> Option<Victims> {
    let fault = &scenario.workload.faults[fault_index];
    let mut rng = scenario.get_random_source("victims").create_rng(fault_index as u64);
    if let Some(validators) = fault.validators.clone() {
        return Some(Victims { validators, providers: Vec::new() });
    }
    if let Some(provider) = fault.provider {
        return Some(Victims { validators: Vec::new(), providers: vec![provider] });
    }
    if fault.kind == FaultKind::HostileClients {
        let provider_count = fault.providers.unwrap_or(0) as usize;
        let providers = scenario.market.iter_providers().sample(&mut rng, provider_count);
        return Some(Victims { validators: Vec::new(), providers });
    }
    if let Some(slot_limit) = fault.slots {
        let mut candidates: Vec<_> = scenario.market.iter_providers().collect();
        let smallest = candidates[candidates.len() - 1];
        candidates.shuffle(&mut rng);
        let count_slots = |provider| scenario.market.get_slots(provider).len() as u64;
        let slot_limit = if slot_limit == 0 { 0 } else { slot_limit.max(count_slots(smallest)) };
        return Some(Victims {
            validators: Vec::new(),
            providers: take_fitting(candidates, slot_limit, count_slots),
        });
    }
    let mut candidates: Vec<_> = committee.iter_validators().collect();
    match fault.select.unwrap_or_default() {
        Selection::Random => candidates.shuffle(&mut rng),
        Selection::Largest => {
            candidates.sort_by_key(|&validator| Reverse(committee.get_stake(validator)))
        }
        Selection::Smallest => candidates
            .sort_by_key(|&validator| (committee.get_stake(validator), Reverse(validator))),
        // The successors must exist before the run starts, and a leader of then need be none at the boundary.
        Selection::NextLeaders if fault.kind == FaultKind::ReplaceValidators => {
            candidates.shuffle(&mut rng)
        }
        Selection::NextLeaders => return None,
    }
    Some(select_by_stake(committee, fault, candidates))
}

fn select_by_stake(committee: &Roster, fault: &Fault, mut candidates: Vec<ValidatorId>) -> Victims {
    let mut seen = proofledger_types::StakeTally::new(committee);
    candidates
        .retain(|&validator| committee.contains(validator) && seen.insert(committee, validator));
    // `next_up` keeps a product such as 0.29 * 100 from rounding down to 28.
    let stake_limit =
        (fault.stake_fraction.unwrap_or(0.0) * committee.total_stake().0 as f64).next_up() as u64;
    let validators =
        take_fitting(candidates, stake_limit, |validator| committee.get_stake(validator).0);
    Victims { validators, providers: Vec::new() }
}

/// Keeps, in order, each candidate whose size still fits within `limit`.
fn take_fitting<T: Copy>(
    mut candidates: Vec<T>,
    mut limit: u64,
    get_size: impl Fn(T) -> u64,
) -> Vec<T> {
    candidates.retain(|&candidate| {
        limit.checked_sub(get_size(candidate)).map(|remaining| limit = remaining).is_some()
    });
    candidates
}
