//! Follows the progress of the network by polling the status of every validator.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use proofledger_client::Client;
use proofledger_types::api::{LedgerStatus, NodeStatus};
use proofledger_types::{Chain, Digest, Period, Round, ValidatorId};
use tokio::time::{Interval, MissedTickBehavior};

use crate::faults::FaultState;
use crate::foreign_network::check_same_network;
use crate::proxy::bypass_outages;
use crate::replacement::count_candidates;
use crate::samples::ProofCount;
use crate::scenario::Scenario;
use crate::workload::FaultKind;

/// How often a condition on the polled state is evaluated.
pub(crate) const CONDITION_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Monitor {
    /// Has the addresses that the load uses.
    pub chain: Arc<Chain>,
    /// Also reaches the victims of an `api_outage`.
    pub client: Client,
    pub faults: FaultState,
    /// The first status of an honest validator, and when it arrived.
    pub first_status: OnceLock<(Instant, NodeStatus)>,
    /// Set if a validator of another run has answered.
    pub network_error: OnceLock<anyhow::Error>,
    round: AtomicU64,
    state: Mutex<PolledState>,
}

#[derive(Default)]
struct PolledState {
    /// Each status is stored with the time of its request.
    statuses: BTreeMap<ValidatorId, (Instant, NodeStatus)>,
    /// Of each validator whose last status request has failed.
    status_errors: BTreeMap<ValidatorId, String>,
    head: Option<NodeStatus>,
    /// The last head of each period.
    periods: BTreeMap<Period, LedgerStatus>,
    proof_counts: BTreeMap<Period, Vec<ProofCount>>,
}

impl PolledState {
    fn set_head(&mut self, status: NodeStatus) {
        let LedgerStatus { period, commit_round, owed_count, proved_count, .. } = status.ledger;
        let (counts, unproved_count) =
            (self.proof_counts.entry(period).or_default(), owed_count - proved_count);
        if counts.last().is_none_or(|last| last.unproved_count != unproved_count) {
            counts.push(ProofCount { commit_round, owed_count, unproved_count });
        }
        self.periods.insert(period, status.ledger);
        self.head = Some(status);
    }
}

impl Monitor {
    /// Calls [`Self::start`] with a client that reaches the validators of `scenario`.
    pub fn connect(
        scenario: &Scenario,
        chain: Arc<Chain>,
        poll_gap: Duration,
    ) -> Result<Arc<Self>> {
        let workload = &scenario.workload;
        let faults = FaultState::new(
            workload.count_validators() + count_candidates(scenario),
            workload.market.providers as usize,
        );
        let monitored_chain = match workload.has_fault(FaultKind::ApiOutage) {
            true => bypass_outages(&chain)?,
            false => chain.clone(),
        };
        let client = Client::new(monitored_chain, scenario.build_client_config())?;
        Ok(Self::start(chain, client, faults, poll_gap))
    }

    /// Starts to poll one validator per `poll_gap`, in rotation, until the runtime ends.
    pub fn start(
        chain: Arc<Chain>,
        client: Client,
        faults: FaultState,
        poll_gap: Duration,
    ) -> Arc<Self> {
        let committee = client.chain().latest_epoch().roster().clone();
        let monitor = Arc::new(Self {
            chain,
            client,
            faults,
            first_status: OnceLock::new(),
            network_error: OnceLock::new(),
            round: 0.into(),
            state: Mutex::default(),
        });
        let owner = monitor.clone();
        tokio::spawn(monitor.clone().spawn_for_members(move |validator| {
            owner.clone().poll_status(
                validator,
                create_staggered_timer(validator, committee.size(), poll_gap),
            )
        }));
        monitor
    }

