//! The `[[fault]]` tables.

use anyhow::{Result, ensure};
use proofledger_types::{ProviderId, Round, ValidatorId};
use serde::{Deserialize, Serialize};

use super::{MarketSection, check_range, check_time};

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    pub at_round: Option<Round>,
    pub at_second: Option<f64>,
    pub duration_seconds: Option<f64>,
    pub validators: Option<Vec<ValidatorId>>,
    pub stake_fraction: Option<f64>,
    pub select: Option<Selection>,
    pub one_way: Option<bool>,
    pub delay_ms: Option<f64>,
    pub cpu_fraction: Option<f64>,
    pub age_seconds: Option<f64>,
    pub slots: Option<u64>,
    pub challenges: Option<u32>,
    pub provider: Option<ProviderId>,
    pub providers: Option<u32>,
    pub strangers: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultKind {
    Kill,
    Wipe,
    Rollback,
    Pause,
    Partition,
    Slow,
    SlowDisk,
    SlowCpu,
    ApiOutage,
    Censor,
    Equivocate,
    Withhold,
    BadVotes,
    ProviderOutage,
    ChallengeBurst,
    HostileClients,
    ReplaceValidators,
}

/// The order in which validators are considered for a `stake_fraction`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Selection {
    #[default]
    Random,
    Largest,
    Smallest,
    NextLeaders,
}

impl FaultKind {
    pub fn is_byzantine(self) -> bool {
        matches!(self, Self::Censor | Self::Equivocate | Self::Withhold | Self::BadVotes)
    }

    /// Returns whether a victim sends faulty blocks or votes. Those of a censor are correct.
    pub fn disrupts_consensus(self) -> bool {
        self.is_byzantine() && self != Self::Censor
    }

    pub fn kills_process(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback)
    }

    /// Returns whether a victim falls behind the other validators.
    pub fn disconnects_victims(self) -> bool {
        self.kills_process() || matches!(self, Self::Pause | Self::Partition)
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl Fault {
    pub(super) fn validate(&self, validator_count: usize, market: &MarketSection) -> Result<()> {
        let kind = self.kind;
        ensure!(
            self.at_round.is_none() || self.at_second.is_none(),
            "at_round and at_second are mutually exclusive"
        );
        for (key, is_present, owners, is_required) in [
            ("one_way", self.one_way.is_some(), &[FaultKind::Partition][..], false),
            ("delay_ms", self.delay_ms.is_some(), &[FaultKind::Slow, FaultKind::SlowDisk], true),
            ("cpu_fraction", self.cpu_fraction.is_some(), &[FaultKind::SlowCpu], true),
            ("age_seconds", self.age_seconds.is_some(), &[FaultKind::Rollback], true),
            ("slots", self.slots.is_some(), &[FaultKind::ProviderOutage], true),
            ("challenges", self.challenges.is_some(), &[FaultKind::ChallengeBurst], true),
            ("provider", self.provider.is_some(), &[FaultKind::ChallengeBurst], true),
            ("providers", self.providers.is_some(), &[FaultKind::HostileClients], false),
            ("strangers", self.strangers.is_some(), &[FaultKind::HostileClients], false),
        ] {
            let applies = owners.contains(&kind);
            ensure!(applies || !is_present, "{key} does not apply to kind \"{kind}\"");
            ensure!(!applies || is_present || !is_required, "kind \"{kind}\" needs {key}");
        }
        let victim_key_count =
            usize::from(self.validators.is_some()) + usize::from(self.stake_fraction.is_some());
        if let FaultKind::ProviderOutage | FaultKind::ChallengeBurst | FaultKind::HostileClients =
            kind
        {
            ensure!(victim_key_count == 0, "kind \"{kind}\" takes no validators or stake_fraction");
        } else {
            ensure!(
                victim_key_count == 1,
                "kind \"{kind}\" needs either validators or stake_fraction"
            );
        }
        ensure!(
            self.select.is_none() || self.stake_fraction.is_some(),
            "select needs stake_fraction"
        );
        ensure!(
            kind != FaultKind::ReplaceValidators || self.duration_seconds.is_none(),
            "duration_seconds does not apply to kind \"{kind}\", which has no undo"
        );
        check_range("stake_fraction", self.stake_fraction.unwrap_or(0.0), 0.0..=1.0)?;
        for validator in self.validators.iter().flatten() {
            check_range("an entry of validators", validator.to_usize(), 0..=validator_count - 1)?;
        }
        if let Some((provider, challenge_count)) = self.provider.zip(self.challenges) {
            ensure!(market.customers > 0, "kind \"{kind}\" needs market.customers above 0");
            check_range("provider", provider.0, 0..=market.providers - 1)?;
            check_range("challenges", challenge_count, 0..=10_000_000)?;
        }
        ensure!(
            kind != FaultKind::HostileClients || self.providers.or(self.strangers).is_some(),
            "kind \"{kind}\" needs providers or strangers"
        );
        check_range("providers", self.providers.unwrap_or(0), 0..=market.providers)?;
        check_range("strangers", self.strangers.unwrap_or(0), 0..=100_000)?;
        check_time("at_second", self.at_second)?;
        check_time("duration_seconds", self.duration_seconds)?;
        check_time("delay_ms", self.delay_ms)?;
        check_range("cpu_fraction", self.cpu_fraction.unwrap_or(1.0), 0.001..=1.0)?;
        check_time("age_seconds", self.age_seconds)
    }
}
