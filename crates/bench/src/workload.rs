//! The workload file: its validation, and the values that are derived from it.

mod distribution;
mod fault;
mod sections;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofledger_node::NodeConfig;
use proofledger_types::{
    LATEST_PROTOCOL_VERSION, Limits, MAX_PROOFS_PER_SUBMISSION, MAX_SAMPLE_COUNT, MAX_VALIDATORS,
    MIN_LIVE_PROTOCOL_VERSION, Parameters, Period, ProofScheme, ProtocolVersion, Round,
    ScheduledUpgrade, Stake,
};
use serde::{Deserialize, Serialize};

pub(crate) use distribution::{Distribution, IndexSampler, ValidatorChoice};
pub(crate) use fault::{Fault, FaultKind, Selection};
pub(crate) use sections::*;

const DEFAULT_VALIDATOR_COUNT: usize = 4;
/// The stake of validator 0 under a distribution.
const LARGEST_STAKE: f64 = 1e6;
/// Half of what the market's requests carry, one per commit, so that the last offers of a period are accepted in it.
const ADDED_SLOTS_PER_ROUND: f64 = 100.0;
/// The largest value of any key in seconds or milliseconds.
const MAX_TIME_VALUE: f64 = 1e6;

/// A validated workload file. docs/reference/benchmarking.md describes every key.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub(crate) name: String,
    pub(crate) seed: u64,
    pub(crate) committee: CommitteeSection,
    pub(crate) protocol: ProtocolSection,
    pub(crate) market: MarketSection,
    pub(crate) load: LoadSection,
    pub(crate) cheaters: CheaterSection,
    pub(crate) network: NetworkSection,
    /// Keys of the node configuration file.
    pub(crate) node: toml::Table,
    #[serde(rename = "fault")]
    pub(crate) faults: Vec<Fault>,
    /// The first period of the load. The earlier ones add the slots of `market.added_slot_fraction`, and
    /// the customers and quotas that extent challenges need.
    #[serde(skip)]
    pub(crate) first_period: Period,
    /// What was parsed.
    #[serde(skip)]
    pub(crate) text: String,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            name: "example".to_owned(),
            seed: 1,
            committee: CommitteeSection::default(),
            protocol: ProtocolSection::default(),
            market: MarketSection::default(),
            load: LoadSection::default(),
            cheaters: CheaterSection::default(),
            network: NetworkSection::default(),
            node: toml::Table::new(),
            faults: Vec::new(),
            first_period: 0,
            text: String::new(),
        }
    }
}

impl Workload {
    /// Parses and validates the text of a workload file. An error names the key.
    pub fn parse(text: &str) -> Result<Self> {
        let mut workload = Self { text: text.to_owned(), ..toml::from_str(text)? };
        workload.validate_committee()?;
        workload.validate_protocol()?;
        workload.validate_load()?;
        workload.network.validate()?;
        workload.node.clone().try_into::<NodeConfig>().context("[node]")?;
        // A fault may name the successor of a validator that another one names.
        let replacements =
            workload.faults.iter().filter(|it| it.kind == FaultKind::ReplaceValidators);
        let successor_count =
            replacements.flat_map(|fault| fault.validators.iter().flatten()).count();
        for (index, fault) in workload.faults.iter().enumerate() {
            let result =
                fault.validate(workload.count_validators() + successor_count, &workload.market);
            result.with_context(|| format!("[[fault]] number {}", index + 1))?;
        }
        workload.first_period = workload.count_growth_periods().max(workload.has_extents().into());
        let first_round = workload.get_opening_round(workload.first_period);
        for round in workload.faults.iter_mut().filter_map(|fault| fault.at_round.as_mut()) {
            *round = round.saturating_add(first_round.0);
        }
        Ok(workload)
    }

    pub(crate) fn has_extents(&self) -> bool {
        self.load.extent_challenges_per_second > 0.0
    }

    pub(crate) fn count_added_slots(&self) -> u32 {
        (f64::from(self.market.slots) * self.market.added_slot_fraction).round() as u32
    }

