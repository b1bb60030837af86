//! The machine of a validator: its disk, and the start, scheduling and end of its process.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{Membership, NodePhase, SubmitRequest};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{AddressRecord, Chain, ValidatorId, ValidatorKeys};
use proofledger_validator::{Batching, CertifiedView, Config, restore};
use rand::seq::IteratorRandom;
use tracing::{info, info_span};

use super::cpu::Cpu;
use super::faults::Impairments;
use super::process::{Input, Process};
use super::requests::Call;
use super::{Event, Simulation};
use crate::allocator::measure_drop;
use crate::byzantine::Attacker;
use crate::disk::Disk;
use crate::network::HostId;
use crate::time::draw_delay;
use crate::violation::Checked;
use crate::{Attack, Counter, Occasion, Schedule};

/// The initial difference between the wall clocks of consecutive validators.
const CLOCK_OFFSET_MS: u64 = 3_600_000;

pub struct Host {
    pub config: Config,
    pub disk: Disk,
    /// `None` while the validator is down, and while its process is taking a step.
    pub process: Option<Box<Process>>,
    /// The process has exited because its binary lacks the active version.
    pub has_stopped: bool,
    /// It has exited for a missed manifest instead, and moves its data aside before it starts again.
    pub is_abandoning: bool,
    /// The operator of a restart keeps it stopped.
    pub is_held: bool,
    /// What the last `apply` has installed, if the record beside the key names that manifest.
    pub applied_disk: Option<Rc<Disk>>,
    /// The lead of its wall clock, which must affect nothing.
    pub clock_offset_ms: u64,
    pub impairments: Impairments,
    pub cpu: Cpu,
    pub attacker: Attacker,
    /// The time of the only `Event::Wake` that is not obsolete.
    wake_at: Option<Duration>,
}

impl Host {
    pub fn new(schedule: &Schedule, chain: Arc<Chain>, own_id: ValidatorId) -> Self {
        let &Schedule { seed, leader_timeout, snapshot_threshold_commits, .. } = schedule;
        let keys = ValidatorKeys::from_seed(&TestnetSeed(seed).derive_validator_seed(own_id));
        Self {
            attacker: Attacker::new(chain.clone(), keys.clone()),
            config: Config {
                chain,
                keys,
                leader_timeout,
                batching: match schedule.has_long_batching {
                    true => Batching {
                        delay_per_validator: Duration::from_secs(1),
                        ..Batching::default()
                    },
                    false => Batching::default(),
                },
                snapshot_threshold_commits,
                max_protocol_version: schedule.get_last_version(),
            },
            disk: Disk::new_initialized(),
            process: None,
            has_stopped: false,
            is_abandoning: false,
            is_held: false,
            applied_disk: None,
            clock_offset_ms: u64::from(own_id.0) * CLOCK_OFFSET_MS,
            impairments: Impairments::default(),
            cpu: Cpu::default(),
            wake_at: None,
        }
    }

    /// Returns the view from which the validator serves certified statuses.
    pub fn get_view(&self) -> Option<&CertifiedView> {
        self.process.as_ref()?.view.as_deref().filter(|_| !self.is_censoring())
    }

    fn is_censoring(&self) -> bool {
        self.attacker.attacks().contains(&Attack::Censor)
    }
}

