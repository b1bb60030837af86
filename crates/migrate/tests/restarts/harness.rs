//! Runs the steps of a restart for a [`Cluster`].

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use proofledger_migrate::commands::*;
use proofledger_migrate::{Confirmation, HeldEvidence, Network, ReplayedLog, RestartRequest};
use proofledger_storage::StoppedDirectory;
use proofledger_types::api::{LedgerStatus, NodePhase};
use proofledger_types::*;
use proofledger_validator::Store;
use tempfile::TempDir;

pub use crate::durable_cluster::*;

/// Starts four validators with periods of 80 rounds, and a snapshot every 50.
pub fn start_cluster() -> Cluster {
    let parameters = Parameters {
        period_rounds: 80,
        response_window_rounds: 30,
        min_round_interval_ms: 20,
        snapshot_interval_checkpoints: 5,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let mut cluster =
        Cluster::new(SEED.build_genesis(parameters, &[Stake(1); 4], &registry), registry);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_ledger_status(0).settled_checkpoint_index > 0);
    cluster
}

/// Returns the contents of every file below `directory`.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else {
            files.insert(path.clone(), std::fs::read(path).unwrap());
        }
    }
    files
}

pub fn build_request(kind: RestartKind) -> RestartRequest {
    RestartRequest {
        kind,
        requires_upgrade: false,
        incarnation_id: Digest(rand::random()),
        generation: None,
        known_generation: 0,
        grace_rounds: Some(0),
        selected_operations: Vec::new(),
        periods: Default::default(),
    }
}

#[track_caller]
pub fn assert_refusal<T>(result: anyhow::Result<T>, expected: &str) {
    let Err(error) = result else { panic!("expected a refusal with {expected:?}") };
    let message = format!("{error:#}");
    assert!(message.contains(expected), "expected {expected:?} in: {message}");
}

/// A bundle, beside the records of the validators that have applied it.
pub struct BundleFile {
    directory: TempDir,
    pub prepared: PreparedBundle,
}

impl BundleFile {
    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("bundle")
    }

    pub fn get_base(&self) -> LedgerStatus {
        self.prepared.base.status
    }

    /// Confirms the base, and gives up nothing.
    pub fn confirm_base(&self) -> Confirmation {
        Confirmation { checkpoint: Some(self.get_base().checkpoint_index), ..Default::default() }
    }

    pub fn confirm_with_certificates(&self, certificates: Vec<Certificate>) -> Confirmation {
        Confirmation {
            held: HeldEvidence { certificates, ..Default::default() },
            ..self.confirm_base()
        }
    }
}

impl Cluster {
    pub fn get_network(&self) -> Network {
        Network { chain: Arc::new(self.chain.clone_at_genesis()), registry: self.registry.clone() }
    }

    pub fn get_ledger_status(&mut self, index: usize) -> LedgerStatus {
        self.get_validator(index).evaluator.ledger().read().get_status()
    }

    pub fn stop_all(&mut self) {
        (0..4).for_each(|index| self.stop_validator(index));
    }

    /// Replays the directory of the stopped validator `index`.
    pub fn replay_log(&self, index: usize) -> ReplayedLog {
        let directory = StoppedDirectory::open(self.get_directory(index), &self.chain).unwrap();
        let contents = directory.read_contents(&self.chain).unwrap();
        ReplayedLog::new(&self.get_network(), contents, &[]).unwrap()
    }

