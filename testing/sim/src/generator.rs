//! Draws random schedules within the fault model.

mod coalition;
mod committees;
mod limits;
mod restarts;
mod streams;
mod upgrades;

use std::time::Duration;

use proofledger_types::{
    Limits, Parameters, ProofScheme, Roster, Round, SignatureMode, Stake, ValidatorId,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::Random;
use crate::schedule::*;
use crate::sdk::PUNCTUAL_MARGIN_ROUNDS;
use crate::time::draw_delay;

/// One seed in this many uses real signatures, which cost about twenty ordinary runs.
const REAL_SIGNATURE_SEED_INTERVAL: u64 = 500;
/// Catch-up assumes that a snapshot is kept for longer than its download takes.
const MIN_SNAPSHOT_ROUNDS: u64 = 4;
/// An absence that outlasts the blocks that peers keep in memory, and so needs catch-up from disk.
const LONG_ABSENCE_ROUNDS: u32 = 130;

/// Selects a second random stream for a seed, whose draws leave all others as they are.
const VARIANT_STREAM: u64 = 1 << 63;
/// Selects a third one, for the restarts.
const RESTART_STREAM: u64 = 1 << 62;
/// Selects a fourth one, for the machines that lack CPU time or have uneven disks.
const MACHINE_STREAM: u64 = 1 << 61;
/// Selects a fifth one, for the rotations and exits.
const LIFECYCLE_STREAM: u64 = 1 << 57;
/// Selects another one, for the extent challenges.
const EXTENT_STREAM: u64 = 1 << 53;

/// Selects a fifth one, for the committees.
const COMMITTEE_STREAM: u64 = 1 << 60;

/// The schedules of this seed and higher ones change their committee. They have no coalition, whose
/// strategies assume one committee, and no restart.
pub const FIRST_COMMITTEE_SEED: u64 = 1_000_000_000;

/// The schedules of this seed and higher ones change their parameters, beside rotations and exits.
/// They change their committee too from the sum of both seeds on.
pub const FIRST_PARAMETER_SEED: u64 = 2 * FIRST_COMMITTEE_SEED;

/// Returns the schedule of `seed`.
pub fn generate_schedule(seed: u64) -> Schedule {
    let changes_committee = seed % FIRST_PARAMETER_SEED >= FIRST_COMMITTEE_SEED;
    // The run seeds its own generator with `seed`, and must not repeat this sequence.
    let mut generator = Generator(Random::seed_from_u64(!seed));
    let profile = match generator.0.random_range(0..100) {
        _ if changes_committee => Profile::NoCoalition,
        0..32 => Profile::Coalition,
        32..40 => Profile::ManySmallMembers,
        40..45 => Profile::Capacity,
        45..48 => Profile::WithheldHistory,
        _ => Profile::NoCoalition,
    };
    let stakes = match profile {
        Profile::NoCoalition | Profile::Coalition => generator.draw_stakes(),
        _ => generator.draw_bimodal_stakes(profile),
    };
    let parameters = generator.draw_parameters(seed, profile);
    let delays = generator.draw_delays(parameters.min_round_interval());
    let limits = generator.draw_limits(profile);
    let defaults = Schedule::new(seed, stakes.len());
    let mut schedule = Schedule {
        leader_timeout: delays.compute_block_delay() * generator.choose_value([1, 8, 24, 24, 32])
            / 8,
        snapshot_threshold_commits: generator.choose_value([1, 10, 30, u64::MAX]),
        retained_rounds: generator.choose_value([0, 5, 30, u64::MAX]),
        load: generator.draw_load(&defaults, &limits),
        stakes,
        parameters,
        limits,
        delays,
        ..defaults
    };
    if generator.0.random_bool(0.5) {
        generator.lengthen_deadlines(&mut schedule);
    }
    if generator.0.random_bool(0.35) {
        schedule.capacity = generator.draw_capacity(&schedule);
    }
    if generator.0.random_bool(0.15) {
        generator.add_sdk_providers(&mut schedule);
    }
    if profile == Profile::WithheldHistory {
        schedule.parameters.period_rounds += schedule.parameters.gc_depth / 3;
    }
    if generator.0.random_bool(0.3) {
        generator.add_upgrades(&mut schedule);
    }
    if changes_committee {
        Generator(Random::seed_from_u64(seed ^ COMMITTEE_STREAM)).add_committees(&mut schedule);
    }
    schedule.faults = generator.draw_faults(&schedule, profile);
    for fault in &schedule.faults {
        if let FaultKind::Byzantine(Attack::Coalition(strategy)) = &fault.kind {
            schedule.max_heap_bytes += strategy.compute_heap_allowance(fault.validators.len());
        }
    }
    let mut validators = (0..schedule.stakes.len() as u16).map(ValidatorId);
    let censor = validators.find(|&validator| !schedule.is_honest(validator));
    if let Some(sdk) = &mut schedule.load.sdk {
        sdk.first_choice = censor.filter(|_| generator.0.random_bool(0.7));
    }
    Generator(Random::seed_from_u64(seed ^ VARIANT_STREAM)).add_stream_variants(&mut schedule);
    Generator(Random::seed_from_u64(seed ^ MACHINE_STREAM)).add_slow_machines(&mut schedule);
    let mut generator = Generator(Random::seed_from_u64(seed ^ RESTART_STREAM));
    if generator.0.random_bool(0.3) && !changes_committee {
        generator.add_restarts(&mut schedule);
    }
    if Random::seed_from_u64(seed ^ LIFECYCLE_STREAM).random_bool(0.3) {
        schedule.add_lifecycle_operations();
    }
    let mut generator = Generator(Random::seed_from_u64(seed ^ EXTENT_STREAM));
    if schedule.parameters.proof_scheme == ProofScheme::Compact && generator.0.random_bool(0.5) {
        schedule
            .add_extents(generator.choose_value([1, 1, 3]), generator.choose_value([1, 2, 4, 9]));
    }
    if seed >= FIRST_PARAMETER_SEED {
        schedule.add_parameter_changes();
    }
    schedule
}

/// Correlates the choices that an attack needs together.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Profile {
    NoCoalition,
    Coalition,
    /// The members outnumber the other validators, and so have most per-validator allowances.
    ManySmallMembers,
    /// Such members get their blocks committed and fill the limits, which are all low.
    Capacity,
    /// Such members withhold many rounds of large blocks, and fetch responses are small.
    WithheldHistory,
}