    fn count_growth_periods(&self) -> Period {
        let Self { market, protocol, .. } = self;
        if self.count_added_slots() == 0 {
            return 0;
        }
        let iter_weights = || market.slots_per_provider.iter_weights(market.providers as usize);
        let largest_share = iter_weights().fold(0.0, f64::max) / iter_weights().sum::<f64>();
        let limits = Limits::default();
        let slots_per_period = (protocol.period_rounds as f64 * ADDED_SLOTS_PER_ROUND)
            .min(limits.offers as f64)
            .min(limits.offers_per_provider as f64 / largest_share / 2.0);
        (f64::from(self.count_added_slots()) / slots_per_period).ceil() as Period
    }

    /// Returns the slots that exist when `period` opens, up to `first_period`.
    pub(crate) fn count_slots_at(&self, period: Period) -> u32 {
        let later_periods = u64::from(self.first_period - period);
        let later_count = u64::from(self.count_added_slots()) * later_periods;
        self.market.slots - (later_count / u64::from(self.first_period.max(1))) as u32
    }

    /// Returns the period after the load.
    pub(crate) fn get_end_period(&self) -> Period {
        self.first_period + self.load.periods
    }

    fn validate_committee(&self) -> Result<()> {
        let validator_count = self.count_validators();
        check_range("committee.validators", validator_count, 1..=MAX_VALIDATORS)?;
        let stakes = self.derive_stakes();
        ensure!(
            stakes.len() == validator_count,
            "committee.stake has {} entries, but committee.validators is {validator_count}",
            stakes.len()
        );
        stakes
            .into_iter()
            .try_for_each(|stake| check_range("committee.stake", stake.0, 1..=1 << 53))
    }

    fn validate_protocol(&self) -> Result<()> {
        let (protocol, version) = (&self.protocol, self.get_genesis_version());
        check_range(
            "protocol.proof_sample_count",
            protocol.proof_sample_count,
            1..=MAX_SAMPLE_COUNT,
        )?;
        check_range(
            "protocol.response_sample_count",
            protocol.response_sample_count,
            1..=MAX_SAMPLE_COUNT,
        )?;
        check_range(
            "protocol.version",
            version,
            MIN_LIVE_PROTOCOL_VERSION..=LATEST_PROTOCOL_VERSION,
        )?;
        ensure!(
            protocol.upgrade_period.is_none() || version < LATEST_PROTOCOL_VERSION,
            "protocol.upgrade_period needs a version after {version}, which this release lacks"
        );
        self.derive_parameters().validate().context("[protocol]")
    }

    fn validate_load(&self) -> Result<()> {
        let Self { market, load, cheaters, .. } = self;
        check_range("market.providers", market.providers, 1..=10_000_000)?;
        check_range("market.slots", market.slots, market.providers..=200_000_000)?;
        check_range("market.slot_bytes", market.slot_bytes, 1..=1 << 36)?;
        let min_customers = u32::from(load.challenges_per_second > 0.0 || self.has_extents());
        check_range("market.offers", market.offers, 0..=100_000)?;
        check_range("market.daemons", market.daemons, 0..=market.providers - 1)?;
        ensure!(
            market.daemons == 0 || self.protocol.proof_scheme != ProofScheme::Token,
            "market.daemons needs files, which protocol.proof_scheme = \"token\" does not have"
        );
        ensure!(
            market.daemons == 0 || market.added_slot_fraction == 0.0,
            "market.daemons and market.added_slot_fraction are mutually exclusive"
        );
        check_range("market.customers", market.customers, min_customers..=1_000_000)?;
        check_range("load.periods", load.periods, 1..=10_000)?;
        if let Some(period) = self.protocol.upgrade_period {
            check_range("protocol.upgrade_period", period, 2..=load.periods)?;
        }
        let proof_counts = 1..=MAX_PROOFS_PER_SUBMISSION;
        check_range("load.proofs_per_submission", load.proofs_per_submission, proof_counts)?;
        check_range("load.challenges_per_second", load.challenges_per_second, 0.0..=1e7)?;
        let extent_rate = load.extent_challenges_per_second;
        check_range("load.extent_challenges_per_second", extent_rate, 0.0..=1e5)?;
        ensure!(
            !self.has_extents() || self.protocol.proof_scheme == ProofScheme::Compact,
            "load.extent_challenges_per_second needs protocol.proof_scheme = \"compact\""
        );
        let period_rounds = self.protocol.period_rounds as i64;
        let margins = -period_rounds..=period_rounds - 1;
        check_range("load.deadline_margin_rounds", load.deadline_margin_rounds.into(), margins)?;
        check_range("load.stampede_rounds", load.stampede_rounds, 1..=u32::MAX)?;
        check_time("load.timeout_seconds", load.timeout_seconds)?;
        [
            ("market.added_slot_fraction", market.added_slot_fraction),
            ("load.stampede_fraction", load.stampede_fraction),
            ("load.duplicate_fraction", load.duplicate_fraction),
            ("load.invalid_fraction", load.invalid_fraction),
            ("load.separate_client_fraction", load.separate_client_fraction),
            ("cheaters.silent_slot_fraction", cheaters.silent_slot_fraction),
            ("cheaters.forged_proof_fraction", cheaters.forged_proof_fraction),
            ("cheaters.unanswered_challenge_fraction", cheaters.unanswered_challenge_fraction),
            ("cheaters.withheld_extent_fraction", cheaters.withheld_extent_fraction),
            ("cheaters.partial_loss_slot_fraction", cheaters.partial_loss_slot_fraction),
            ("cheaters.lost_fraction", cheaters.lost_fraction),
        ]
        .into_iter()
        .try_for_each(|(key, fraction)| check_range(key, fraction, 0.0..=1.0))
    }

