//! The event loop of one run.

mod api;
mod boundary;
mod coalition;
mod cpu;
mod faults;
mod host;
mod incarnations;
mod links;
mod process;
mod progress;
mod requests;
mod restart;
mod routing;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::SubmitRequest;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Handover, Incarnation, Registry, Round, ValidatorId};
use rand::SeedableRng;
use tracing::info_span;

use crate::checker::Checker;
use crate::clients::Clients;
use crate::coalition::Coalition;
use crate::disk::{BlockPool, Disk};
use crate::network::{Chunk, ConnectionId, HostId, Network, Packet};
use crate::time::{EventQueue, draw_delay};
use crate::violation::Checked;
use crate::{Counter, Occasion, Random, Report, Schedule, Violation};
use api::{Api, ApiEvent};
use faults::FaultState;
use host::Host;
use incarnations::Incarnations;
use progress::Progress;
use restart::{RestartEvent, Restarts};

/// Executes `schedule`, and returns the first violation if there is one.
pub fn run_schedule(schedule: &Schedule) -> Result<Report, Violation> {
    // The thread's name puts the seed in a panic message, even in a build that aborts on panic.
    let builder = std::thread::Builder::new().name(format!("seed {}", schedule.seed));
    std::thread::scope(|scope| {
        let thread = builder.spawn_scoped(scope, || Simulation::new(schedule).run_events());
        let result = thread.expect("the system can start a thread").join();
        result.unwrap_or_else(|_| Err(Violation::from_error("the run panicked")))
    })
}

enum Event {
    Wake(HostId),
    ServeUplink(ValidatorId),
    ServeDownlink(ValidatorId),
    /// A chunk has reached the downlink of its recipient.
    Arrive(Chunk),
    Deliver(Packet),
    Connect(ValidatorId, ValidatorId),
    /// `validator` notices that `connection` has ended.
    Disconnect {
        validator: ValidatorId,
        peer: ValidatorId,
        connection: ConnectionId,
    },
    Submit(ValidatorId, SubmitRequest),
    /// A proof of `Load::proofs_per_second` is due.
    SubmitTimed(SubmitRequest),
    Occasion(ValidatorId, Occasion),
    /// The coalition's answers are due.
    CoalitionReply,
    Api(ApiEvent),
    StartRound(Round),
    StartFault(usize),
    EndFault(usize),
    Restart(RestartEvent),
    /// The host has exited because a manifest, which the handovers lead to, has abandoned its data.
    Abandon(HostId, Vec<Handover>),
    CheckProgress,
}

struct Simulation<'a> {
    schedule: &'a Schedule,
    /// That of `checker`. It has each handover as soon as any validator stores it. Every process has a chain of its own.
    chain: Arc<Chain>,
    registry: Arc<Registry>,
    random: Random,
    now: Duration,
    last_commit_at: Duration,
    events: EventQueue<Event>,
    network: Network,
    /// Indexed by [`HostId::to_usize`].
    hosts: Vec<Host>,
    block_pool: BlockPool,
    clients: Clients,
    api: Option<Api>,
    coalition: Option<Coalition>,
    /// One entry per fault of the schedule.
    fault_states: Vec<FaultState>,
    /// The round of each fault, or `Round::MAX` while its anchor is unresolved.
    fault_rounds: Vec<Round>,
    /// The disk that each rollback, by fault index, restores at each validator.
    backups: BTreeMap<(usize, ValidatorId), Disk>,
    progress: Progress,
    /// That of the selected incarnation.
    checker: Checker<'a>,
    incarnations: Incarnations<'a>,
    restarts: Restarts<'a>,
    trace_hasher: DefaultHasher,
}

impl<'a> Simulation<'a> {
    fn new(schedule: &'a Schedule) -> Self {
        let (seed, load) = (TestnetSeed(schedule.seed), schedule.load);
        let (chain, registry) = schedule.build_chain();
        let chain = Arc::new(chain);
        let mut random = Random::seed_from_u64(schedule.seed);
        let host_ids = schedule.iter_hosts().flat_map(HostId::list_instances);
        Self {
            schedule,
            now: Duration::ZERO,
            last_commit_at: Duration::ZERO,
            events: EventQueue::new(),
            network: Network::new(schedule, &mut random),
            hosts: host_ids.map(|id| Host::new(schedule, chain.clone(), id.validator)).collect(),
            block_pool: BlockPool::default(),
            clients: Clients::new(chain.clone(), seed, load, Random::from_rng(&mut random)),
            api: None,
            coalition: None,
            fault_states: vec![FaultState::Waiting; schedule.faults.len()],
            fault_rounds: (schedule.faults.iter())
                .map(|fault| match fault.anchor.is_some() || fault.follows_restart {
                    true => Round::MAX,
                    false => fault.round,
                })
                .collect(),
            backups: BTreeMap::new(),
            progress: Progress::default(),
            checker: Checker::new(schedule, chain.clone(), &registry),
            incarnations: Incarnations {
                current: Incarnation::from_chain_id(chain.id()),
                unselected: BTreeMap::new(),
            },
            restarts: Restarts::new(schedule),
            trace_hasher: DefaultHasher::new(),
            registry: Arc::new(registry),
            chain,
            random,
        }
    }