struct Generator(Random);

impl Generator {
    fn choose_value<T: Clone, const COUNT: usize>(&mut self, values: [T; COUNT]) -> T {
        values.choose(&mut self.0).expect("values is not empty").clone()
    }

    fn draw_stakes(&mut self) -> Vec<Stake> {
        let size_range = match self.0.random_range(0..100) {
            0 => 11..=25,
            1..5 => 1..=3,
            5..20 => 8..=10,
            20..50 => 4..=4,
            _ => 4..=7,
        };
        let stake_range = self.choose_value([1..=1, 1..=1, 2..=4, 1..=100]);
        let validator_count = self.0.random_range(size_range);
        (0..validator_count).map(|_| Stake(self.0.random_range(stake_range.clone()))).collect()
    }

    fn draw_bimodal_stakes(&mut self, profile: Profile) -> Vec<Stake> {
        let small_count =
            self.0.random_range(if profile == Profile::ManySmallMembers { 4..=14 } else { 9..=14 });
        [vec![Stake(2 * small_count as u64 / 3 + 1); 3], vec![Stake(1); small_count]].concat()
    }

    fn draw_parameters(&mut self, seed: u64, profile: Profile) -> Parameters {
        let checkpoint_interval_rounds: u64 = self.choose_value([1, 3, 4, 5, 7, 10]);
        let is_real = seed.is_multiple_of(REAL_SIGNATURE_SEED_INTERVAL);
        Parameters {
            signatures: if is_real { SignatureMode::Real } else { SignatureMode::Simulated },
            min_round_interval_ms: self.choose_value([50, 100, 100, 200]),
            period_rounds: self.0.random_range(12..=30),
            response_window_rounds: self.0.random_range(4..=16),
            checkpoint_interval_rounds,
            snapshot_interval_checkpoints: self
                .0
                .random_range(MIN_SNAPSHOT_ROUNDS..=30)
                .div_ceil(checkpoint_interval_rounds),
            gc_depth: match profile {
                Profile::Capacity => self.choose_value([12, 20, 20, 60]),
                Profile::WithheldHistory => self.choose_value([20, 60, 60, 60]),
                _ => self.choose_value([3, 3, 3, 4, 5, 6, 12, 60]),
            },
            reputation_interval_commits: self.choose_value([1, 2, 3, 7, 20]),
            challenge_lifetime_rounds: self.0.random_range(8..=16),
            eviction_miss_count: self.choose_value([0, 0, 2]),
            ..Parameters::default()
        }
    }

