//! A running validator. Each thread of the node is a queue with random service times here.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::NodePhase;
use proofledger_types::{Epoch, EpochIndex, Incarnation, ProviderId, ValidatorId, decode};
use proofledger_validator::*;
use rand::RngExt;
use tracing::{debug, trace};

use super::requests::{Call, Requests, Ticket};
use super::{Event, Simulation};
use crate::checker::Checker;
use crate::disk::ArchiveWrite;
use crate::network::HostId;
use crate::time::{Clock, WorkQueue, compute_service_time, draw_delay};
use crate::violation::Checked;
use crate::{Counter, Occasion, Trigger, Violation};

/// A dropped block is broadcast again within this time.
const REBROADCAST_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone)]
pub enum Input {
    Connected(ValidatorId),
    Disconnected(ValidatorId),
    Message(ValidatorId, Rc<[u8]>),
    Request(Call),
    Heartbeats(Vec<ProviderId>),
}

pub struct Process {
    pub id: HostId,
    /// That of the last manifest that it has applied or stored.
    pub incarnation: Incarnation,
    pub clock: Clock,
    pub inbox: VecDeque<Input>,
    pub sequencer: Sequencer<Ticket>,
    /// The epoch of the effect that is being executed, which the sequencer may have left.
    pub epoch: Arc<Epoch>,
    pub view: Option<Arc<CertifiedView>>,
    /// Until when it may lack a block that it dropped over `Limits::backlog_bytes`.
    pub lossy_until: Duration,
    pub evaluator: Evaluator,
    pub admission: Admission,
    pub evaluations: WorkQueue<EvaluatorInput>,
    pub log_syncs: WorkQueue<()>,
    archive_writes: WorkQueue<ArchiveWrite>,
    pub requests: Requests,
    /// The bytes that the next sync writes.
    unsynced_bytes: usize,
    /// The own blocks that it has logged.
    pub block_count: u64,
}

impl Process {
    pub fn new(
        id: HostId,
        incarnation: Incarnation,
        sequencer: Sequencer<Ticket>,
        evaluator: Evaluator,
        now: Duration,
    ) -> Self {
        let admission = sequencer.admission().unwrap().clone();
        Self {
            id,
            incarnation,
            clock: Clock::new(now),
            inbox: VecDeque::new(),
            epoch: sequencer.epoch().clone(),
            sequencer,
            view: None,
            lossy_until: Duration::ZERO,
            evaluator,
            admission,
            evaluations: WorkQueue::new(),
            log_syncs: WorkQueue::new(),
            archive_writes: WorkQueue::new(),
            requests: Requests::new(),
            unsynced_bytes: 0,
            block_count: 0,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.sequencer.get_status().phase == NodePhase::Ready
    }

    pub fn get_wake_time(&self, now: Duration) -> Duration {
        let timeout =
            self.clock.to_virtual(self.sequencer.get_next_timeout(self.clock.to_local(now)));
        let completions = [
            self.evaluations.get_next_completion(),
            self.log_syncs.get_next_completion(),
            self.archive_writes.get_next_completion(),
            self.requests.get_next_completion(),
        ];
        completions
            .into_iter()
            .flatten()
            .fold(timeout, Duration::min)
            .max(now + Duration::from_micros(1))
    }
}

impl Simulation<'_> {
    /// Feeds `process` its completed jobs and its input, and carries out the effects.
    pub(super) fn step_process(&mut self, process: &mut Process) -> Checked {
        let (id, local_time) = (process.id, process.clock.to_local(self.now));
        while let Some(input) = process.evaluations.pop_completed(self.now) {
            for effect in process.evaluator.handle_input(input).map_err(Violation::from_error)? {
                self.execute_evaluator_effect(process, effect)?;
            }
        }
        while let Some(write) = process.archive_writes.pop_completed(self.now) {
            let retained_rounds = self
                .schedule
                .retained_rounds
                .saturating_add(2 * self.chain.genesis_epoch().parameters().gc_depth);
            if let ArchiveWrite::Sync = write {
                process.sequencer.handle_archive_synced();
            }
            self.get_host(id).disk.write_archive(write);
            self.get_host(id).disk.prune_log(retained_rounds);
        }
        while process.log_syncs.pop_completed(self.now).is_some() {
            self.get_host(id).disk.complete_sync()?;
            process.sequencer.handle_log_synced(local_time);
        }
        while let Some(input) = process.inbox.pop_front() {
            self.handle_input(process, local_time, input)?;
        }
        process.sequencer.handle_api_observation(self.model_api_probe());
        self.advance_requests(process)?;
        let count_unsent_bytes = |peer| self.network.count_unsent_bytes(id.validator, peer);
        process.sequencer.update_unsent_bytes(count_unsent_bytes);
        let unix_time_ms = self.now.as_millis() as u64 + self.get_host(id).clock_offset_ms;
        process.sequencer.advance(local_time, unix_time_ms);
        while let Some(effect) = process.sequencer.poll_effect() {
            self.execute_effect(process, effect)?;
        }
        Ok(())
    }

