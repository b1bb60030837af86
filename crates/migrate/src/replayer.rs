//! Evaluates commits under the rules of the protocol version that ordered them.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_consensus::{Commit, CommitState};
use proofledger_ledger::{CommitOutput, Executor};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, CommitIndex, Digest,
    Epoch, Fragment, Handover, Registry,
};
use proofledger_validator::{ArchiveCommand, SequenceState, Snapshot};

use crate::RestartError;
use crate::error::Result;

/// What `genesis.json` and `registry.bin` hold.
#[derive(Clone)]
pub struct Network {
    /// Only its genesis is used.
    pub chain: Arc<Chain>,
    pub registry: Arc<Registry>,
}

impl Network {
    pub(crate) fn check_chain_id(&self, actual: Digest) -> Result<()> {
        let expected = self.chain.id();
        (actual == expected).then_some(()).ok_or(RestartError::WrongChain { expected, actual })
    }

    /// Returns a chain that knows exactly `handovers`.
    pub(crate) fn build_chain(&self, handovers: &[Handover]) -> Result<Chain> {
        let chain = self.chain.clone_at_genesis();
        chain.add_handovers(handovers)?;
        Ok(chain)
    }
}

/// Fragments by their digests.
pub(crate) type FragmentPool = BTreeMap<Digest, Arc<Fragment>>;

/// The state after a snapshot and some commits, and what those have produced.
///
/// Every client signature is verified again: no certificate covers the list of ignored blocks.
pub(crate) struct Replayer {
    /// It knows the epochs through the current one.
    pub chain: Chain,
    pub executor: Executor,
    pub sequence: SequenceState,
    /// From the snapshot's checkpoint on.
    pub checkpoints: BTreeMap<CheckpointIndex, Checkpoint>,
    /// From the snapshot's commit on.
    pub commit_digests: BTreeMap<CommitIndex, Digest>,
    /// The commit that ordered each fragment, since the snapshot.
    pub ordering_commits: BTreeMap<Digest, CommitIndex>,
    /// The new records with their customers, and the ordered certificates.
    pub archive_commands: Vec<ArchiveCommand>,
    /// Authentic checkpoints. One that closes an epoch lets the replay continue in the next.
    certified: Vec<CertifiedCheckpoint>,
}

impl Replayer {
    /// Starts at `snapshot`, or at genesis. `handovers` must lead to the snapshot's epoch, and may
    /// continue beyond it. Both are verified.
    pub fn new(
        network: &Network,
        handovers: &[Handover],
        snapshot: Option<&Snapshot>,
    ) -> Result<Self> {
        let epoch_index = snapshot.map(|snapshot| snapshot.certified.checkpoint.get_epoch());
        let epoch_index = epoch_index.unwrap_or_default();
        let (earlier, later) = (handovers.split_at_checked(epoch_index.to_usize()))
            .ok_or(RestartError::MissingHandover(epoch_index))?;
        let chain = network.build_chain(earlier)?;
        let epoch = chain.genesis_epoch().clone();
        let mut replayer = Self {
            chain,
            executor: Executor::new(epoch.clone(), network.registry.clone()),
            sequence: SequenceState::new(&epoch, CommitState::new(&epoch)),
            checkpoints: BTreeMap::new(),
            commit_digests: BTreeMap::new(),
            ordering_commits: BTreeMap::new(),
            archive_commands: Vec::new(),
            certified: later.iter().map(|handover| handover.certified.clone()).collect(),
        };
        if let Some(snapshot) = snapshot {
            replayer.install_snapshot(snapshot)?;
        }
        replayer.finish_step()?;
        Ok(replayer)
    }

    fn install_snapshot(&mut self, Snapshot { certified, bytes }: &Snapshot) -> Result<()> {
        let (epoch, checkpoint) = (self.epoch().clone(), &certified.checkpoint);
        epoch.verify_checkpoint(certified)?;
        let (consensus_state, _) =
            self.executor.install_snapshot(epoch.clone(), checkpoint, bytes)?;
        self.sequence = SequenceState::decode(&epoch, &consensus_state)?;
        self.checkpoints.insert(checkpoint.index, checkpoint.clone());
        self.add_certified(certified)
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        self.chain.latest_epoch()
    }

    pub fn get_commit_index(&self) -> CommitIndex {
        self.sequence.commits.index()
    }

