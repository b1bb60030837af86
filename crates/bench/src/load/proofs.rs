//! The arrivals of the proofs of one period.

use std::iter::zip;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_client::ProviderSession;
use proofledger_types::{Obligation, Period, ProviderId, Round, SlotId};
use rand::seq::SliceRandom;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::wait_for_arrival;
use super::worker::Worker;
use crate::history::ObligationFlags as Flags;
use crate::monitor::wait_until;
use crate::random::{SeededRng, iter_arrival_times};

/// A proof that starts this many rounds before its deadline must not be missing.
const PROTECTED_MARGIN_ROUNDS: u64 = 20;
/// The same margin while a Byzantine fault is active.
const BYZANTINE_MARGIN_ROUNDS: u64 = 100;
/// A proof that starts this many rounds before its deadline can be in time or too late.
const RACE_LEAD_ROUNDS: u64 = 5;
/// A task is added for each such rate, which takes about a fifth of a core.
const BATCHES_PER_TASK_SECOND: f64 = 1500.0;
/// The cooperative budget of a tokio task.
const PROOFS_PER_YIELD: usize = 128;

/// Up to `proofs_per_submission` slots of `provider`, from index `offset` of its slots.
#[derive(Clone, Copy)]
struct Batch {
    provider: ProviderId,
    offset: u32,
}

impl Worker {
    pub(super) async fn offer_proofs(
        self: Arc<Self>,
        sessions: Arc<[ProviderSession]>,
        period: Period,
    ) {
        let (context, workload) = (&self.context, &self.scenario().workload);
        if let Some(previous_period) = (workload.first_period..period).next_back() {
            context.stampede_starts[previous_period as usize].wait().await;
        }
        let worker = self.clone();
        let planning = tokio::task::spawn_blocking(move || worker.plan_batches(period));
        let batches = match planning.await {
            // The runtime is shutting down, as after SIGTERM.
            Err(error) if error.is_cancelled() => return,
            result => result.expect("planning does not panic"),
        };
        let stampede_count = (batches.len() as f64 * workload.load.stampede_fraction).round();
        let (stampede_batches, early_batches) = batches.split_at(stampede_count as usize);

        // Early proofs start once the sessions know the seed, but no later than halfway to the
        // stampede, so that a slow session cannot hold back the load.
        context.load_start.wait().await;
        let monitor = &context.monitor;
        wait_until(|| monitor.has_period_opened(period)).await;
        let stampede_round = context.get_stampede_round(period);
        let opening_round =
            workload.get_opening_round(period) + monitor.get_postponed_rounds(period);
        let halfway_round = opening_round.midpoint(stampede_round);
        wait_until(|| monitor.get_round() >= halfway_round || self.have_sessions_opened(period))
            .await;
        let early_duration =
            workload.get_min_duration(stampede_round.saturating_sub(monitor.get_round()));
        let early =
            self.offer_batches(&sessions, period, early_batches, Instant::now(), early_duration);
        tokio::join!(early, async {
            let start = *context.stampede_starts[period as usize].wait().await;
            let late_fraction = workload.get_late_stampede_fraction();
            let late_count = (stampede_batches.len() as f64 * late_fraction).ceil() as usize;
            let (timely_batches, late_batches) =
                stampede_batches.split_at(stampede_batches.len() - late_count);
            let duration = workload.get_stampede_duration().mul_f64(1.0 - late_fraction);
            self.offer_batches(&sessions, period, timely_batches, start, duration).await;
            self.offer_across_deadline(&sessions, period, late_batches).await;
        });
    }

    /// Offers the `batches` that a negative margin puts after the deadline. They follow the rounds and
    /// the moves of that deadline, so that some race the close and the others follow it.
    async fn offer_across_deadline(
        self: &Arc<Self>,
        sessions: &Arc<[ProviderSession]>,
        period: Period,
        mut batches: &[Batch],
    ) {
        let (monitor, workload) = (&self.context.monitor, &self.scenario().workload);
        let late_rounds = workload.load.deadline_margin_rounds.unsigned_abs();
        let is_closed = || monitor.has_period_opened(period + 1);
        let mut next_round = Round(0);
        while !batches.is_empty() {
            let is_due = || {
                let round = monitor.get_round();
                round >= next_round
                    && round + RACE_LEAD_ROUNDS >= monitor.get_deadline_round(period)
            };
            wait_until(|| is_closed() || batches.len() > 1 && is_due()).await;
            next_round = monitor.get_round() + 1;
            let (count, round_count) = match is_closed() {
                true => (batches.len(), late_rounds.into()),
                false => (batches.len().div_ceil(late_rounds.max(2) as usize), 1),
            };
            let (current, remaining) = batches.split_at(count);
            let duration = workload.get_min_duration(round_count);
            self.offer_batches(sessions, period, current, Instant::now(), duration).await;
            batches = remaining;
        }
    }