    fn handle_input(
        &mut self,
        process: &mut Process,
        local_time: Duration,
        input: Input,
    ) -> Checked {
        match input {
            Input::Connected(peer) => process.sequencer.handle_connected(local_time, peer),
            Input::Disconnected(peer) => process.sequencer.handle_disconnected(local_time, peer),
            // A node does not read from a throttled peer, and the coalition does not wait for it.
            Input::Message(from, _)
                if self
                    .coalition
                    .as_ref()
                    .is_some_and(|coalition| coalition.members.contains(&from))
                    && process.sequencer.get_throttled_peers().contains(&from) => {}
            Input::Message(from, bytes) => {
                let PeerEnvelope { epoch, message } =
                    decode(&bytes).map_err(Violation::from_error)?;
                if let Some(reply) =
                    self.get_host(process.id).attacker.intercept_message(epoch.index, &message)
                {
                    self.send_message(process, Some(from), reply.into_envelope(epoch))?;
                } else if let Some(message) = self.filter_leader_blocks(process, message) {
                    trace!(%from, "received {:.300}", format!("{message:?}"));
                    if matches!(message, PeerMessage::Consensus(_))
                        && process.sequencer.is_backlog_full()
                    {
                        process.lossy_until = self.now + REBROADCAST_TIMEOUT;
                    }
                    process.sequencer.handle_message(
                        local_time,
                        from,
                        message.into_envelope(epoch),
                    );
                }
            }
            Input::Request(call) => self.receive_call(process, call),
            Input::Heartbeats(providers) => {
                providers.into_iter().for_each(|id| process.sequencer.handle_heartbeat(id, false));
            }
        }
        Ok(())
    }

    fn execute_effect(&mut self, process: &mut Process, effect: Effect<Ticket>) -> Checked {
        let id = process.id;
        match effect {
            Effect::Send { to, envelope } => self.send_message(process, Some(to), envelope)?,
            Effect::Broadcast(envelope) => self.send_message(process, None, envelope)?,
            Effect::StartEpoch(epoch) => {
                process.epoch = epoch;
                self.observe_epoch(process)?;
                self.trigger_faults(id.validator, Trigger::EpochStart);
            }
            Effect::Stop(error) => self.handle_fatal_error(id, error)?,
            Effect::Log(command) => self.write_log(process, command)?,
            Effect::Archive(command) => self.write_archive(process, command)?,
            Effect::Evaluate(input) => self.queue_evaluation(process, input),
            Effect::Serve { peer, request } => {
                let limits = *self.chain.genesis_epoch().limits();
                let answer = serve_request(&self.get_host(id).disk, peer, &request, &limits)
                    .map_err(Violation::from_error)?;
                let answer_bytes = borsh::object_length(&answer).expect("an answer has a length");
                process.sequencer.charge_served(peer, &request, answer_bytes, Duration::ZERO);
                self.send_message(
                    process,
                    Some(peer),
                    answer.into_envelope(EpochTag::new(process.sequencer.epoch())),
                )?;
            }
            Effect::Resolve(ticket, outcome) => {
                if matches!(outcome, BatchOutcome::Certified { .. }) {
                    self.increment_counter(Counter::CertifiedBatches);
                    if self.get_host(id).impairments.loses_blocks {
                        self.increment_counter(Counter::CertifiedWithoutBlock);
                    }
                }
                process.requests.outcomes.push(
                    self.now,
                    self.draw_short_delay(),
                    (ticket, outcome),
                );
            }
        }
        Ok(())
    }

