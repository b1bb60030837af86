//! What every machine of a run derives from the workload alone.

use std::path::Path;

use proofledger_devnet::DevnetConfig;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    ChallengeId, DEFAULT_PROTOCOL_VERSION, Digest, Genesis, Period, ProtocolVersion, Registry,
    SlotId,
};

use crate::history::ObligationFlags;
use crate::market::Market;
use crate::random::RandomSource;
use crate::workload::Workload;

pub(crate) struct Scenario {
    pub workload: Workload,
    pub market: Market,
    pub seed: TestnetSeed,
    proof_cheating: RandomSource,
    response_cheating: RandomSource,
}

impl Scenario {
    pub fn new(workload: Workload) -> Self {
        Self {
            market: Market::new(&workload.market, workload.seed),
            seed: TestnetSeed(workload.seed),
            proof_cheating: RandomSource::new(workload.seed, "proof cheating"),
            response_cheating: RandomSource::new(workload.seed, "response cheating"),
            workload,
        }
    }

    pub fn get_random_source(&self, purpose: &str) -> RandomSource {
        RandomSource::new(self.workload.seed, purpose)
    }

    pub fn compute_workload_digest(&self) -> Digest {
        Digest::hash_bytes(&serde_json::to_vec(&self.workload).expect("every key is a string"))
    }

    pub fn build_registry(&self) -> Registry {
        let section = &self.workload.market;
        let slot_providers = self.market.slot_providers().iter().copied();
        self.seed.build_registry(section.providers, section.customers, slot_providers)
    }

    /// Builds the genesis that [`Self::build_devnet_config`] leads to, without addresses.
    pub fn build_genesis(&self) -> Genesis {
        let (parameters, stakes) =
            (self.workload.derive_parameters(), self.workload.derive_stakes());
        let genesis = self.seed.build_genesis(parameters, &stakes, &self.build_registry());
        Genesis { version: self.get_genesis_version(), ..genesis }
    }

    pub fn get_genesis_version(&self) -> ProtocolVersion {
        self.workload.get_upgrade_period().map_or(DEFAULT_PROTOCOL_VERSION, |_| 1)
    }

    pub fn build_devnet_config(&self, directory: &Path, binary: &Path) -> DevnetConfig {
        let (parameters, stakes) =
            (self.workload.derive_parameters(), self.workload.derive_stakes());
        DevnetConfig {
            node_settings: self.workload.node.clone(),
            protocol_version: self.get_genesis_version(),
            core_limit: self.workload.committee.cores,
            ..DevnetConfig::new(directory, binary, self.seed, parameters, stakes)
        }
    }

    /// Returns `SILENT` or `FORGED` if the provider of `slot` cheats in `period`.
    pub fn get_proof_cheat(&self, slot: SlotId, period: Period) -> Option<ObligationFlags> {
        let cheaters = &self.workload.cheaters;
        let draw = self.proof_cheating.draw_fraction(u64::from(period) << 32 | u64::from(slot.0));
        if draw < cheaters.silent_slot_fraction {
            return Some(ObligationFlags::SILENT);
        }
        let is_forged = draw < cheaters.silent_slot_fraction + cheaters.forged_proof_fraction;
        is_forged.then_some(ObligationFlags::FORGED)
    }

    pub fn is_challenge_ignored(&self, challenge: ChallengeId) -> bool {
        self.response_cheating.draw_fraction(challenge.0)
            < self.workload.cheaters.unanswered_challenge_fraction
    }
}