    fn run_events(mut self) -> Checked<Report> {
        self.clients.later_committees.clone_from(&self.schedule.later_committees);
        self.start_sdk();
        self.plan_proofs();
        self.apply_active_faults()?;
        self.events.push(self.now, Event::CheckProgress);
        while !self.progress.is_finished {
            let (time, event) = self.events.pop().expect("a progress check is always scheduled");
            self.now = time;
            info_span!("at", ?time).in_scope(|| self.handle_event(event))?;
        }
        for validator in self.schedule.iter_hosts() {
            self.stop_process(validator.into())?;
        }
        let Checker { mut report, lag, blocks, .. } = self.checker;
        lag.check_records(&mut report, blocks.get_round())?;
        report.trace_hash = self.trace_hasher.finish();
        report.cheated_obligations = self.clients.cheated_obligations;
        Ok(report)
    }

    fn handle_event(&mut self, event: Event) -> Checked {
        match event {
            Event::Wake(id) => self.wake_host(id)?,
            Event::ServeUplink(validator) => self.serve_uplink(validator),
            Event::ServeDownlink(validator) => self.serve_downlink(validator),
            Event::Arrive(chunk) => self.receive_chunk(chunk),
            Event::Deliver(packet) => self.deliver_packet(packet),
            Event::Connect(first, second) => self.connect_pair(first, second),
            Event::Disconnect { validator, peer, connection } => {
                self.report_disconnection(validator, peer, connection)
            }
            Event::Submit(validator, request) => self.submit_request(validator, request),
            Event::SubmitTimed(request) => self.submit_timed_request(request),
            Event::Occasion(victim, occasion) => self.handle_occasion(victim, occasion)?,
            Event::CoalitionReply => self.execute_coalition_actions()?,
            Event::Api(event) => self.handle_api_event(event),
            Event::StartRound(round) => self.start_round(round),
            Event::StartFault(index) => self.start_fault(index)?,
            Event::EndFault(index) => self.end_fault(index)?,
            Event::Restart(event) => self.handle_restart_event(event)?,
            Event::Abandon(id, handovers) => self.abandon_data(id, handovers)?,
            Event::CheckProgress => self.check_progress()?,
        }
        Ok(())
    }

    /// Plans the proofs of the period that the reference ledger has just opened.
    fn plan_proofs(&mut self) {
        self.clients.plan_proofs(&self.checker.ledger);
        for (delay, request) in self.clients.take_timed_requests() {
            self.events.push(self.now + delay, Event::SubmitTimed(request));
        }
        self.update_sdk(|client, ledger| client.plan_proofs(ledger));
    }

    fn start_round(&mut self, round: Round) {
        self.increment_counter(Counter::Rounds);
        let Checker { report, leader_round, .. } = &mut self.checker;
        report.max_uncommitted_rounds =
            report.max_uncommitted_rounds.max(round.saturating_sub(*leader_round));
        self.record_health();
        self.resolve_anchors(round);
        self.trigger_round_faults(round);
        self.update_sdk(|client, _| client.start_due_proofs(round));
        let get_view = |validator| self.hosts[HostId::from(validator).to_usize()].get_view();
        for (validator, request) in
            self.clients.take_requests(round, &self.checker.ledger, get_view)
        {
            self.schedule_within(
                self.chain.genesis_epoch().parameters().min_round_interval(),
                Event::Submit(validator, request),
            );
        }
    }

    /// Schedules `event` after a random delay of at most `max_delay`.
    fn schedule_within(&mut self, max_delay: Duration, event: Event) {
        self.events.push(self.now + draw_delay(&mut self.random, max_delay), event);
    }

    fn get_host(&mut self, id: impl Into<HostId>) -> &mut Host {
        &mut self.hosts[id.into().to_usize()]
    }

    fn increment_counter(&mut self, counter: Counter) {
        self.checker.report.counters.add(counter, 1);
    }
}