    pub(super) fn execute_evaluator_effect(
        &mut self,
        process: &mut Process,
        effect: EvaluatorEffect,
    ) -> Checked {
        match effect {
            EvaluatorEffect::Report(mut report) => {
                if let EvaluatorReport::Voted { vote, .. } = &mut report {
                    self.get_host(process.id).attacker.adversary.rewrite_vote(vote);
                }
                trace!(?report);
                process.sequencer.handle_report(process.clock.to_local(self.now), report);
            }
            EvaluatorEffect::Archive(command) => self.write_archive(process, command)?,
            EvaluatorEffect::PublishChallenges(challenges) => {
                let evaluator = &process.evaluator;
                let leader = (evaluator.epoch().index(), evaluator.commit_state().leader_round());
                for info in &challenges {
                    self.checker.evidence.record_challenge(info.terms.challenge, leader);
                    self.checker.ledger.seeds.published_seeds.insert(info.terms.seed);
                }
                if self.is_current_selected() {
                    self.clients.plan_responses(&self.checker.ledger, challenges)
                }
            }
            EvaluatorEffect::PublishView(view) => {
                self.checker.check_view(&view.certified)?;
                self.checker.check_balances(&view)?;
                self.record_view(&view);
                process.view = Some(view);
            }
            EvaluatorEffect::PublishEndorsed(openings) => {
                self.stream_openings(process, &openings)?
            }
            EvaluatorEffect::ResetStreams => {}
        }
        Ok(())
    }

    fn queue_evaluation(&mut self, process: &mut Process, input: EvaluatorInput) {
        let catch_up_counter = match input {
            EvaluatorInput::Votes(_)
            | EvaluatorInput::Endorsements(_)
            | EvaluatorInput::Restart(_)
            | EvaluatorInput::StartEpoch(_)
            | EvaluatorInput::CheckSignatures(_)
            | EvaluatorInput::CheckPromise(_) => {
                return process.evaluations.push(self.now, Duration::ZERO, input);
            }
            EvaluatorInput::Commit(_, _, CommitSource::Decided { .. }) => None,
            EvaluatorInput::Commit(_, _, CommitSource::Replayed { .. }) => {
                Some(Counter::FetchedCommits)
            }
            EvaluatorInput::Snapshot(ref snapshot) => {
                if snapshot.certified.checkpoint.get_epoch() > process.evaluator.epoch().index() {
                    self.increment_counter(Counter::LaterEpochSnapshots);
                }
                Some(Counter::InstalledSnapshots)
            }
        };
        let mut service_time = draw_delay(&mut self.random, self.schedule.delays.evaluation);
        let rate = self.schedule.capacity.cpu_bytes_per_second;
        service_time += compute_service_time(count_evaluated_bytes(&input), rate);
        if let Some(counter) = catch_up_counter {
            // A replay verifies no signature.
            service_time /= 4;
            self.increment_counter(counter);
            self.trigger_faults(process.id.validator, Trigger::CatchUp);
        }

        process.evaluations.push(self.now, service_time, input);
    }

