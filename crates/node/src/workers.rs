//! The threads that do the sequencer's disk and ledger work.

use std::iter::repeat;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvError, Sender};
use std::time::{Duration, Instant};

use proofledger_api::Feeds;
use proofledger_migrate::{PeriodPosition, VotedPeriodWriter};
use proofledger_storage::{History, LogWriter, Storage};
use proofledger_transport::Frame;
use proofledger_types::api::NodePhase;
use proofledger_types::{Checkpoint, Limits, ValidatorId};
use proofledger_validator::{
    ArchiveCommand, CatchUpRequest, EpochTag, Evaluator, EvaluatorEffect, EvaluatorInput,
    EvaluatorReport, LogCommand, PromiseCheck, SignatureCheck, serve_request,
};
use rustix::time::{ClockId, clock_gettime};
use tracing::{trace, warn};

use crate::Extension;
use crate::archive_queue::ArchiveQueue;
use crate::evaluation_priority::EvaluationPriority;
use crate::frames::encode_frame;
use crate::handle::{Completion, SequencerHandle};
use crate::initialization::KeyMarker;
use crate::stale_disk::DiskRecorder;
use crate::supervisor::Supervisor;

/// Commands that end with their only sync. Its completion goes to the sender, or else to the sequencer.
type LogGroup = (Vec<LogCommand>, Option<Sender<()>>);

/// The queues to the worker threads. The sequencer's backlog limits bound `log` and `evaluator`,
/// and the peer budgets bound `server`.
pub(crate) struct Workers {
    pub log: Sender<LogGroup>,
    /// Each group of inputs has the time at which it was queued.
    pub evaluator: Sender<(Instant, Vec<EvaluatorInput>)>,
    /// A check that waited for the evaluator would be too late for the peers. There is one at a time.
    pub attester: Sender<SignatureCheck>,
    /// There is one check at a time.
    pub promise_checker: Sender<PromiseCheck>,
    pub archive: Arc<ArchiveQueue>,
    pub history: Arc<History>,
    pub server: Sender<(ValidatorId, CatchUpRequest, EpochTag)>,
}

pub(crate) struct ServedRequest {
    pub peer: ValidatorId,
    pub request: CatchUpRequest,
    pub answer: Frame,
    pub cpu_time: Duration,
}

/// What the worker threads share.
#[derive(Clone)]
pub(crate) struct WorkerContext {
    pub marker: KeyMarker,
    pub storage: Arc<Storage>,
    pub archive: Arc<ArchiveQueue>,
    pub feeds: Arc<Feeds>,
    pub sequencer: Arc<SequencerHandle>,
}

/// The evaluator's effects that are meant for other threads.
#[derive(Default)]
pub(crate) struct RoutedEffects {
    pub reports: Vec<EvaluatorReport>,
    pub archive_commands: Vec<ArchiveCommand>,
}

impl RoutedEffects {
    pub fn route_effect(&mut self, feeds: &Feeds, effect: EvaluatorEffect) {
        match effect {
            EvaluatorEffect::Report(report) => self.reports.push(report),
            EvaluatorEffect::Archive(command) => {
                trace_checkpoint_step(&command);
                self.archive_commands.push(command)
            }
            EvaluatorEffect::PublishChallenges(challenges) => feeds.publish_challenges(&challenges),
            EvaluatorEffect::PublishEndorsed(openings) => feeds.publish_endorsed(openings),
            EvaluatorEffect::PublishView(view) => feeds.publish_certified_view(view),
            EvaluatorEffect::ResetStreams => feeds.reset_streams(),
        }
    }
}

/// Logs the steps of a checkpoint, for `tools/timeline`.
fn trace_checkpoint_step(command: &ArchiveCommand) {
    match command {
        ArchiveCommand::AddRecord(record) => {
            trace!(target: "timeline", id = record.checkpoint.index.0, "checkpoint")
        }
        ArchiveCommand::AddCertificate { certificate, .. } => {
            trace!(target: "timeline", id = certificate.index.0, "certificate")
        }
        _ => {}
    }
}

