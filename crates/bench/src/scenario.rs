//! What every machine of a run derives from the workload alone.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::Result;
use proofledger_client::ClientConfig;
use proofledger_devnet::{DevnetConfig, HostLayout, TlsIdentity, require_tls};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    ChallengeId, CustomerId, Digest, Genesis, Obligation, Period, ProviderId, Registry, SlotId,
    Statement,
};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;

use crate::history::ObligationFlags;
use crate::market::Market;
use crate::random::RandomSource;
use crate::replacement::count_candidates;
use crate::slot_files::SlotFiles;
use crate::workload::{NetworkSection, Workload};

pub(crate) struct Scenario {
    pub workload: Workload,
    pub market: Market,
    pub seed: TestnetSeed,
    /// The workload's network, without its delays if the real network has them.
    pub emulated_network: NetworkSection,
    /// The machines of the validators. Empty on one machine.
    hosts: Vec<String>,
    tls_identity: OnceLock<TlsIdentity>,
    files: OnceLock<SlotFiles>,
    /// By provider. Empty without `client_regions`.
    provider_regions: Vec<u8>,
    separate_clients: RandomSource,
    partial_loss: RandomSource,
    proof_cheating: RandomSource,
    response_cheating: RandomSource,
}

impl Scenario {
    pub fn new(workload: Workload) -> Self {
        Self {
            market: Market::new(&workload.market, workload.seed),
            seed: TestnetSeed(workload.seed),
            emulated_network: workload.network.clone(),
            hosts: Vec::new(),
            tls_identity: OnceLock::new(),
            files: OnceLock::new(),
            separate_clients: RandomSource::new(workload.seed, "separate clients"),
            provider_regions: draw_regions(
                &workload,
                "provider regions",
                workload.market.providers,
            ),
            partial_loss: RandomSource::new(workload.seed, "partial loss"),
            proof_cheating: RandomSource::new(workload.seed, "proof cheating"),
            response_cheating: RandomSource::new(workload.seed, "response cheating"),
            workload,
        }
    }

    pub fn get_random_source(&self, purpose: &str) -> RandomSource {
        RandomSource::new(self.workload.seed, purpose)
    }

    /// The first call takes a few seconds of CPU time per gigabyte of `slot_bytes`.
    pub fn get_files(&self) -> &SlotFiles {
        let (workload, seed) = (&self.workload, self.seed);
        self.files.get_or_init(|| {
            let (version, parameters) =
                (workload.get_genesis_version(), workload.derive_parameters());
            SlotFiles::new(
                seed,
                (version, workload.market.commitment_kind),
                parameters,
                workload.market.slot_bytes,
            )
        })
    }

    /// Returns whether a real daemon serves `provider`, so that the generator only challenges it.
    pub fn has_daemon(&self, provider: ProviderId) -> bool {
        provider.0 >= self.workload.market.providers - self.workload.market.daemons
    }

    /// Returns whether the generator gives `provider` an SDK client of its own.
    pub fn has_separate_client(&self, provider: ProviderId) -> bool {
        !self.has_daemon(provider)
            && self.separate_clients.draw_fraction(provider.0.into())
                < self.workload.load.separate_client_fraction
    }

    /// Returns `None` without `network.api_tls`.
    pub fn get_tls_identity(&self) -> Option<&TlsIdentity> {
        let derive_identity = || {
            TlsIdentity::derive(self.seed, &self.hosts).expect("set_hosts has checked the names")
        };
        self.workload.network.api_tls.then(|| self.tls_identity.get_or_init(derive_identity))
    }

    pub fn hosts(&self) -> &[String] {
        &self.hosts
    }

    pub fn set_hosts(&mut self, hosts: Vec<String>) -> Result<()> {
        if self.workload.network.api_tls {
            self.tls_identity = TlsIdentity::derive(self.seed, &hosts)?.into();
        }
        self.hosts = hosts;
        Ok(())
    }

    pub fn build_client_config(&self) -> ClientConfig {
        let certificate = self.get_tls_identity().map(|identity| identity.certificate_pem.clone());
        ClientConfig {
            root_certificate_pem: certificate.map(Vec::from),
            // The checker compares the identifiers with the ledger.
            challenge_audit_interval: std::time::Duration::from_secs(5),
            ..ClientConfig::default()
        }
    }

    pub fn get_client_region(&self, provider: ProviderId) -> Option<usize> {
        self.provider_regions.get(provider.to_usize()).copied().map(usize::from)
    }

    /// Returns the customers of `region`, or all of them if it has none or is `None`.
    pub fn list_customers(&self, region: Option<usize>) -> Vec<CustomerId> {
        let customer_count = self.workload.market.customers;
        let regions = draw_regions(&self.workload, "customer regions", customer_count);
        let all = (0..customer_count).map(CustomerId);
        let own = all.clone().zip(regions).filter(|entry| Some(entry.1.into()) == region);
        let own: Vec<_> = own.map(|(customer, _)| customer).collect();
        if own.is_empty() { all.collect() } else { own }
    }