    fn write_log(&mut self, process: &mut Process, mut command: LogCommand) -> Checked {
        let (validator, epoch) = (process.id.validator, process.epoch.index());
        self.block_pool.intern_blocks(&mut command);
        process.unsynced_bytes += match &command {
            LogCommand::AppendBlock(envelope) => envelope.block.payload().len(),
            LogCommand::AppendStreamFragment { fragment, .. } => fragment.count_bytes(),
            _ => 0,
        };
        if let LogCommand::AppendBlock(envelope) = &command
            && let reference = envelope.block.reference()
            && self.coalition.as_ref().is_some_and(|coalition| coalition.is_uncited(reference))
        {
            self.checker.blocks.check_uncited_block(validator, &process.epoch, reference)?;
        }
        match &command {
            LogCommand::AppendBlock(envelope)
                if process.epoch.get_id(envelope.block.author()) == validator =>
            {
                let (round, header) = (envelope.block.round(), envelope.block.header());
                debug!(round = round.0, ?header.parent_ages, "logged an own block");
                process.block_count += 1;
                self.checker.check_incarnation(validator, &process.epoch)?;
                self.checker.record_own_block(&process.epoch, &envelope.block);
                if round > self.checker.blocks.get_epoch_round(epoch)
                    && self.schedule.is_honest(validator)
                {
                    self.checker.blocks.check_round_start(self.now, &process.epoch, round)?;
                    if epoch == self.checker.blocks.get_epoch() && self.is_current_selected() {
                        self.events.push(self.now, Event::StartRound(round));
                    }
                }
                self.trigger_faults(validator, Trigger::Proposal);
            }
            LogCommand::AppendCommit(commit) => {
                debug!(commit.index = commit.index.0, leader = ?commit.leader().reference(), "committed");
                if commit.leader().round() > self.checker.leader_round {
                    let gap = self.now - std::mem::replace(&mut self.last_commit_at, self.now);
                    self.checker.report.max_commit_gap =
                        gap.max(self.checker.report.max_commit_gap);
                }
                self.checker.check_incarnation(validator, &process.epoch)?;
                self.checker.check_commit(validator, commit, epoch)?;
                let ledger = &self.checker.ledger;
                let end_round = self
                    .chain
                    .get_epoch(EpochIndex(epoch.0 + 1))
                    .map(|next| next.descriptor().first_round - 1)
                    .or(ledger.predict_epoch_end());
                if end_round.is_some_and(|round| commit.leader().round() >= round) {
                    self.trigger_faults(validator, Trigger::ClosingCommit);
                }
                self.trigger_faults(validator, Trigger::Commit);
                self.report_occasion(process.id, Occasion::Commit);
            }
            LogCommand::AppendStreamFragment { fragment, is_promised } => {
                self.checker.order.record_fragment(validator, fragment);
                if *is_promised {
                    self.checker.evidence.check_new_promise(validator, fragment)?;
                }
            }
            LogCommand::AppendPayload(index, fragments) => {
                self.checker.check_payload(*index, fragments)?
            }
            LogCommand::AppendSummary(summary) => self.checker.check_summary(summary)?,
            LogCommand::SaveHandover(handover) => {
                self.check_handover(process, handover)?;
                self.trigger_faults(validator, Trigger::Handover);
            }
            LogCommand::Sync => {
                let rate = self.schedule.capacity.disk_bytes_per_second;
                let mut service_time = draw_delay(&mut self.random, self.schedule.delays.disk_sync)
                    + compute_service_time(std::mem::take(&mut process.unsynced_bytes), rate);
                let max_stall = self.get_host(process.id).impairments.max_sync_stall;
                if !max_stall.is_zero() && self.random.random_ratio(1, 8) {
                    service_time += draw_delay(&mut self.random, max_stall);
                }
                process.log_syncs.push(self.now, service_time, ());
            }
            _ => {}
        }
        self.get_host(process.id).disk.write_log(command);
        Ok(())
    }

    fn write_archive(&mut self, process: &mut Process, command: ArchiveCommand) -> Checked {
        if let ArchiveCommand::AddRecord(record) = &command
            && record.checkpoint.get_next_epoch_digest().is_some()
        {
            self.trigger_faults(process.id.validator, Trigger::ClosingCheckpoint);
        }
        let period = self.checker.ledger.period;
        let Some(write) = self.checker.check_archive_command(command)? else { return Ok(()) };
        let Checker { report, ledger, .. } = &mut self.checker;
        report.counted_proofs.resize(report.records.len(), (self.now, ledger.counted_proof_count));
        if ledger.period > period && self.is_current_selected() {
            self.plan_proofs();
        }
        process.archive_writes.push(self.now, self.draw_short_delay(), write);
        Ok(())
    }

    /// Draws the service time of a job of which a round has several.
    fn draw_short_delay(&mut self) -> Duration {
        draw_delay(&mut self.random, self.schedule.delays.wake_up / 2)
    }
}

fn count_evaluated_bytes(input: &EvaluatorInput) -> usize {
    let EvaluatorInput::Commit(commit, fragments, _) = input else { return 0 };
    let block_bytes = commit.blocks.iter().map(|block| block.payload().len());
    block_bytes.chain(fragments.iter().map(|fragment| fragment.count_bytes())).sum()
}
