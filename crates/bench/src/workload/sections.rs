//! The tables of a workload file, and their defaults.

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use proofledger_types::compact::CommitmentKind;
use proofledger_types::{
    MAX_VALIDATORS, Period, ProofScheme, ProtocolVersion, SignatureMode, Stake, ValidatorId,
};
use serde::{Deserialize, Serialize};

use super::{Distribution, ValidatorChoice, check_range, check_time};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct CommitteeSection {
    pub(super) validators: Option<usize>,
    pub(super) stake: Option<StakeSetting>,
    pub signatures: SignatureMode,
    pub cores: Option<NonZeroUsize>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(untagged, expecting = "stake must be \"equal\", \"zipf:EXPONENT\" or a list of integers")]
pub(super) enum StakeSetting {
    Distribution(Distribution),
    List(Vec<Stake>),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ProtocolSection {
    pub(super) version: Option<ProtocolVersion>,
    pub(super) proof_scheme: ProofScheme,
    pub(super) proof_sample_count: u32,
    pub(super) response_sample_count: u32,
    pub(super) min_round_interval_ms: u64,
    pub(super) period_rounds: u64,
    pub(super) response_window_rounds: u64,
    pub(super) checkpoint_interval_rounds: Option<u64>,
    pub(super) snapshot_interval_checkpoints: Option<u64>,
    pub(super) gc_depth: Option<u64>,
    pub(super) max_pause_rounds: Option<u64>,
    pub(super) heartbeat_sample_size: Option<u32>,
    pub(super) provider_extent_limit: Option<u32>,
    pub(super) upgrade_period: Option<Period>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct MarketSection {
    pub providers: u32,
    pub slots: u32,
    pub slot_bytes: u64,
    pub commitment_kind: CommitmentKind,
    pub slots_per_provider: Distribution,
    pub customers: u32,
    pub added_slot_fraction: f64,
    pub offers: u32,
    pub daemons: u32,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct LoadSection {
    pub periods: Period,
    pub stampede_fraction: f64,
    pub(super) stampede_rounds: u32,
    pub deadline_margin_rounds: i32,
    pub proofs_per_submission: usize,
    pub challenges_per_second: f64,
    pub extent_challenges_per_second: f64,
    pub challenge_distribution: Distribution,
    pub validator_distribution: ValidatorChoice,
    pub duplicate_fraction: f64,
    pub invalid_fraction: f64,
    pub separate_client_fraction: f64,
    pub(super) timeout_seconds: Option<f64>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct CheaterSection {
    pub silent_slot_fraction: f64,
    pub forged_proof_fraction: f64,
    pub unanswered_challenge_fraction: f64,
    pub withheld_extent_fraction: f64,
    pub partial_loss_slot_fraction: f64,
    pub lost_fraction: f64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct NetworkSection {
    pub regions: usize,
    round_trip_ms: RoundTripSetting,
    pub jitter_ms: f64,
    /// A weight per region, or empty.
    pub client_regions: Vec<f64>,
    pub api_tls: bool,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(untagged, expecting = "round_trip_ms must be a number or a matrix of numbers")]
enum RoundTripSetting {
    Constant(f64),
    Matrix(Vec<Vec<f64>>),
}

impl Default for ProtocolSection {
    fn default() -> Self {
        Self {
            version: None,
            proof_scheme: ProofScheme::Token,
            proof_sample_count: 8,
            response_sample_count: 1,
            min_round_interval_ms: 100,
            period_rounds: 600,
            response_window_rounds: 300,
            checkpoint_interval_rounds: None,
            snapshot_interval_checkpoints: None,
            gc_depth: None,
            max_pause_rounds: None,
            heartbeat_sample_size: None,
            provider_extent_limit: None,
            upgrade_period: None,
        }
    }
}

impl Default for MarketSection {
    fn default() -> Self {
        Self {
            providers: 400,
            slots: 20_000,
            slot_bytes: 1_500_000_000,
            commitment_kind: CommitmentKind::Keyed,
            slots_per_provider: Distribution::UNIFORM,
            customers: 100,
            added_slot_fraction: 0.0,
            offers: 0,
            daemons: 0,
        }
    }
}

impl Default for LoadSection {
    fn default() -> Self {
        Self {
            periods: 2,
            stampede_fraction: 0.9,
            stampede_rounds: 300,
            deadline_margin_rounds: 20,
            proofs_per_submission: 1,
            challenges_per_second: 100.0,
            extent_challenges_per_second: 0.0,
            challenge_distribution: Distribution { exponent: 1.0 },
            validator_distribution: ValidatorChoice::Drawn(Distribution::UNIFORM),
            duplicate_fraction: 0.0,
            invalid_fraction: 0.0,
            separate_client_fraction: 0.0,
            timeout_seconds: None,
        }
    }
}

impl Default for CheaterSection {
    fn default() -> Self {
        Self {
            silent_slot_fraction: 0.001,
            forged_proof_fraction: 0.0,
            unanswered_challenge_fraction: 0.001,
            withheld_extent_fraction: 0.0,
            partial_loss_slot_fraction: 0.0,
            lost_fraction: 0.5,
        }
    }
}

impl Default for NetworkSection {
    fn default() -> Self {
        Self {
            regions: 1,
            round_trip_ms: RoundTripSetting::Constant(0.0),
            jitter_ms: 0.0,
            client_regions: Vec::new(),
            api_tls: false,
        }
    }
}

impl NetworkSection {
    pub fn get_region(&self, validator: ValidatorId) -> usize {
        validator.to_usize() % self.regions
    }

    pub fn get_round_trip_ms(&self, from_region: usize, to_region: usize) -> f64 {
        match &self.round_trip_ms {
            RoundTripSetting::Constant(_) if from_region == to_region => 0.0,
            RoundTripSetting::Constant(round_trip_ms) => *round_trip_ms,
            RoundTripSetting::Matrix(rows) => rows[from_region][to_region],
        }
    }

    /// Iterates over the regions that have a positive weight in `client_regions`.
    pub fn iter_client_regions(&self) -> impl Iterator<Item = usize> {
        (0..self.client_regions.len()).filter(|&region| self.client_regions[region] > 0.0)
    }

    pub fn has_delay(&self) -> bool {
        self.jitter_ms > 0.0 || self.iter_round_trips_ms().any(|round_trip_ms| round_trip_ms > 0.0)
    }

    pub fn remove_delays(&mut self) {
        (self.round_trip_ms, self.jitter_ms) = (RoundTripSetting::Constant(0.0), 0.0);
    }

    pub(super) fn iter_round_trips_ms(&self) -> impl Iterator<Item = f64> {
        let pairs = 0..self.regions * self.regions;
        pairs.map(|pair| self.get_round_trip_ms(pair / self.regions, pair % self.regions))
    }

    pub(super) fn validate(&self) -> Result<()> {
        let regions = self.regions;
        check_range("network.regions", regions, 1..=MAX_VALIDATORS)?;
        if let RoundTripSetting::Matrix(rows) = &self.round_trip_ms {
            ensure!(
                rows.len() == regions && rows.iter().all(|row| row.len() == regions),
                "network.round_trip_ms must be a {regions} x {regions} matrix"
            );
        }
        for round_trip_ms in self.iter_round_trips_ms() {
            check_time("network.round_trip_ms", Some(round_trip_ms))?;
        }
        for &weight in &self.client_regions {
            check_range("an entry of network.client_regions", weight, 0.0..=1e12)?;
        }
        ensure!(
            self.client_regions.is_empty()
                || self.client_regions.len() == regions && self.iter_client_regions().count() > 0,
            "network.client_regions must be empty, or have {regions} weights that are not all 0"
        );
        check_time("network.jitter_ms", Some(self.jitter_ms))
    }
}