    fn draw_delays(&mut self, interval: Duration) -> Delays {
        Delays {
            latency: interval * self.choose_value([1, 30, 80, 150]) / 100,
            jitter: interval * self.choose_value([1, 10, 50, 120]) / 100,
            disk_sync: interval * self.choose_value([2, 10, 40]) / 100,
            evaluation: interval * self.choose_value([1, 20, 80]) / 100,
            wake_up: interval * self.choose_value([0, 5, 20]) / 100,
        }
    }

    fn draw_load(&mut self, defaults: &Schedule, limits: &Limits) -> Load {
        Load {
            period_count: self.0.random_range(2..=4),
            provider_count: self.0.random_range(1..=5),
            // Enough for a distinct proof in most blocks near a deadline.
            slot_count: 16 * defaults.stakes.len().min(8) as u32,
            dark_slot_count: self.0.random_range(0..=3),
            proofs_per_submission: self.choose_value([1, 1, 1, 3]).min(limits.submit_items),
            challenges_per_round: self.choose_value([0, 1, 1, 2]),
            has_market_operations: self.0.random(),
            cheating_probability: 0.1,
            late_probability: 0.85,
            late_rounds: self.choose_value([8, 8, 20]),
            customer_count: self.choose_value([1, 1, 1, 2]),
            min_lead_rounds: self.choose_value([-1, -1, -1, -20]),
            ..defaults.load
        }
    }

    /// The SDK needs long deadlines.
    fn add_sdk_providers(&mut self, Schedule { parameters, load, .. }: &mut Schedule) {
        parameters.period_rounds = PUNCTUAL_MARGIN_ROUNDS + self.0.random_range(10..=100);
        parameters.response_window_rounds = self.choose_value([40, 80, 120, 600]);
        let provider_count = self.0.random_range(1..=load.provider_count);
        load.sdk = Some(SdkLoad { provider_count, first_choice: None, lead_rounds: None });
        load.challenges_per_round = self.choose_value([0, 0, 1, 2]);
        load.period_count = self.0.random_range(1..=2);
    }