/// See [`VotedPeriodWriter::record_vote`]. A failure is only logged.
pub(crate) fn record_vote(
    writer: &mut VotedPeriodWriter,
    evaluator: &Evaluator,
    checkpoint: &Checkpoint,
    is_current: bool,
) {
    let next_epoch = evaluator.ledger().read().get_next_epoch();
    if let Err(error) =
        writer.record_vote(evaluator.epoch(), next_epoch.as_ref(), checkpoint, is_current)
    {
        warn!(
            %error,
            "cannot record the period beside key_file, so a restored backup may go unnoticed, and a \
             `recover` may waive slots needlessly"
        );
    }
}

impl WorkerContext {
    pub fn spawn_workers(
        &self,
        supervisor: &Supervisor,
        (mut log_writer, mut recorder): (LogWriter, DiskRecorder),
        mut evaluator: Evaluator,
        mut voted_period: VotedPeriodWriter,
        extension: Arc<impl Extension>,
    ) -> anyhow::Result<Workers> {
        let ((log, commands), context) = (mpsc::channel(), self.clone());
        supervisor.spawn_thread("log", move || {
            context.run_log(&mut log_writer, &mut recorder, &commands)
        })?;

        let ((server, requests), context) = (mpsc::channel(), self.clone());
        supervisor.spawn_thread("server", move || context.run_server(&requests))?;

        let context = self.clone();
        supervisor.spawn_thread("archive", move || context.run_archive())?;

        let ledger = evaluator.ledger().clone();
        let attester =
            self.spawn_checker(supervisor, "attester", move |check: SignatureCheck| {
                EvaluatorReport::SignaturesChecked(check.run(&ledger))
            })?;
        let promise_checker =
            self.spawn_checker(supervisor, "promises", |check: PromiseCheck| {
                EvaluatorReport::PromisesChecked(check.run())
            })?;

        let ((input_sender, inputs), context) = (mpsc::channel(), self.clone());
        supervisor.spawn_thread("evaluator", move || {
            context.run_evaluator(&mut evaluator, &mut voted_period, &inputs, &*extension)
        })?;
        let (archive, history) = (self.archive.clone(), self.storage.history().clone());
        Ok(Workers {
            log,
            evaluator: input_sender,
            attester,
            promise_checker,
            archive,
            history,
            server,
        })
    }

