//! The loop that injects faults, watches the processes and reports progress while a run waits.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use proofledger_devnet::Devnet;
use proofledger_types::api::{LedgerStatus, NodeStatus};
use proofledger_types::{Chain, Round, ValidatorId};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::faults::{FaultInjector, LeaderSource};
use crate::monitor::{CONDITION_INTERVAL, Monitor};
use crate::scenario::Scenario;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// What a run tells its caller while it lasts.
#[derive(Clone, Debug)]
pub enum Progress {
    /// The state of the network, once a second.
    Status { elapsed: Duration, round: Round, ledger: Box<LedgerStatus> },
    /// A fault or a new phase of the run.
    Event(String),
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Event(description) => formatter.write_str(description),
            Self::Status { elapsed, round, ledger } => {
                let LedgerStatus {
                    period,
                    deadline_round,
                    proved_count,
                    owed_count,
                    challenge_count,
                    slash_count,
                    ..
                } = &**ledger;
                write!(
                    formatter,
                    "{:4} s: round {round}, period {period} (deadline {deadline_round}), {proved_count} of \
                     {owed_count} proofs, {challenge_count} challenges, {slash_count} slashes",
                    elapsed.as_secs()
                )
            }
        }
    }
}

/// What one process of a run is in charge of.
pub(crate) enum Scope {
    /// All validators and the load.
    WholeRun(Devnet),
    /// The validators of one machine.
    Validators(Devnet),
    /// Load against validators on other machines.
    Generator(Arc<Chain>),
}

pub(crate) struct Supervisor<'a> {
    pub scenario: Arc<Scenario>,
    pub monitor: Arc<Monitor>,
    pub injector: FaultInjector,
    /// Separate machines cannot see when the sessions are ready, but all see the first certificate.
    starts_at_first_certificate: bool,
    fault_clock_start: Option<Instant>,
    report_progress: &'a mut dyn FnMut(Progress),
    reported_event_count: usize,
    started_at: Instant,
    next_status_at: Instant,
    signals: [Signal; 2],
}

impl<'a> Supervisor<'a> {
    /// Starts the monitor and the local validators. Call it inside a runtime.
    pub fn start(
        scenario: Arc<Scenario>,
        scope: Scope,
        binary: &Path,
        report_progress: &'a mut dyn FnMut(Progress),
    ) -> Result<Self> {
        let is_distributed = !matches!(scope, Scope::WholeRun(_));
        // With a supervisor on every machine, each one must poll less.
        let (chain, devnet, poll_gap_ms) = match scope {
            Scope::WholeRun(devnet) => (devnet.chain().clone(), Some(devnet), 10),
            Scope::Validators(devnet) => (devnet.chain().clone(), Some(devnet), 50),
            Scope::Generator(chain) => (chain, None, 10),
        };
        let monitor = Monitor::connect(&scenario, chain, Duration::from_millis(poll_gap_ms))?;
        let leader_source =
            if is_distributed { LeaderSource::Genesis } else { LeaderSource::Validator };
        Ok(Self {
            signals: [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?],
            injector: FaultInjector::start(
                scenario.clone(),
                monitor.clone(),
                devnet,
                binary,
                leader_source,
            )?,
            scenario,
            monitor,
            starts_at_first_certificate: is_distributed,
            fault_clock_start: None,
            report_progress,
            reported_event_count: 0,
            started_at: Instant::now(),
            next_status_at: Instant::now() + STATUS_INTERVAL,
        })
    }

    pub fn report_event(&mut self, description: String) {
        (self.report_progress)(Progress::Event(description));
    }

    pub fn start_fault_clock(&mut self) {
        self.fault_clock_start.get_or_insert_with(Instant::now);
    }

    /// Supervises until `poll` returns a value. `subject` completes "waiting for" in errors.
    pub async fn wait_for<T>(
        &mut self,
        subject: &str,
        mut poll: impl FnMut(&Self) -> Option<T>,
    ) -> Result<T> {
        let timeout = self.scenario.workload.get_timeout();
        loop {
            self.advance().await?;
            if let Some(value) = poll(self) {
                return Ok(value);
            }
            let round = self.monitor.get_round();
            ensure!(
                self.started_at.elapsed() < timeout,
                "timeout after {timeout:.0?} in round {round}, waiting for {subject}"
            );
        }
    }

    /// Supervises until `task`, which must have its own timeout, ends.
    pub async fn run_task<T: Send + 'static>(
        &mut self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let handle = tokio::spawn(task);
        while !handle.is_finished() {
            self.advance().await?;
        }
        Ok(handle.await?)
    }

    /// Waits until a certificate covers the slashes for every deadline of the load, cancels the
    /// faults that have not fired, and returns a validator that has this certificate.
    pub async fn wait_for_verdicts(&mut self) -> Result<ValidatorId> {
        let (since, period_count) = (Instant::now(), self.scenario.workload.get_end_period());
        let closing =
            self.wait_for_head("the last deadline", since, |NodeStatus { ledger, .. }| {
                ledger.period >= period_count
                    && ledger.closed_challenge_count == ledger.challenge_count
            });
        let closing_index = closing.await?.ledger.checkpoint_index;
        let settling = self.wait_for_head("the last slashes", since, |head| {
            head.ledger.settled_checkpoint_index >= closing_index
        });
        let settling_index = settling.await?.ledger.checkpoint_index;
        self.injector.cancel_pending_faults();
        let certifying = self.wait_for_head("the last certificate", Instant::now(), |head| {
            head.certified_checkpoint_index > settling_index
        });
        Ok(certifying.await?.validator)
    }

    /// Waits for the undos that are still due, and returns the honest validators that then run.
    pub async fn wait_for_undos(&mut self) -> Result<Vec<ValidatorId>> {
        self.wait_for("faults to end", |supervisor| supervisor.injector.list_final_validators())
            .await
    }

    async fn wait_for_head(
        &mut self,
        subject: &str,
        since: Instant,
        condition: impl Fn(&NodeStatus) -> bool,
    ) -> Result<NodeStatus> {
        let poll = |Self { monitor, .. }: &Self| {
            monitor.get_status(monitor.get_head()?.validator, since).filter(&condition)
        };
        self.wait_for(subject, poll).await
    }

    async fn advance(&mut self) -> Result<()> {
        let [interrupt, terminate] = &mut self.signals;
        tokio::select! {
            _ = interrupt.recv() => bail!("stopped by SIGINT"),
            _ = terminate.recv() => bail!("stopped by SIGTERM"),
            () = tokio::time::sleep(CONDITION_INTERVAL) => {}
        }
        if let Some(error) = self.monitor.network_error.get() {
            bail!("{error}");
        }
        let head = self.monitor.get_head();
        if self.starts_at_first_certificate
            && head.as_ref().is_some_and(|head| {
                head.certified_checkpoint_index > 0
                    && head.ledger.period >= self.scenario.workload.first_period
            })
        {
            self.start_fault_clock();
        }
        self.injector.advance(self.fault_clock_start).await?;
        for event in &self.injector.record().events[self.reported_event_count..] {
            (self.report_progress)(Progress::Event(event.clone()));
            self.reported_event_count += 1;
        }
        if let Some(NodeStatus { ledger, .. }) =
            head.filter(|_| self.next_status_at <= Instant::now())
        {
            self.next_status_at = Instant::now() + STATUS_INTERVAL;
            let (elapsed, round) = (self.started_at.elapsed(), self.monitor.get_round());
            (self.report_progress)(Progress::Status { elapsed, round, ledger: ledger.into() });
        }
        Ok(())
    }
}