    fn draw_faults(&mut self, schedule: &Schedule, profile: Profile) -> Vec<Fault> {
        let has_coalition = profile != Profile::NoCoalition;
        let committee = Roster::from_stakes(schedule.stakes.clone());
        let everyone: Vec<_> = committee.iter_validators().collect();
        let mut faulty = self.draw_minority(&committee, has_coalition);
        if !schedule.later_committees.is_empty() {
            faulty = everyone.clone();
            faulty.shuffle(&mut self.0);
            Self::limit_to_minorities(&mut faulty, &schedule.list_rosters());
        }
        let mut faults = Vec::new();
        if self.0.random_bool(0.1) {
            faulty.truncate(self.0.random_range(0..=faulty.len() / 2));
            faults = self.draw_successive_wipes(schedule, &committee, &faulty);
        }
        let byzantine_count = match has_coalition && self.0.random_bool(0.8) {
            true => faulty.len(),
            false => self.choose_value([0, faulty.len() / 2, faulty.len()]),
        };
        let (byzantine, disk_losers) = faulty.split_at(byzantine_count);
        let mut fault_counts = 1..=8;
        if has_coalition && !byzantine.is_empty() {
            let mut others = everyone.clone();
            others.retain(|validator| !byzantine.contains(validator));
            faults.extend(self.draw_coalition_faults(schedule, profile, byzantine, &others));
            fault_counts = 0..=4;
        }
        for _ in 0..self.0.random_range(fault_counts) {
            let (kind, validators) = match self.0.random_range(0..10) {
                0..4 if !byzantine.is_empty() => {
                    (FaultKind::Byzantine(self.draw_attack(&everyone)), byzantine.to_vec())
                }
                4..6 if !disk_losers.is_empty() => {
                    let rollback = DiskFault::Rollback { age_rounds: self.0.random_range(0..30) };
                    let disk_fault = self.choose_value([DiskFault::Wipe, rollback]);
                    (FaultKind::Crash(disk_fault), self.draw_subset(disk_losers))
                }
                _ => {
                    let (minority, subset) =
                        (self.draw_minority(&committee, false), self.draw_subset(&everyone));
                    (self.draw_benign_kind(schedule), self.choose_value([minority, subset]))
                }
            };
            faults.push(self.draw_timing(schedule, kind, validators));
        }
        if schedule.load.last_epoch.0 > 0 && self.0.random_bool(0.3) {
            faults.extend(self.draw_old_binaries(schedule, &everyone));
        }
        if schedule.count_changes() > 0 && !byzantine.is_empty() && self.0.random_bool(0.3) {
            let kind = FaultKind::Byzantine(Attack::ReplayOldEpoch);
            faults.push(Fault { validators: byzantine.to_vec(), ..Fault::new(kind, [], Round(1)) });
        }
        // Faulty validators that cooperate would hide what a bare quorum cannot do alone.
        if self.0.random_bool(0.25) {
            let crash = self.draw_timing(schedule, FaultKind::Crash(DiskFault::PowerCut), faulty);
            faults.push(Fault { duration: None, ..crash });
        }
        faults
    }

    /// Wipes validators outside `faulty`. Each wipe waits until the fault model allows it.
    fn draw_successive_wipes(
        &mut self,
        schedule: &Schedule,
        committee: &Roster,
        faulty: &[ValidatorId],
    ) -> Vec<Fault> {
        let correct = committee.iter_validators().filter(|validator| !faulty.contains(validator));
        let mut targets = Vec::from_iter(correct.filter(|&validator| {
            let mut with_target = [faulty, &[validator]].concat();
            Self::limit_to_minorities(&mut with_target, &schedule.list_rosters());
            with_target.len() > faulty.len()
        }));
        targets.shuffle(&mut self.0);
        targets.truncate(self.0.random_range(2..=5));
        let draw_wipe =
            |target| self.draw_timing(schedule, FaultKind::Crash(DiskFault::Wipe), vec![target]);
        targets.into_iter().map(draw_wipe).collect()
    }

    /// Draws a maximal set with less than 1/3 of stake. `prefers_small` maximizes its size.
    fn draw_minority(&mut self, committee: &Roster, prefers_small: bool) -> Vec<ValidatorId> {
        let mut validators: Vec<_> = committee.iter_validators().collect();
        validators.shuffle(&mut self.0);
        if prefers_small {
            validators.sort_by_key(|&validator| committee.get_stake(validator));
        }
        let mut remaining_stake = committee.total_stake();
        validators.retain(|&validator| {
            let stake = committee.get_stake(validator);
            let is_member = committee.is_quorum(remaining_stake - stake);
            remaining_stake -= if is_member { stake } else { Stake(0) };
            is_member
        });
        validators
    }

    /// Draws a non-empty subset. The extreme sizes are the most likely.
    fn draw_subset(&mut self, validators: &[ValidatorId]) -> Vec<ValidatorId> {
        let size = self.0.random_range(1..=validators.len());
        let size = self.choose_value([1, size, size, validators.len()]);
        validators.sample(&mut self.0, size).copied().collect()
    }