    /// Starts a thread that passes the report of each check to the sequencer.
    fn spawn_checker<Check: Send + 'static>(
        &self,
        supervisor: &Supervisor,
        name: &'static str,
        run_check: impl Fn(Check) -> EvaluatorReport + Send + 'static,
    ) -> anyhow::Result<Sender<Check>> {
        let ((sender, checks), sequencer) = (mpsc::channel(), self.sequencer.clone());
        supervisor.spawn_thread(name, move || {
            for check in &checks {
                sequencer.send_completion(Completion::Reports(vec![run_check(check)]));
            }
            Ok(())
        })?;
        Ok(sender)
    }

    fn run_log(
        &self,
        writer: &mut LogWriter,
        recorder: &mut DiskRecorder,
        groups: &Receiver<LogGroup>,
    ) -> anyhow::Result<()> {
        let mut is_key_marked = false;
        for (commands, reply) in groups {
            let _task = self.sequencer.heartbeats.log.start_task();
            // An own block is sent only after this write. A start before `init` logs no block.
            let is_block = |command: &_| matches!(command, LogCommand::AppendBlock(_));
            if !is_key_marked && commands.iter().any(is_block) {
                self.marker.mark_key_as_used();
                is_key_marked = true;
            }
            let started_at = Instant::now();
            // The snapshot skips the commits from which a start could rebuild what is still queued.
            if commands.iter().any(|command| matches!(command, LogCommand::InstallSnapshot(_))) {
                self.archive.sync_commands(Duration::MAX);
            }
            recorder.record_sync(commands, |commands| writer.execute(commands))?;
            trace!(target: "timeline", duration_us = started_at.elapsed().as_micros(), "synced");
            match reply {
                Some(reply) => _ = reply.send(()),
                None => self.sequencer.send_completion(Completion::LogSynced),
            }
        }
        Ok(())
    }

    fn run_server(
        &self,
        requests: &Receiver<(ValidatorId, CatchUpRequest, EpochTag)>,
    ) -> anyhow::Result<()> {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        for (peer, request, epoch) in requests {
            let start_time = read_cpu_time()?;
            let message = serve_request(&*self.storage, peer, &request, &Limits::default())?;
            let answer = encode_frame(&message.into_envelope(epoch));
            let cpu_time = read_cpu_time()? - start_time;
            let served = ServedRequest { peer, request, answer, cpu_time };
            self.sequencer.send_completion(Completion::Served(served));
        }
        Ok(())
    }

    fn run_archive(&self) -> anyhow::Result<()> {
        loop {
            let sync_count = self.archive.write_batch(|commands| {
                let _task = self.sequencer.heartbeats.archive.start_task();
                self.storage.archive(commands)
            })?;
            self.feeds.notify_history();
            (0..sync_count).for_each(|_| self.sequencer.send_completion(Completion::ArchiveSynced));
        }
    }

    /// In a catch-up the ledger can be many periods ahead of the archive.
    fn declare_certified(&self, effect: &EvaluatorEffect) {
        if let EvaluatorEffect::PublishView(view) = effect
            && self.sequencer.status.read().consensus.phase != NodePhase::Ready
        {
            self.storage.history().set_queued_checkpoint(view.certified.checkpoint.clone());
        }
    }

    /// Precedes the reports with the votes for the checkpoints in `commands`. It writes once per period.
    ///
    /// The log syncs each period first, or a crash would leave a directory that looks stale beside the
    /// record. `synced_position` is the last such period. It fails if the log has stopped.
    fn record_voted_period(
        &self,
        writer: &mut VotedPeriodWriter,
        evaluator: &Evaluator,
        commands: &[ArchiveCommand],
        synced_position: &mut PeriodPosition,
    ) -> Result<(), RecvError> {
        for command in commands {
            let ArchiveCommand::AddRecord(record) = command else { continue };
            let position = PeriodPosition::from_checkpoint(&record.checkpoint);
            if position > *synced_position {
                let (reply, completion) = mpsc::channel();
                self.sequencer.send_completion(Completion::LogSyncRequest(reply));
                completion.recv()?;
                *synced_position = position;
            }
            let is_current = self.sequencer.status.read().consensus.phase == NodePhase::Ready;
            record_vote(writer, evaluator, &record.checkpoint, is_current);
        }
        Ok(())
    }

    fn run_evaluator(
        &self,
        evaluator: &mut Evaluator,
        voted_period: &mut VotedPeriodWriter,
        groups: &Receiver<(Instant, Vec<EvaluatorInput>)>,
        extension: &impl Extension,
    ) -> anyhow::Result<()> {
        let mut priority = EvaluationPriority::new()?;
        let mut synced_position = PeriodPosition::default();
        let inputs = groups.iter().flat_map(|(queued_at, group)| repeat(queued_at).zip(group));
        for (queued_at, input) in inputs {
            let task = self.sequencer.heartbeats.evaluator.start_task();
            if self.sequencer.is_starved.load(Relaxed) {
                priority.restore_normal_priority();
            }
            let mut effects = priority.run_input(queued_at, || evaluator.handle_input(input))?;
            extension.rewrite_effects(&mut effects);
            effects.iter().for_each(|effect| self.declare_certified(effect));
            let mut routed = RoutedEffects::default();
            effects.into_iter().for_each(|effect| routed.route_effect(&self.feeds, effect));
            let commands = &routed.archive_commands;
            if self
                .record_voted_period(voted_period, evaluator, commands, &mut synced_position)
                .is_err()
            {
                // The thread that has failed must report its error before this one ends.
                groups.iter().for_each(drop);
                break;
            }
            self.archive.push_commands(routed.archive_commands);
            if !routed.reports.is_empty() {
                self.sequencer.send_completion(Completion::Reports(routed.reports));
            }
            drop(task);
            self.archive.wait_for_capacity(evaluator.epoch().limits().backlog_bytes);
        }
        Ok(())
    }
}