    pub fn get_checkpoint_index(&self) -> CheckpointIndex {
        self.checkpoints.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns whether the last commit has closed its epoch, and no certificate of that is known.
    pub fn is_closed(&self) -> bool {
        self.executor.get_next_epoch().is_some()
    }

    /// Returns the replayed checkpoint that `certificate` names, without checking the signature.
    pub fn find_checkpoint(&self, certificate: &Certificate) -> Option<&Checkpoint> {
        let checkpoint = self.checkpoints.get(&certificate.index);
        checkpoint.filter(|checkpoint| checkpoint.compute_digest() == certificate.digest)
    }

    /// Stores the certificate of `certified`, which is authentic and has been replayed.
    pub fn add_certified(&mut self, certified: &CertifiedCheckpoint) -> Result<()> {
        if self.find_checkpoint(&certified.certificate).is_some() {
            self.add_certificate(certified.certificate.clone());
        }
        self.certified.push(certified.clone());
        self.finish_step()
    }

    /// Evaluates the next commit, which must be authentic, in an epoch that is not closed. Returns
    /// false, and changes nothing, if `pool` lacks one of its fragments.
    pub fn apply_commit(&mut self, commit: &Commit, pool: &FragmentPool) -> Result<bool> {
        let (epoch, mut sequence) = (self.epoch().clone(), self.sequence.clone());
        let first_leader = sequence.commits.get_first_leader(&epoch, commit.leader().round());
        let payload = sequence.apply_commit(&epoch, commit);
        let fragments = payload.iter_fragments().map(|entry| pool.get(&entry.digest).cloned());
        let Some(fragments) = fragments.collect::<Option<Vec<_>>>() else { return Ok(false) };
        let ordered = sequence.build_ordered_commit(commit, first_leader, &payload, &fragments);
        let output = self.executor.execute_commit(&ordered, None, || sequence.encode(&epoch))?;
        self.sequence = sequence;
        let digests = fragments.iter().map(|fragment| (fragment.digest(), commit.index));
        self.ordering_commits.extend(digests);
        self.record_output(output);
        self.finish_step().map(|()| true)
    }

    fn record_output(&mut self, output: CommitOutput) {
        for certificate in output.ordered_certificates {
            self.add_certificate(certificate);
        }
        let extents = output.extents.into_iter().map(Box::new);
        self.archive_commands.extend(extents.map(ArchiveCommand::AddExtent));
        for (first, customers) in output.challenge_customers {
            self.archive_commands.push(ArchiveCommand::AddChallengeCustomers { first, customers });
        }
        for record in output.records {
            self.checkpoints.insert(record.checkpoint.index, record.checkpoint.clone());
            self.archive_commands.push(ArchiveCommand::AddRecord(record.into()));
        }
    }

    fn add_certificate(&mut self, certificate: Certificate) {
        self.archive_commands.push(ArchiveCommand::AddCertificate { certificate, timing: None });
    }

    /// Notes the last commit, and enters the next epoch if that commit's close is certified.
    fn finish_step(&mut self) -> Result<()> {
        self.commit_digests.insert(self.get_commit_index(), self.sequence.commits.digest());
        let closing = self.checkpoints.values().next_back();
        let certified = self.certified.iter().find(|entry| Some(&entry.checkpoint) == closing);
        let Some((next_epoch, certified)) = self.executor.get_next_epoch().zip(certified.cloned())
        else {
            return Ok(());
        };
        self.add_certificate(certified.certificate.clone());
        let epoch = self.chain.add_handover(&Handover { certified, next_epoch })?.clone();
        self.sequence = SequenceState::new(&epoch, self.sequence.commits.start_epoch(&epoch));
        self.executor.start_epoch(epoch);
        Ok(())
    }
}

/// Fails unless `commits` follow the commit of `state`, one after the other. Returns the digest of each.
pub(crate) fn hash_commit_chain(
    state: &CommitState,
    commits: &[Arc<Commit>],
) -> Result<BTreeMap<CommitIndex, Digest>> {
    let (mut index, mut digest) = (state.index(), state.digest());
    let mut digests = BTreeMap::from([(index, digest)]);
    for commit in commits {
        index += 1;
        if (commit.index, commit.previous_digest) != (index, digest) {
            return Err(RestartError::BrokenCommitChain(index));
        }
        digest = commit.compute_digest();
        digests.insert(index, digest);
    }
    Ok(digests)
}
