//! The open-loop load generator.
//!
//! Each worker has a runtime, an SDK client and a share of the providers. It also files the
//! challenges to the slots of those providers, so that one clock times both ends. A provider with a
//! separate client uses only the worker's runtime.

mod challenges;
mod child;
mod extents;
mod extras;
mod filings;
mod growth;
mod hostile;
mod offers;
mod proofs;
mod recorder;
mod shard;
mod status_wait;
#[cfg(test)]
mod tests;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofledger_types::{CustomerId, Period, Round, SigningKey};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use crate::history::ObligationRecord;
use crate::measurements::Measurements;
use crate::monitor::{Monitor, wait_until};
use crate::scenario::Scenario;
use child::Command;
pub(crate) use child::{ChildGenerator, run_child_generator};
pub(crate) use shard::Shard;
use worker::Worker;

/// A thread is added for each such rate, up to the number of cores.
const ITEMS_PER_THREAD_SECOND: f64 = 2500.0;
/// The cost of a separate client while it reconnects, as a rate of items.
const ITEMS_PER_SEPARATE_CLIENT_SECOND: f64 = 2.5;
/// A worker is added for each such rate. Threads that share a client share its requests and socket
/// writes, but also its locks (journal/load-generator.md).
const ITEMS_PER_WORKER_SECOND: f64 = 20_000.0;

/// What all workers of one generator share.
struct LoadContext {
    scenario: Arc<Scenario>,
    monitor: Arc<Monitor>,
    customer_keys: Vec<SigningKey>,
    load_start: SetOnce<Instant>,
    /// By period.
    stampede_starts: Vec<SetOnce<Instant>>,
    is_stampede_active: AtomicBool,
    /// Holds the timeline and the CPU time until the workers' measurements are merged into it.
    measurements: Mutex<Measurements>,
    shutdown: CancellationToken,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GeneratorState {
    /// Every session has learned what it owes.
    pub is_ready: bool,
    /// Every proof has been started, and every challenge has been filed or refused.
    pub is_load_offered: bool,
    /// Every started proof and response has its certified outcome.
    pub is_drained: bool,
}

pub(crate) struct Generator {
    children: Vec<ChildGenerator>,
    context: Arc<LoadContext>,
    workers: Vec<Arc<Worker>>,
    threads: Vec<JoinHandle<()>>,
}

impl Generator {
    /// Starts the threads and their provider sessions. Nothing is submitted before `start_load`.
    pub fn start(
        scenario: Arc<Scenario>,
        monitor: Arc<Monitor>,
        shard: Shard,
        thread_count: Option<usize>,
        children: Vec<ChildGenerator>,
    ) -> Result<Self> {
        let rate = scenario.workload.get_peak_rate() * shard.get_load_fraction(&scenario);
        let divide_rate =
            |rate: f64, divisor: f64, limit| ((rate / divisor).ceil() as usize).clamp(1, limit);
        let thread_limit = std::thread::available_parallelism()?.get();
        // A burst of challenges should be signed within about a second.
        let bursts = scenario.workload.faults.iter().filter_map(|fault| fault.challenges);
        let burst_rate = rate
            + f64::from(bursts.max().unwrap_or(0))
            + shard.count_separate_clients(&scenario) as f64 * ITEMS_PER_SEPARATE_CLIENT_SECOND;
        let thread_count = thread_count
            .unwrap_or(divide_rate(burst_rate, ITEMS_PER_THREAD_SECOND, thread_limit))
            .max(1);
        let context = Arc::new(LoadContext::new(scenario.clone(), monitor));
        let started = shard.split_by_region(&scenario).into_iter().flat_map(|regional| {
            let share = regional.get_load_fraction(&scenario) / shard.get_load_fraction(&scenario);
            let thread_count = (thread_count as f64 * share).ceil() as usize;
            // The worker with the largest provider can have twice the mean rate, so each gets two threads.
            let worker_count =
                divide_rate(rate * share, ITEMS_PER_WORKER_SECOND, thread_count.div_ceil(2));
            let context = &context;
            regional.split(worker_count).map(move |part| {
                Worker::start(context.clone(), part, thread_count.div_ceil(worker_count))
            })
        });
        let (workers, threads) = started.collect::<Result<_>>()?;
        for child in &children {
            let (commands, mut snapshots) =
                (child.commands.clone(), context.monitor.faults.subscribe_snapshots());
            tokio::spawn(async move {
                // A child that has exited fails `get_state`.
                while commands
                    .send(Command::SetFaults(snapshots.borrow_and_update().clone()))
                    .is_ok()
                    && snapshots.changed().await.is_ok()
                {}
            });
        }
        Ok(Self { children, context, workers, threads })
    }

    /// Fails if a child has exited.
    pub fn get_state(&self) -> Result<GeneratorState> {
        let workers = || self.workers.iter();
        let has_started = self.context.load_start.initialized();
        let mut state = GeneratorState {
            is_ready: has_started
                || workers().all(|worker| {
                    worker.have_sessions_opened(self.context.scenario.workload.first_period)
                }),
            is_load_offered: has_started && workers().all(|worker| worker.tasks.is_empty()),
            is_drained: false,
        };
        state.is_drained =
            state.is_load_offered && workers().all(|worker| worker.recorder.lock().is_drained());
        for child in &self.children {
            let child_state = child.get_state()?.unwrap_or_default();
            state.is_ready &= child_state.is_ready;
            state.is_load_offered &= child_state.is_load_offered;
            state.is_drained &= child_state.is_drained;
        }
        Ok(state)
    }