    pub(crate) fn get_genesis_version(&self) -> ProtocolVersion {
        self.protocol.version.unwrap_or(match self.protocol.upgrade_period {
            Some(_) => MIN_LIVE_PROTOCOL_VERSION,
            None => LATEST_PROTOCOL_VERSION,
        })
    }

    /// Returns whether `period` precedes the version whose proofs of tuples have a leaf.
    pub(crate) fn omits_tuple_leaf(&self, period: Period) -> bool {
        self.get_genesis_version() < proofledger_types::compact::TUPLE_LEAF_VERSION
            && self.protocol.upgrade_period.is_none_or(|first_period| period < first_period)
    }

    /// Returns the upgrade of `upgrade_period`, and one for each later version while the load lasts.
    /// A schedule takes effect two periods after its commit at the earliest.
    pub(crate) fn list_upgrades(&self) -> Vec<ScheduledUpgrade> {
        let periods = self.protocol.upgrade_period.into_iter();
        let periods = periods.flat_map(|first| (first..=self.load.periods).step_by(2));
        (self.get_genesis_version() + 1..=LATEST_PROTOCOL_VERSION)
            .zip(periods)
            .map(|(protocol_version, first_period)| ScheduledUpgrade {
                protocol_version,
                first_period,
            })
            .collect()
    }

    pub(crate) fn count_validators(&self) -> usize {
        self.committee.validators.unwrap_or(match &self.committee.stake {
            Some(StakeSetting::List(stakes)) => stakes.len(),
            _ => DEFAULT_VALIDATOR_COUNT,
        })
    }

    pub(crate) fn derive_stakes(&self) -> Vec<Stake> {
        let distribution = match &self.committee.stake {
            Some(StakeSetting::List(stakes)) => return stakes.clone(),
            Some(StakeSetting::Distribution(distribution)) => *distribution,
            None => Distribution::UNIFORM,
        };
        let weights = distribution.iter_weights(self.count_validators());
        weights.map(|weight| Stake((weight * LARGEST_STAKE).round().max(1.0) as u64)).collect()
    }