    /// Signs `checkpoint` with the keys of all four validators.
    pub fn certify_checkpoint(&self, checkpoint: Checkpoint) -> CertifiedCheckpoint {
        let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
        let epoch = self.chain.genesis_epoch();
        let shares = [0, 1, 2, 3].map(|validator| {
            Vote::sign(epoch, &self.build_config(validator).keys.bls_key, index, digest).share
        });
        let signature = epoch.aggregate_shares(&shares).unwrap();
        let certificate = Certificate { index, digest, signers: Bitmap(vec![0b1111]), signature };
        CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate }
    }

    pub fn sign_operation(&self, sequence: u64, operation: MarketOperation) -> Submission {
        let key = SEED.derive_market_seed().to_signing_key();
        SubmissionBody::Market { sequence, operation }.sign(&self.chain, &key)
    }

    /// Hands `submission` to validator `index`, without waiting for its result.
    pub fn submit(&mut self, index: usize, submission: Submission) {
        let request = api::SubmitRequest { submissions: vec![submission], wait_for_commit: false };
        let (now, sequencer) = (self.now, &mut self.get_validator(index).sequencer);
        let admission = sequencer.admission().unwrap();
        let batch =
            admission.admit_request(request, NodePhase::Ready, Default::default()).1.pop().unwrap();
        sequencer.handle_batch(now, batch, ());
    }

    /// Files challenges at validator 1, so that commits order fragments, until `round`.
    pub fn run_with_load(&mut self, round: Round) {
        let (customer, key) =
            (CustomerId(0), SEED.derive_customer_seed(CustomerId(0)).to_signing_key());
        while self.get_consensus(1).own_round() < round {
            let current = self.get_consensus(1).own_round();
            let (slots, first_nonce, expiry_round) = (vec![SlotId(0)], current.0, current + 40);
            let body = SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round };
            self.submit_and_wait(1, body.sign(&self.chain, &key));
            self.run_step();
        }
    }

    /// Prepares a bundle from the first of `directories`, with the exports of the others.
    pub fn prepare_from(
        &self,
        directories: &[&Path],
        request: RestartRequest,
    ) -> anyhow::Result<BundleFile> {
        let (network, directory) = (self.get_network(), TempDir::new().unwrap());
        let mut export_files = Vec::new();
        for (index, data_directory) in directories.iter().enumerate().skip(1) {
            let path = directory.path().join(format!("{index}.export"));
            export_files
                .extend(export_directory(&network, data_directory, None, &path)?.map(|_| path));
        }
        let (data_directory, export_files) = (directories[0], &export_files);
        let sources = BundleSources {
            data_directory,
            export_files,
            held: &Default::default(),
            validators: &[],
        };
        let prepared =
            prepare_bundle(&network, &sources, request, &directory.path().join("bundle"))?;
        Ok(BundleFile { directory, prepared })
    }

    /// Is [`Self::prepare_from`] for the directories of the stopped validators `indexes`.
    pub fn prepare(&self, kind: RestartKind, indexes: &[usize]) -> anyhow::Result<BundleFile> {
        let directories = Vec::from_iter(indexes.iter().map(|&index| self.get_directory(index)));
        self.prepare_from(&directories, build_request(kind))
    }

    /// Applies `bundle` to the directory of validator `index`, and asserts that a refusal changes nothing.
    pub fn apply_with(
        &self,
        bundle: &BundleFile,
        index: usize,
        confirmation: &Confirmation,
    ) -> anyhow::Result<Installation> {
        let files = read_files(self.get_directory(index));
        let validator = ValidatorFiles {
            id: to_id(index),
            data_directory: self.get_directory(index).to_owned(),
            record_file: bundle.directory.path().join(format!("{index}.json")),
        };
        let (network, kind) = (self.get_network(), bundle.prepared.base.restart.kind);
        let result = OpenBundle::new(&network, &validator, kind, &bundle.get_path())
            .and_then(|opened| opened.apply(confirmation));
        assert!(result.is_ok() || read_files(self.get_directory(index)) == files);
        Ok(result?.installation)
    }

    pub fn apply(&self, bundle: &BundleFile, index: usize) -> anyhow::Result<Installation> {
        self.apply_with(bundle, index, &bundle.confirm_base())
    }

    /// Starts the validators `indexes`, and asserts that they certify `bundle` and further checkpoints,
    /// and serve the same history. Only the records that the bundle lacks may be absent.
    pub fn assert_chain_continues(&mut self, bundle: &BundleFile, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.start_validator(index));
        let target = bundle.get_base().checkpoint_index + 10;
        let lost_ranges = &bundle.prepared.lost_ranges;
        let has_continued = self.run_with_timeout(120, |cluster| {
            indexes.iter().all(|&index| {
                let status = cluster.get_validator(index).sequencer.get_status();
                status.phase == NodePhase::Ready
                    && (status.backfill_checkpoint_count == 0 || !lost_ranges.is_empty())
                    && cluster.get_ledger_status(index).settled_checkpoint_index >= target
            })
        });
        let statuses = self.validators.iter().flatten().map(|other| other.sequencer.get_status());
        assert!(has_continued, "{:#?}", Vec::from_iter(statuses));
        let chain = self.chain.clone_at_genesis();
        let handovers = self.get_validator(indexes[0]).storage.read_handovers().unwrap();
        chain.add_handovers(&handovers).unwrap();
        let mut digests = handovers.iter().map(|handover| handover.certified.certificate.digest);
        assert!(digests.any(|digest| digest == bundle.prepared.manifest_digest));
        let mut previous_digest = Some(chain.id());
        for index in CheckpointIndex::iter(CheckpointIndex(1)..=target) {
            if lost_ranges.iter().any(|range| range.contains(&index)) {
                previous_digest = None;
                continue;
            }
            let mut served = self.validators.iter().flatten().map(|validator| {
                let certified = validator.storage.history().get_certified_checkpoint(index);
                certified.unwrap().unwrap().verify(&chain).unwrap();
                validator.storage.read_record(index).unwrap().unwrap()
            });
            let record = served.next().unwrap();
            assert!(served.all(|other| other == record), "checkpoint {index} differs");
            let expected = previous_digest.replace(record.checkpoint.compute_digest());
            assert!(expected.is_none_or(|digest| digest == record.checkpoint.previous_digest));
        }
        for validator in self.validators.iter().flatten() {
            assert!(validator.error.is_none(), "{:?}", validator.error);
            let peers = validator.sequencer.get_peer_statuses();
            assert!(peers.iter().all(|peer| !peer.has_equivocated));
        }
    }

    /// Applies `bundle` for the stopped validators `indexes`, which must then continue the chain.
    pub fn restart_with(&mut self, bundle: &BundleFile, indexes: &[usize]) {
        indexes.iter().for_each(|&index| _ = self.apply(bundle, index).unwrap());
        self.assert_chain_continues(bundle, indexes);
    }

    /// Returns whether the history of validator `index` lists slot 0 as missing in `period`.
    pub fn is_proof_missing(&mut self, index: usize, period: Period) -> bool {
        self.run_until(|cluster| cluster.get_ledger_status(index).period > period + 1);
        let history = self.get_validator(index).storage.history();
        let obligation = Obligation::Proof { slot: SlotId(0), period };
        history.get_verdict(obligation).unwrap().unwrap().verdict == Verdict::Missing
    }
}