    fn send_command(&self, command: Command) {
        self.children.iter().for_each(|child| drop(child.commands.send(command.clone())));
    }

    pub fn start_load(&self) -> Instant {
        let load_start = Instant::now();
        self.context.load_start.set(load_start).expect("the load starts once");
        self.send_command(Command::StartLoad);
        tokio::spawn(self.context.clone().schedule_stampedes(load_start));
        tokio::spawn(self.context.clone().record_round_rate(load_start));
        load_start
    }

    /// Stops the threads and the children. What is still unanswered counts as infinitely slow. The
    /// errors name the children that gave no record.
    pub fn finish(self) -> (ObligationRecord, Measurements, Vec<String>) {
        self.send_command(Command::Finish);
        self.context.shutdown.cancel();
        for thread in self.threads {
            thread.join().expect("a generator thread panicked");
        }
        let mut obligations = ObligationRecord::default();
        let mut measurements = self.context.measurements.lock().clone();
        for worker in self.workers {
            let (worker_obligations, worker_measurements) = worker.recorder.lock().finish();
            obligations.merge(worker_obligations);
            measurements.merge(&worker_measurements);
            let ((submissions, sends), earlier) =
                (worker.count_sends(), *worker.earlier_sends.lock());
            measurements.counts.submissions += submissions - earlier.0;
            measurements.counts.sends += sends - earlier.1;
        }
        let mut errors = Vec::new();
        for child in self.children {
            match child.receive_record() {
                Ok((child_obligations, child_measurements)) => {
                    obligations.merge(child_obligations);
                    measurements.merge(&child_measurements);
                }
                Err(error) => errors.push(error.to_string()),
            }
        }
        (obligations, measurements, errors)
    }
}

impl LoadContext {
    fn new(scenario: Arc<Scenario>, monitor: Arc<Monitor>) -> Self {
        let workload = &scenario.workload;
        let derive_key =
            |index| scenario.seed.derive_customer_seed(CustomerId(index)).to_signing_key();
        Self {
            customer_keys: (0..workload.market.customers).into_par_iter().map(derive_key).collect(),
            load_start: SetOnce::new(),
            stampede_starts: (0..workload.get_end_period()).map(|_| SetOnce::new()).collect(),
            is_stampede_active: false.into(),
            measurements: Mutex::default(),
            shutdown: CancellationToken::new(),
            scenario,
            monitor,
        }
    }

    async fn schedule_stampedes(self: Arc<Self>, load_start: Instant) {
        let (monitor, workload) = (&self.monitor, &self.scenario.workload);
        for (stampede_start, period) in
            self.stampede_starts.iter().zip(0..).skip(workload.first_period as usize)
        {
            // No proof exists before the seed of its period does.
            wait_until(|| monitor.has_period_opened(period)).await;
            wait_until(|| monitor.get_round() >= self.get_stampede_round(period)).await;
            let (start, cpu_seconds_before) = (Instant::now(), read_cpu_seconds());
            let end = start + workload.get_stampede_duration();
            let window = ((start - load_start).as_secs_f64(), (end - load_start).as_secs_f64());
            self.measurements.lock().timeline.stampedes.push(window);
            self.is_stampede_active.store(true, Relaxed);
            stampede_start.set(start).expect("each stampede starts once");
            tokio::time::sleep_until(end.into()).await;
            self.is_stampede_active.store(false, Relaxed);
            self.measurements.lock().counts.generator_cpu_seconds +=
                read_cpu_seconds() - cpu_seconds_before;
        }
    }

    async fn record_round_rate(self: Arc<Self>, load_start: Instant) {
        self.measurements.lock().timeline.start_round = self.monitor.get_round();
        wait_until(|| {
            let timeline = &mut self.measurements.lock().timeline;
            timeline.end_round = self.monitor.get_round();
            timeline.end_seconds = load_start.elapsed().as_secs_f64();
            self.has_last_deadline_passed()
        })
        .await;
    }

    /// A stampede moves with its period's deadline until it starts.
    fn get_stampede_round(&self, period: Period) -> Round {
        self.scenario.workload.get_stampede_round(period)
            + self.monitor.get_postponed_rounds(period)
    }

    fn has_last_deadline_passed(&self) -> bool {
        let last_period = self.scenario.workload.get_end_period() - 1;
        self.monitor.has_period_opened(last_period)
            && self.monitor.get_round() >= self.monitor.get_deadline_round(last_period)
    }
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Waits until `due`. A task that is behind still yields regularly, so that its requests are sent.
async fn wait_for_arrival(due: Instant) {
    if Instant::now() < due {
        tokio::time::sleep_until(due.into()).await;
    } else {
        tokio::task::coop::consume_budget().await;
    }
}