    pub(crate) fn derive_parameters(&self) -> Parameters {
        let ProtocolSection {
            min_round_interval_ms, period_rounds, response_window_rounds, ..
        } = self.protocol;
        // A client needs several certificates in each window to detect a censor and go elsewhere.
        let checkpoint_interval_rounds = (750 / min_round_interval_ms.max(1))
            .min(response_window_rounds.min(period_rounds) / 8)
            .max(1);
        let (protocol, defaults) = (&self.protocol, Parameters::default());
        Parameters {
            signatures: self.committee.signatures,
            proof_sample_count: Some(protocol.proof_sample_count),
            response_sample_count: Some(protocol.response_sample_count),
            merkle_sample_count: protocol.proof_sample_count,
            min_round_interval_ms,
            period_rounds,
            response_window_rounds,
            checkpoint_interval_rounds: protocol
                .checkpoint_interval_rounds
                .unwrap_or(checkpoint_interval_rounds),
            snapshot_interval_checkpoints: protocol
                .snapshot_interval_checkpoints
                .unwrap_or(defaults.snapshot_interval_checkpoints),
            gc_depth: protocol.gc_depth.unwrap_or(defaults.gc_depth),
            max_pause_rounds: protocol.max_pause_rounds,
            heartbeat_sample_size: protocol.heartbeat_sample_size,
            provider_extent_limit: protocol.provider_extent_limit,
            ..defaults
        }
        .with_scheme(protocol.proof_scheme)
    }

    /// Returns the shortest time that `round_count` rounds can take.
    pub(crate) fn get_min_duration(&self, round_count: u64) -> Duration {
        Duration::from_millis(round_count.saturating_mul(self.protocol.min_round_interval_ms))
    }

    /// Returns the rounds from the start of a period to the start and the end of its stampede.
    fn get_stampede_offsets(&self) -> (u64, u64) {
        let margin = i64::from(self.load.deadline_margin_rounds);
        let end = self.protocol.period_rounds.saturating_add_signed(-margin);
        (end.saturating_sub(self.load.stampede_rounds.into()), end)
    }

    pub(crate) fn get_opening_round(&self, period: Period) -> Round {
        Round(u64::from(period) * self.protocol.period_rounds)
    }

    pub(crate) fn get_stampede_round(&self, period: Period) -> Round {
        self.get_opening_round(period) + self.get_stampede_offsets().0
    }

    pub(crate) fn get_stampede_duration(&self) -> Duration {
        let (start, end) = self.get_stampede_offsets();
        self.get_min_duration(end - start)
    }

    /// Returns the fraction of a stampede that a negative margin puts after the deadline.
    pub(crate) fn get_late_stampede_fraction(&self) -> f64 {
        let (start, end) = self.get_stampede_offsets();
        end.saturating_sub(self.protocol.period_rounds.max(start)) as f64 / (end - start) as f64
    }

    pub(crate) fn get_last_deadline_round(&self) -> Round {
        self.get_opening_round(self.get_end_period())
    }

    /// Returns the proofs, challenges and responses per second during a stampede.
    pub(crate) fn get_peak_rate(&self) -> f64 {
        let proof_count = f64::from(self.market.slots) * self.load.stampede_fraction;
        proof_count / self.get_stampede_duration().as_secs_f64()
            + 2.0 * (self.load.challenges_per_second + self.load.extent_challenges_per_second)
    }

    pub(crate) fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    /// Returns the time after which a run fails. The default allows three times the rounds of the
    /// load at the pace of the slowest link and CPU, a stall for every fault, start-up and catch-up.
    pub(crate) fn get_timeout(&self) -> Duration {
        let round_ms = self.protocol.min_round_interval_ms.max(50) as f64
            + self.network.iter_round_trips_ms().fold(0.0, f64::max) / 2.0
            + self.network.jitter_ms
            + self.faults.iter().filter_map(|fault| fault.delay_ms).sum::<f64>();
        let round_count = self.get_last_deadline_round() + self.protocol.response_window_rounds;
        let cpu_fractions = self.faults.iter().filter_map(|fault| fault.cpu_fraction);
        let default_seconds =
            3.0 * round_count.0 as f64 * round_ms / 1e3 / cpu_fractions.fold(1.0, f64::min)
                + self.faults.iter().filter_map(|fault| fault.duration_seconds).sum::<f64>()
                + 150.0;
        Duration::from_secs_f64(self.load.timeout_seconds.unwrap_or(default_seconds))
    }
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    let (start, end) = (range.start(), range.end());
    ensure!(range.contains(&value), "{key} is {value}, but must be from {start} to {end}");
    Ok(())
}

fn check_time(key: &str, value: Option<f64>) -> Result<()> {
    check_range(key, value.unwrap_or(0.0), 0.0..=MAX_TIME_VALUE)
}