    /// Runs a task for each validator from when it is a member until it has left. It never completes.
    pub async fn spawn_for_members<F: Future<Output = ()> + Send + 'static>(
        self: Arc<Self>,
        create_task: impl Fn(ValidatorId) -> F,
    ) {
        let (chain, mut tasks) =
            (self.client.chain(), BTreeMap::<_, tokio::task::JoinHandle<()>>::new());
        loop {
            let epoch = chain.latest_epoch();
            tasks
                .extract_if(.., |&id, _| !epoch.roster().contains(id))
                .for_each(|(_, task)| task.abort());
            for validator in epoch.roster().iter_validators() {
                tasks.entry(validator).or_insert_with(|| tokio::spawn(create_task(validator)));
            }
            while chain.latest_epoch().has_committee_of(epoch) {
                tokio::time::sleep(10 * CONDITION_INTERVAL).await;
            }
        }
    }

    /// Returns the highest round that an honest validator has reported.
    pub fn get_round(&self) -> Round {
        Round(self.round.load(Relaxed))
    }

    /// Returns the newest status among the honest ones with the most evaluated commits.
    pub fn get_head(&self) -> Option<NodeStatus> {
        self.state.lock().head.clone()
    }

    /// Returns the last status of `validator`, unless it was requested before `since`.
    pub fn get_status(&self, validator: ValidatorId, since: Instant) -> Option<NodeStatus> {
        let (requested_at, status) = self.state.lock().statuses.get(&validator)?.clone();
        (requested_at >= since).then_some(status)
    }

    pub fn get_proof_counts(&self) -> BTreeMap<Period, Vec<ProofCount>> {
        self.state.lock().proof_counts.clone()
    }

    pub fn get_period_seed(&self, period: Period) -> Option<Digest> {
        self.state.lock().periods.get(&period).map(|ledger| ledger.period_seed)
    }

    pub fn get_status_error(&self, validator: ValidatorId) -> Option<String> {
        self.state.lock().status_errors.get(&validator).cloned()
    }

    /// Returns how far the deadline of `period` is known to have moved.
    pub fn get_postponed_rounds(&self, period: Period) -> u64 {
        let state = self.state.lock();
        state.periods.range(..=period).next_back().map_or(0, |(_, ledger)| ledger.postponed_rounds)
    }

    pub fn get_deadline_round(&self, period: Period) -> Round {
        let parameters = self.client.chain().latest_epoch().parameters();
        parameters.get_deadline_round(period) + self.get_postponed_rounds(period)
    }

    pub fn has_period_opened(&self, period: Period) -> bool {
        self.get_head().is_some_and(|head| head.ledger.period >= period)
    }

    async fn poll_status(self: Arc<Self>, validator: ValidatorId, mut timer: Interval) {
        let client = self.client.with_validator(validator);
        loop {
            timer.tick().await;
            let requested_at = Instant::now();
            let result = client.get_status().await;
            let mut state = self.state.lock();
            let status = match result {
                Ok(status) => status,
                Err(error) => {
                    let message = format!("{:#}", anyhow::Error::from(error));
                    state.status_errors.insert(validator, message);
                    continue;
                }
            };
            state.status_errors.remove(&validator);
            if self.faults.is_honest(validator) {
                let head = state.head.as_ref().unwrap_or(&status);
                if let Err(error) = check_same_network(client.chain().id(), head, &status) {
                    self.network_error.get_or_init(|| error);
                    return;
                }
                self.first_status.get_or_init(|| (Instant::now(), status.clone()));
                self.round.fetch_max(status.consensus.round.0, Relaxed);
                let ledger = status.ledger;
                if state
                    .head
                    .as_ref()
                    .is_none_or(|head| head.ledger.commit_index <= ledger.commit_index)
                {
                    state.set_head(status.clone());
                }
            }
            state.statuses.insert(validator, (requested_at, status));
        }
    }
}

/// Creates the timer of one of `validator_count` tasks that together tick once per `gap`.
pub(crate) fn create_staggered_timer(
    validator: ValidatorId,
    validator_count: usize,
    gap: Duration,
) -> Interval {
    let start = tokio::time::Instant::now() + gap * (validator.to_usize() % validator_count) as u32;
    let mut timer = tokio::time::interval_at(start, gap * validator_count as u32);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    timer
}

pub(crate) async fn wait_until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::time::sleep(CONDITION_INTERVAL).await;
    }
}