impl Simulation<'_> {
    pub(super) fn start_process(&mut self, id: HostId) -> Checked {
        let _span = info_span!("start", validator = id.validator.0, id.is_fork).entered();
        self.select_incarnation(self.hosts[id.to_usize()].disk.get_incarnation(&self.chain));
        self.restore_process(id)?;
        self.select_current_incarnation();
        if self.get_host(id).process.is_none() {
            return Ok(());
        }
        self.update_sdk(|client, _| client.handle_reset(id.validator));
        match id.is_fork {
            true => Ok(()),
            false => self.handle_occasion(id.validator, Occasion::Start),
        }
    }

    fn restore_process(&mut self, id: HostId) -> Checked {
        let Host { config, disk, applied_disk, .. } = &self.hosts[id.to_usize()];
        let mut effects = Vec::new();
        let collect_effect = |effect| {
            effects.push(effect);
            Ok(())
        };
        let config = Config { chain: Arc::new(config.chain.clone_at_genesis()), ..config.clone() };
        if !self.chain.genesis_epoch().roster().contains(id.validator) {
            let (identity, key) =
                (self.chain.identity(), config.keys.transport_seed.to_signing_key());
            let record = AddressRecord::sign(identity, &key, 1, "peer".into(), "api".into());
            config.chain.address_book().add_record(identity, &record);
        }
        let (mut sequencer, evaluator) =
            match restore(config, self.registry.clone(), disk, Duration::ZERO, collect_effect) {
                Ok(restored) => restored,
                Err(error) => return self.handle_fatal_error(id, error),
            };
        let applied = applied_disk.as_ref().map(|disk| disk.get_incarnation(&self.chain));
        if let Err(error) = sequencer.require_generation(applied.map_or(0, |it| it.generation)) {
            return self.handle_fatal_error(id, error);
        }
        sequencer.set_lost_history_ranges(self.restarts.lost_ranges.clone());
        info!(status = ?sequencer.get_status(), own_round = sequencer.consensus().own_round().0, "restored");
        let mut process =
            Box::new(Process::new(id, self.checker.incarnation, sequencer, evaluator, self.now));
        self.checker.evidence.start_counts[id.validator.to_usize()] += 1;
        self.observe_epoch(&process)?;
        for effect in effects {
            self.execute_evaluator_effect(&mut process, effect)?;
        }
        self.get_host(id).process = Some(process);
        Ok(())
    }

    /// Ends the process of `id`, if it has one. What that frees is the size of its heap.
    pub(super) fn stop_process(&mut self, id: HostId) -> Checked {
        let Some(mut process) = self.get_host(id).process.take() else { return Ok(()) };
        self.check_accusations(&process)?;
        // Unread input is in the kernel's socket buffers.
        process.inbox = Default::default();
        let fetched_bytes = match process.sequencer.get_status().phase {
            NodePhase::CatchingUp => {
                self.checker.count_fetchable_bytes(process.evaluator.commit_state().index())
            }
            _ => 0,
        };
        self.checker.check_heap(id.validator, measure_drop(process), fetched_bytes)
    }

    pub(super) fn submit_request(&mut self, validator: ValidatorId, request: SubmitRequest) {
        self.restarts.recording.iter_mut().for_each(|recording| recording.add_request(&request));
        if let Some(coalition) = &mut self.coalition
            && coalition.members.contains(&validator)
        {
            return coalition.add_submissions(request.submissions);
        }
        // The clients trust no plain receipt, so a censor's false one needs no model.
        match self.get_host(validator).is_censoring() {
            true => self.increment_counter(Counter::CensoredRequests),
            false => self.push_input(validator.into(), Input::Request(request.into())),
        }
    }

    /// Its client knows which validators are silent, so its latency has no failover.
    pub(super) fn submit_timed_request(&mut self, request: SubmitRequest) {
        let running = self.hosts.iter().filter(|host| !host.impairments.is_paused);
        let ready = running
            .flat_map(|host| &host.process)
            .filter(|process| process.sequencer.get_serving_status().phase == NodePhase::Ready);
        let id = ready.choose(&mut self.random).expect("a timed load has a ready validator").id;
        self.push_input(id, Input::Request(Call { timed_at: Some(self.now), ..request.into() }));
    }

    pub(super) fn push_input(&mut self, id: HostId, input: Input) {
        if let Some(process) = &mut self.get_host(id).process {
            process.inbox.push_back(input);
            if process.inbox.len() == 1 {
                let delay = draw_delay(&mut self.random, self.schedule.delays.wake_up);
                self.schedule_wake(id, self.now + delay);
            }
        }
    }

    pub(super) fn schedule_wake(&mut self, id: HostId, time: Duration) {
        let host = self.get_host(id);
        if host.wake_at.is_none_or(|scheduled| time < scheduled) {
            host.wake_at = Some(time);
            self.events.push(time, Event::Wake(id));
        }
    }

    pub(super) fn wake_host(&mut self, id: HostId) -> Checked {
        let host = &mut self.hosts[id.to_usize()];
        if host.wake_at.take_if(|time| *time == self.now).is_none() || host.impairments.is_paused {
            return Ok(());
        }
        let run_time = self.find_run_time(id);
        if run_time > self.now {
            self.schedule_wake(id, run_time);
        } else if let Some(mut process) = self.get_host(id).process.take() {
            let _span = info_span!("step", validator = id.validator.0, id.is_fork).entered();
            self.select_incarnation(process.incarnation);
            self.step_process(&mut process)?;
            self.charge_socket_writes(id);
            self.select_current_incarnation();
            self.schedule_wake(id, process.get_wake_time(self.now));
            // Its operator stops a validator that says that it is no longer needed.
            let has_left = process.sequencer.get_status().membership == Membership::Left;
            if has_left {
                self.close_connections(id);
            }
            let host = self.get_host(id);
            host.has_stopped |= has_left;
            host.process = Some(process).filter(|_| !host.has_stopped);
        }
        Ok(())
    }
}