    fn create_period_rng(&self, purpose: &str, period: Period) -> SeededRng {
        self.scenario()
            .get_random_source(purpose)
            .create_rng(u64::from(period) << 32 | self.shard.get_stream_index())
    }

    fn plan_batches(&self, period: Period) -> Vec<Batch> {
        let (market, load) = (&self.scenario().market, &self.scenario().workload.load);
        let mut batches = Vec::new();
        for &provider in &self.providers {
            let offsets =
                (0..market.get_slots(provider).len() as u32).step_by(load.proofs_per_submission);
            batches.extend(offsets.map(|offset| Batch { provider, offset }));
        }
        batches.shuffle(&mut self.create_period_rng("proof order", period));
        batches
    }

    /// A session builds and signs a proof in the task that starts it, so tasks take turns with `batches`.
    async fn offer_batches(
        self: &Arc<Self>,
        sessions: &Arc<[ProviderSession]>,
        period: Period,
        batches: &[Batch],
        start: Instant,
        duration: Duration,
    ) {
        let rate = batches.len() as f64 / duration.as_secs_f64();
        let thread_count = Handle::current().metrics().num_workers();
        let task_count = ((rate / BATCHES_PER_TASK_SECOND).ceil() as usize).clamp(1, thread_count);
        let batches = Arc::<[_]>::from(batches);
        let offer_share = |task_index| {
            let (worker, sessions, batches) = (self.clone(), sessions.clone(), batches.clone());
            let rng = self.create_period_rng("proof arrivals", period);
            async move {
                let times = iter_arrival_times(batches.len(), duration, rng);
                let arrivals = zip(&batches[..], times).skip(task_index).step_by(task_count);
                worker.start_batches(&sessions, period, start, arrivals).await;
            }
        };
        let mut tasks = JoinSet::from_iter((0..task_count).map(offer_share));
        while let Some(result) = tasks.join_next().await {
            // A task is cancelled when the runtime shuts down.
            assert!(!result.is_err_and(|error| error.is_panic()), "starting a proof has panicked");
        }
    }

    async fn start_batches(
        self: &Arc<Self>,
        sessions: &[ProviderSession],
        period: Period,
        start: Instant,
        arrivals: impl Iterator<Item = (&Batch, Duration)>,
    ) {
        let (market, load) = (&self.scenario().market, &self.scenario().workload.load);
        let mut slots = Vec::new();
        for (&Batch { provider, offset }, arrival_time) in arrivals {
            let due = start + arrival_time;
            wait_for_arrival(due).await;
            slots.clear();
            slots.extend(
                market.get_slots(provider)[offset as usize..]
                    .iter()
                    .take(load.proofs_per_submission),
            );
            self.record_starts(provider, period, &mut slots, due);
            if !slots.is_empty() {
                sessions[self.get_local_index(provider)].submit_proofs(period, &slots);
                self.send_proof_extras(provider, period, &slots, due);
            }
            // Charged per batch, tokio's budget would let large batches starve the connections.
            for _ in 1..slots.len().min(PROOFS_PER_YIELD) {
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    /// Records what the provider does about each of `slots`, and keeps those that it sends.
    fn record_starts(
        &self,
        provider: ProviderId,
        period: Period,
        slots: &mut Vec<SlotId>,
        due: Instant,
    ) {
        let monitor = &self.context.monitor;
        let is_byzantine = monitor.faults.is_byzantine_fault_active();
        let margin = if is_byzantine { BYZANTINE_MARGIN_ROUNDS } else { PROTECTED_MARGIN_ROUNDS };
        let timing = if monitor.get_round() + margin <= monitor.get_deadline_round(period) {
            Flags::ON_TIME
        } else {
            Flags::LATE
        };
        let outage = monitor.faults.is_offline(provider).then_some(Flags::OFFLINE);
        let (region, is_hostile) = (self.get_region(provider), monitor.faults.is_hostile(provider));

        let mut recorder = self.recorder.lock();
        recorder.measurements.generator_lag.record_latency(Some(due.elapsed()));
        slots.retain(|&slot| {
            let failure = outage
                .or_else(|| self.scenario().get_proof_cheat(slot, period))
                .or_else(|| self.lacks_sample(slot, period).then_some(Flags::SILENT));
            let obligation = Obligation::Proof { slot, period };
            match failure {
                None if is_hostile => recorder.record_hostile_start(obligation),
                _ => recorder.record_start(obligation, failure.unwrap_or(timing), region, due),
            }
            failure.is_none_or(|flags| flags == Flags::FORGED)
        });
    }

    /// Returns whether a partial loss prevents the proof. So does an unknown seed, which means that
    /// the monitor has missed the whole period.
    fn lacks_sample(&self, slot: SlotId, period: Period) -> bool {
        let scenario = self.scenario();
        scenario.has_partial_loss(slot)
            && self.context.monitor.get_period_seed(period).is_none_or(|seed| {
                scenario.samples_lost_part(&scenario.build_proof_statement(slot, period, seed))
            })
    }
}