    pub fn compute_workload_digest(&self) -> Digest {
        Digest::hash_bytes(&serde_json::to_vec(&self.workload).expect("every key is a string"))
    }

    pub fn build_registry(&self) -> Registry {
        let section = &self.workload.market;
        let slot_providers = self.market.slot_providers()
            [..self.workload.count_slots_at(0) as usize]
            .iter()
            .copied();
        let mut registry =
            self.seed.build_registry(section.providers, section.customers, slot_providers);
        let files = self.get_files();
        for (record, index) in registry.slots.iter_mut().zip(0..) {
            record.content = files.get_content(SlotId(index));
        }
        registry
    }

    /// Builds the genesis that [`Self::build_devnet_config`] leads to, without addresses.
    pub fn build_genesis(&self) -> Genesis {
        let (parameters, stakes) =
            (self.workload.derive_parameters(), self.workload.derive_stakes());
        let genesis = self.seed.build_genesis(parameters, &stakes, &self.build_registry());
        Genesis { version: self.workload.get_genesis_version(), ..genesis }
    }

    pub fn build_addressed_genesis(&self, layout: &HostLayout) -> Result<Genesis> {
        let mut genesis = self.build_genesis();
        layout.write_addresses(&mut genesis)?;
        if self.workload.network.api_tls {
            require_tls(&mut genesis);
        }
        Ok(genesis)
    }

    pub fn build_devnet_config(&self, directory: &Path, binary: &Path) -> DevnetConfig {
        let (parameters, stakes) =
            (self.workload.derive_parameters(), self.workload.derive_stakes());
        DevnetConfig {
            version: self.workload.get_genesis_version(),
            candidate_count: count_candidates(self),
            node_settings: self.workload.node.clone(),
            core_limit: self.workload.committee.cores,
            api_tls: self.get_tls_identity().cloned(),
            ..DevnetConfig::new(directory, binary, self.seed, parameters, stakes)
        }
    }

    /// Returns `SILENT` or `FORGED` if the provider of `slot` cheats in `period`.
    pub fn get_proof_cheat(&self, slot: SlotId, period: Period) -> Option<ObligationFlags> {
        let cheaters =
            Some(&self.workload.cheaters).filter(|_| period >= self.workload.first_period)?;
        let draw = self.proof_cheating.draw_fraction(u64::from(period) << 32 | u64::from(slot.0));
        if draw < cheaters.silent_slot_fraction {
            return Some(ObligationFlags::SILENT);
        }
        let is_forged = draw < cheaters.silent_slot_fraction + cheaters.forged_proof_fraction;
        is_forged.then_some(ObligationFlags::FORGED)
    }

    /// Returns the statement of the proof of `slot` in `period`, whose seed is `seed`.
    pub fn build_proof_statement(&self, slot: SlotId, period: Period, seed: Digest) -> Statement {
        let files = self.get_files();
        let obligation = Obligation::Proof { slot, period };
        Statement {
            omits_tuple_leaf: self.workload.omits_tuple_leaf(period),
            ..Statement::new(obligation, seed, files.get_content(slot), files.scheme())
        }
    }

    /// Returns whether the provider of `slot` lacks `lost_fraction` of its file, for the whole run.
    pub fn has_partial_loss(&self, slot: SlotId) -> bool {
        self.partial_loss.draw_fraction(slot.0.into())
            < self.workload.cheaters.partial_loss_slot_fraction
    }

    /// Returns whether `statement`, about a slot with a partial loss, samples the lost part.
    pub fn samples_lost_part(&self, statement: &Statement) -> bool {
        self.get_files().samples_lost_part(statement, self.workload.cheaters.lost_fraction)
    }

    pub fn is_challenge_ignored(&self, challenge: ChallengeId) -> bool {
        self.response_cheating.draw_fraction(challenge.0)
            < self.workload.cheaters.unanswered_challenge_fraction
    }

    pub fn is_extent_withheld(&self, challenge: ChallengeId) -> bool {
        self.response_cheating.draw_fraction(challenge.0)
            < self.workload.cheaters.withheld_extent_fraction
    }
}

/// Draws `client_count` regions by the weights of `client_regions`, or none if it is empty.
fn draw_regions(workload: &Workload, purpose: &str, client_count: u32) -> Vec<u8> {
    let Ok(weights) = WeightedIndex::new(&workload.network.client_regions) else {
        return Vec::new();
    };
    let mut rng = RandomSource::new(workload.seed, purpose).create_rng(0);
    (0..client_count).map(|_| rng.sample(&weights) as u8).collect()
}