    fn draw_benign_kind(&mut self, schedule: &Schedule) -> FaultKind {
        let interval = schedule.parameters.min_round_interval();
        let delay = interval + draw_delay(&mut self.0, 5 * interval);
        let directions = [Direction::Both, Direction::Outbound, Direction::Inbound];
        match self.0.random_range(0..21) {
            0..5 => FaultKind::Crash(DiskFault::PowerCut),
            5..9 => FaultKind::Partition {
                direction: self.choose_value(directions),
                is_detected: self.0.random_bool(0.3),
            },
            9..11 => FaultKind::SlowLinks(delay),
            11 => FaultKind::SlowDisk(delay),
            12 => FaultKind::SlowEvaluator(delay),
            13 => FaultKind::Pause,
            14 => FaultKind::Reconnect,
            15 => FaultKind::SplitVotes,
            16..18 => FaultKind::LimitedLinks(
                streams::estimate_link_rate(schedule) / self.choose_value([2, 10, 100]),
            ),
            _ => FaultKind::LostBlocks,
        }
    }

    fn draw_attack(&mut self, everyone: &[ValidatorId]) -> Attack {
        match self.0.random_range(0..18) {
            0 => Attack::Censor,
            1 => Attack::Equivocate,
            2 => Attack::Withhold,
            3 => Attack::BadVotes,
            4 => Attack::Flood { payload_bytes: 64 },
            5 => Attack::FastClock,
            6..9 => {
                Attack::Fork { audience: self.draw_subset(everyone), is_isolated: self.0.random() }
            }
            9..11 => Attack::InvalidPayload(self.choose_value([
                PayloadDefect::BadClientSignature,
                PayloadDefect::Malformed { byte_count: 7 },
                PayloadDefect::ForgedCertificate,
                PayloadDefect::InvalidReveal,
            ])),
            11..13 => Attack::FalseWitness,
            13 => Attack::HostileFragments,
            _ => Attack::FalseAnswers(self.choose_value([
                AnswerDefect::ForgedCommits,
                AnswerDefect::FalseIgnoredBlocks,
                AnswerDefect::OmittedSlashes,
                AnswerDefect::FlippedBit,
                AnswerDefect::InflatedClaims,
                AnswerDefect::Empty,
                AnswerDefect::Slow,
            ])),
        }
    }

    /// Most faults start just before a deadline, or at the end of an epoch if there is one.
    fn draw_timing(
        &mut self,
        schedule: &Schedule,
        kind: FaultKind,
        validators: Vec<ValidatorId>,
    ) -> Fault {
        // False answers matter only during another fault's recovery, so they last the whole run.
        if let FaultKind::Byzantine(Attack::FalseAnswers(_)) = kind {
            return Fault { validators, ..Fault::new(kind, [], Round(1)) };
        }
        let parameters = &schedule.parameters;
        let period = self.0.random_range(0..schedule.load.period_count);
        let max_lead_rounds = self.choose_value([5, 10, parameters.period_rounds]);
        let lead_rounds = self.0.random_range(0..=max_lead_rounds);
        let round_time =
            parameters.min_round_interval().max(schedule.delays.compute_block_delay() / 2);
        let max_delay = round_time * self.choose_value([0, 0, 1, 10]);
        let max_duration = round_time * self.choose_value([1, 10, 20, 50, 80]);
        let duration = match kind {
            FaultKind::Crash(_) if self.0.random_bool(0.08) => round_time * LONG_ABSENCE_ROUNDS,
            _ => draw_delay(&mut self.0, max_duration),
        };
        let is_permanent = match kind {
            FaultKind::Byzantine(Attack::Fork { is_isolated: true, .. }) => false,
            FaultKind::Byzantine(_) => self.0.random(),
            _ => false,
        };
        use Trigger::*;
        let fault = Fault {
            kind,
            validators,
            anchor: None,
            follows_restart: false,
            round: parameters.get_deadline_round(period) + 1 - lead_rounds,
            trigger: self.choose_value([
                RoundStart,
                RoundStart,
                Proposal,
                Broadcast,
                Replication,
                Receipt,
                CatchUp,
                Commit,
            ]),
            delay: draw_delay(&mut self.0, max_delay),
            duration: (!is_permanent).then_some(duration),
        };
        match schedule.count_changes() > 0 && self.0.random_bool(0.8) {
            true => self.aim_at_boundary(schedule, fault),
            false => fault,
        }
    }
}
