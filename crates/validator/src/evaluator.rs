//! Applies commits to the ledger, signs its checkpoints and pairs them with certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use proofledger_consensus::{Commit, CommitState};
use proofledger_ledger::{
    Certifier, Divergence, Executor, OrderedCommit, SharedLedger, SnapshotBytes, StatusView,
};
use proofledger_types::api::{CertificateTiming, ChallengeInfo};
use proofledger_types::{
    BlsPublicKey, BlsSecretKey, Certificate, CertifiedCheckpoint, Chain, Checkpoint,
    CheckpointIndex, CommitIndex, CommitteeProposal, Endorsement, Epoch, EpochIndex, Fragment,
    Handover, OpeningBatch, Registry, Round, ValidatorIndex, Vote,
};

use crate::sequence_state::SequenceState;
use crate::streams::PayloadOrder;
use crate::{
    ArchiveCommand, CheckedLists, CheckedPromises, DeadlineClock, EndorsedOpenings,
    EndorsementCollector, FatalError, PendingRestart, PromiseCheck, SignatureCheck, Snapshot,
};

/// A vote with the position of the block that carried it.
#[derive(Clone, Copy, Debug)]
pub struct BlockVote {
    pub author: ValidatorIndex,
    pub block_round: Round,
    pub vote: Vote,
}

#[derive(Clone, Debug)]
pub enum CommitSource {
    /// Decided here, when the highest accepted round was `closed_round`.
    Decided {
        closed_round: Round,
        /// See [`OrderedCommit::verified_fragments`].
        verified_fragments: Vec<bool>,
    },
    /// Evaluated before, here or by an honest peer.
    Replayed { ignored_blocks: Vec<u32> },
}

impl CommitSource {
    /// Returns the source of a decided commit whose client signatures are all unverified.
    pub fn from_closed_round(closed_round: Round) -> Self {
        Self::Decided { closed_round, verified_fragments: Vec::new() }
    }
}

#[derive(Clone, Debug)]
pub enum EvaluatorInput {
    /// A commit and the fragments that it orders.
    Commit(Arc<Commit>, Vec<Arc<Fragment>>, CommitSource),
    Votes(Vec<BlockVote>),
    /// The endorsements in new blocks, with their authors.
    Endorsements(Vec<(ValidatorIndex, Endorsement)>),
    /// An authenticated snapshot that is ahead of every earlier input.
    Snapshot(Arc<Snapshot>),
    /// The manifest that the directory has applied. It is the first input.
    Restart(Arc<PendingRestart>),
    /// The verified handover of the epoch that the earlier inputs have closed.
    StartEpoch(Arc<Handover>),
    /// It needs no order with the other inputs, so a host should run it on another thread.
    CheckPromise(PromiseCheck),
    /// The same holds for this one.
    CheckSignatures(SignatureCheck),
}

/// What the sequencer learns from the evaluator.
#[derive(Clone, Debug)]
pub enum EvaluatorReport {
    Voted {
        vote: Vote,
        checkpoint_round: Round,
        /// The highest round of the DAG when the checkpoint's commit was decided.
        closed_round: Round,
    },
    /// A commit has seeded these openings, which the next own block endorses.
    Seeded(OpeningBatch),
    Certified(Certificate),
    /// The certificate of this checkpoint has been ordered.
    Settled(CheckpointIndex),
    /// The state of the latest certified snapshot, whose segments a download of a later one can skip.
    Snapshot(SnapshotBytes),
    /// The closing checkpoint of the epoch is certified.
    Handover(Arc<Handover>),
    /// The pending committee proposal has changed.
    Proposal(Option<Arc<CommitteeProposal>>),
    /// The result of [`EvaluatorInput::CheckPromise`].
    PromisesChecked(CheckedPromises),
    /// The result of [`EvaluatorInput::CheckSignatures`].
    SignaturesChecked(CheckedLists),
    /// The last report about a commit or a snapshot.
    Evaluated {
        index: CommitIndex,
        ignored_blocks: Vec<u32>,
        /// See [`Evaluator::get_commit_limit`].
        commit_limit: Round,
        clock: DeadlineClock,
    },
}

impl EvaluatorReport {
    /// Returns the checkpoint that the report shows to be certified, or 0.
    pub(crate) fn get_certified_index(&self) -> CheckpointIndex {
        match self {
            Self::Certified(Certificate { index, .. }) | Self::Settled(index) => *index,
            _ => CheckpointIndex(0),
        }
    }
}

/// The provider statuses at a certified checkpoint.
pub struct CertifiedView {
    pub certified: CertifiedCheckpoint,
    pub statuses: Arc<StatusView>,
}

pub enum EvaluatorEffect {
    /// Pass to `Sequencer::handle_report`.
    Report(EvaluatorReport),
    Archive(ArchiveCommand),
    /// Notify the providers of these new challenges.
    PublishChallenges(Vec<ChallengeInfo>),
    /// Stream these openings with their endorsements.
    PublishEndorsed(Arc<EndorsedOpenings>),
    /// Serve certified statuses from this view.
    PublishView(Arc<CertifiedView>),
    /// The ledger skipped commits, whose challenges were not published.
    ResetStreams,
}

/// An own checkpoint whose certificate has not been ordered.
struct Unsettled {
    checkpoint: Checkpoint,
    closed_round: Round,
    statuses: Option<Arc<StatusView>>,
    snapshot: Option<SnapshotBytes>,
}

pub struct Evaluator {
    chain: Arc<Chain>,
    epoch: Arc<Epoch>,
    /// Without it, and outside the committee, the evaluator only aggregates the votes of others.
    bls_key: Option<(BlsSecretKey, BlsPublicKey)>,
    executor: Executor,
    certifier: Certifier,
    endorsements: EndorsementCollector,
    /// A replica of the sequencer's state that is in step with the ledger, for snapshots.
    sequence: SequenceState,
    unsettled: VecDeque<Unsettled>,
    /// The manifest whose state it has, until the next epoch starts.
    manifest: Option<Checkpoint>,
    /// The last own checkpoint that a certificate covers.
    certified_index: CheckpointIndex,
    /// The statuses at the opening of the period, until a certificate covers it. That certificate
    /// starts the proof window however old it is, so providers must be able to use it.
    opening_view: Option<(CheckpointIndex, Arc<StatusView>)>,
    /// The last one that was reported.
    proposal: Option<Arc<CommitteeProposal>>,
    effects: Vec<EvaluatorEffect>,
}

impl Evaluator {
    /// Creates the state at genesis.
    pub fn new(chain: Arc<Chain>, registry: Arc<Registry>, bls_key: Option<BlsSecretKey>) -> Self {
        let epoch = chain.genesis_epoch().clone();
        Self {
            bls_key: bls_key.map(|key| (key.clone(), key.public_key())),
            executor: Executor::new(epoch.clone(), registry),
            certifier: Certifier::new(epoch.clone()),
            endorsements: EndorsementCollector::new(epoch.clone()),
            sequence: SequenceState::new(&epoch, CommitState::new(&epoch)),
            unsettled: VecDeque::new(),
            manifest: None,
            certified_index: CheckpointIndex(0),
            opening_view: None,
            proposal: None,
            effects: Vec::new(),
            chain,
            epoch,
        }
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    pub fn ledger(&self) -> &SharedLedger {
        self.executor.ledger()
    }

    pub fn commit_state(&self) -> &CommitState {
        &self.sequence.commits
    }

    pub(crate) fn payload_order(&self) -> &PayloadOrder {
        &self.sequence.payloads
    }

    pub(crate) fn certified_index(&self) -> CheckpointIndex {
        self.certified_index
    }

    pub(crate) fn get_oldest_uncertified_round(&self) -> Option<Round> {
        let mut checkpoints = self.unsettled.iter().map(|entry| &entry.checkpoint);
        checkpoints
            .find(|checkpoint| checkpoint.index > self.certified_index)
            .map(|oldest| oldest.round)
    }

    /// Returns the last checkpoint if it is a manifest. Its snapshot can become durable before its
    /// handover does, and the node must then still know that its data belongs to that manifest.
    pub(crate) fn get_manifest(&self) -> Option<&Checkpoint> {
        self.manifest.as_ref()
    }

    /// Returns whether the last commit closed the epoch.
    pub fn is_closed(&self) -> bool {
        self.ledger().read().get_next_epoch().is_some()
    }

    /// Returns a lower bound on the leader round of the epoch's last commit. It is above the last
    /// leader round unless the epoch is closed.
    pub fn get_commit_limit(&self) -> Round {
        let leader_round = self.commit_state().leader_round();
        match self.is_closed() {
            true => leader_round,
            false => self.ledger().read().get_earliest_epoch_end().max(leader_round + 1),
        }
    }

    pub fn handle_input(
        &mut self,
        input: EvaluatorInput,
    ) -> Result<Vec<EvaluatorEffect>, FatalError> {
        match input {
            EvaluatorInput::Commit(commit, fragments, source) => {
                self.evaluate_commit(&commit, &fragments, &source)?
            }
            EvaluatorInput::Snapshot(snapshot) => self.install_snapshot(&snapshot)?,
            EvaluatorInput::Restart(restart) => {
                self.install_restart(Arc::unwrap_or_clone(restart))?
            }
            EvaluatorInput::StartEpoch(handover) => self.start_epoch(&handover)?,
            EvaluatorInput::CheckPromise(check) => {
                self.send_report(EvaluatorReport::PromisesChecked(check.run()));
            }
            EvaluatorInput::CheckSignatures(check) => {
                self.send_report(EvaluatorReport::SignaturesChecked(check.run(self.ledger())));
            }
            EvaluatorInput::Votes(votes) => {
                for BlockVote { author, block_round, vote } in votes {
                    self.certifier.add_vote(author, block_round, vote);
                }
            }
            EvaluatorInput::Endorsements(endorsements) => {
                for (author, endorsement) in endorsements {
                    self.endorsements.add_endorsement(author, endorsement);
                }
            }
        }
        while let Some(openings) = self.endorsements.poll_endorsed() {
            self.effects.push(EvaluatorEffect::PublishEndorsed(openings.into()));
        }
        while let Some((certificate, certified_round)) = self.certifier.poll_certificate()? {
            self.attach_certificate(&certificate, Some(certified_round));
            self.send_report(EvaluatorReport::Certified(certificate));
        }
        Ok(std::mem::take(&mut self.effects))
    }

    fn send_report(&mut self, report: EvaluatorReport) {
        self.certified_index = self.certified_index.max(report.get_certified_index());
        self.effects.push(EvaluatorEffect::Report(report));
    }

    fn evaluate_commit(
        &mut self,
        commit: &Commit,
        fragments: &[Arc<Fragment>],
        source: &CommitSource,
    ) -> Result<(), FatalError> {
        let first_leader =
            self.commit_state().get_first_leader(&self.epoch, commit.leader().round());
        let payload = self.sequence.apply_commit(&self.epoch, commit);
        assert_eq!(
            fragments.len(),
            payload.iter_fragments().count(),
            "commit {} orders another number of fragments",
            commit.index
        );
        let (closed_round, verified_fragments, known_ignored) = match source {
            CommitSource::Decided { closed_round, verified_fragments } => {
                (*closed_round, &verified_fragments[..], None)
            }
            CommitSource::Replayed { ignored_blocks } => {
                (get_earliest_close(commit), &[][..], Some(ignored_blocks.as_slice()))
            }
        };
        tracing::trace!(
            target: "timeline",
            fragment_count = fragments.len(),
            attested_count = verified_fragments.iter().filter(|&&is_verified| is_verified).count(),
            "committed"
        );
        let ordered = OrderedCommit {
            verified_fragments,
            ..self.sequence.build_ordered_commit(commit, first_leader, &payload, fragments)
        };
        let output = self
            .executor
            .execute_commit(&ordered, known_ignored, || self.sequence.encode(&self.epoch))?;

        // A replayed commit is old, so the next certified status shows its openings soon enough.
        if known_ignored.is_none()
            && let Some(batch) = self.endorsements.add_openings(&output.new_challenges)
        {
            self.send_report(EvaluatorReport::Seeded(batch));
        }
        if !output.new_challenges.is_empty() {
            self.effects.push(EvaluatorEffect::PublishChallenges(output.new_challenges));
        }
        for certificate in output.ordered_certificates {
            self.attach_certificate(&certificate, None);
            self.certifier.discard_through(certificate.index);
            self.unsettled.retain(|entry| entry.checkpoint.index > certificate.index);
            self.send_report(EvaluatorReport::Settled(certificate.index));
        }
        for extent in output.extents {
            self.effects.push(EvaluatorEffect::Archive(ArchiveCommand::AddExtent(extent.into())));
        }
        for (first, customers) in output.challenge_customers {
            let command = ArchiveCommand::AddChallengeCustomers { first, customers };
            self.effects.push(EvaluatorEffect::Archive(command));
        }
        let mut first_view = output.first_view;
        for record in output.records {
            self.vote_for_checkpoint(&record.checkpoint, closed_round);
            if let Some(statuses) = first_view.take() {
                self.retain_state(statuses, None);
            }
            self.effects.push(EvaluatorEffect::Archive(ArchiveCommand::AddRecord(record.into())));
        }
        self.opening_view = output.opening_view.or(self.opening_view.take());
        if let Some(statuses) = output.status_view {
            self.retain_state(statuses, output.snapshot);
        }
        self.report_evaluated(output.ignored_blocks);
        Ok(())
    }

    fn report_evaluated(&mut self, ignored_blocks: Vec<u32>) {
        let (index, commit_limit) = (self.commit_state().index(), self.get_commit_limit());
        let clock = DeadlineClock::new(&self.ledger().read());
        let proposal = self.ledger().read().get_committee_proposal().cloned();
        if proposal.as_ref().map(Arc::as_ptr) != self.proposal.as_ref().map(Arc::as_ptr) {
            self.proposal.clone_from(&proposal);
            self.send_report(EvaluatorReport::Proposal(proposal));
        }
        self.send_report(EvaluatorReport::Evaluated { index, ignored_blocks, commit_limit, clock });
    }

    /// Reports the handover if `certified` is the closing checkpoint.
    fn report_handover(&mut self, certified: &CertifiedCheckpoint) {
        let next_epoch = self.ledger().read().get_next_epoch();
        if let Some(next_epoch) = certified.checkpoint.get_next_epoch_digest().and(next_epoch) {
            let handover = Handover { certified: certified.clone(), next_epoch };
            self.send_report(EvaluatorReport::Handover(Arc::new(handover)));
        }
    }

    fn set_epoch(&mut self, index: EpochIndex) -> Result<(), FatalError> {
        if index != self.epoch.index() {
            self.epoch =
                self.chain.get_epoch(index).ok_or(FatalError::MissingHandover(index))?.clone();
            self.certifier = Certifier::new(self.epoch.clone());
            self.endorsements = EndorsementCollector::new(self.epoch.clone());
        }
        Ok(())
    }

    fn start_epoch(&mut self, handover: &Handover) -> Result<(), FatalError> {
        let certificate @ &Certificate { index, digest, .. } = &handover.certified.certificate;
        let own_digest = self.unsettled.back().map(|entry| entry.checkpoint.compute_digest());
        if own_digest.is_some_and(|own_digest| own_digest != digest) {
            return Err(Divergence { index, own_digest, certified_digest: digest }.into());
        }
        self.attach_certificate(certificate, None);
        self.unsettled.clear();
        self.manifest = None;
        self.set_epoch(handover.next_epoch.index)?;
        self.certifier.discard_through(index);
        self.sequence =
            SequenceState::new(&self.epoch, self.commit_state().start_epoch(&self.epoch));
        self.executor.start_epoch(self.epoch.clone());
        self.send_report(EvaluatorReport::Settled(index));
        Ok(())
    }

    /// Replaces the state with that of `checkpoint`, and returns its statuses.
    fn install_state(
        &mut self,
        checkpoint: &Checkpoint,
        bytes: &SnapshotBytes,
    ) -> Result<Arc<StatusView>, FatalError> {
        self.set_epoch(checkpoint.get_epoch())?;
        let (consensus_state, statuses) =
            self.executor.install_snapshot(self.epoch.clone(), checkpoint, bytes)?;
        self.sequence = SequenceState::decode(&self.epoch, &consensus_state)?;
        self.unsettled.clear();
        self.manifest = checkpoint.get_restart().map(|_| checkpoint.clone());
        Ok(statuses)
    }

    /// Continues as if the last commit had closed the epoch with the checkpoint of `restart`.
    fn install_restart(&mut self, restart: PendingRestart) -> Result<(), FatalError> {
        let PendingRestart { record, snapshot_bytes } = restart;
        let statuses = self.install_state(&record.checkpoint, &snapshot_bytes)?;
        self.vote_for_checkpoint(&record.checkpoint, record.checkpoint.commit_round);
        self.retain_state(statuses, Some(snapshot_bytes));
        self.effects.push(EvaluatorEffect::Archive(ArchiveCommand::AddRecord(record.into())));
        Ok(())
    }

    fn install_snapshot(&mut self, snapshot: &Snapshot) -> Result<(), FatalError> {
        let Snapshot { certified, bytes } = snapshot;
        let checkpoint = &certified.checkpoint;
        let statuses = self.install_state(checkpoint, bytes)?;
        // The certificate of the next checkpoint settles this one, so it needs no vote.
        self.certifier.discard_through(checkpoint.index);
        let view = CertifiedView { certified: certified.clone(), statuses };
        self.effects.push(EvaluatorEffect::PublishView(Arc::new(view)));
        self.effects.push(EvaluatorEffect::ResetStreams);
        self.send_report(EvaluatorReport::Settled(checkpoint.index));
        self.send_report(EvaluatorReport::Snapshot(bytes.clone()));
        self.report_handover(certified);
        self.report_evaluated(Vec::new());
        Ok(())
    }

    fn vote_for_checkpoint(&mut self, checkpoint: &Checkpoint, closed_round: Round) {
        let digest = checkpoint.compute_digest();
        self.certifier.add_checkpoint(checkpoint.index, digest);
        let is_member = |&(_, public_key): &&(_, BlsPublicKey)| {
            self.epoch.find_member(|member| member.entry.bls_public_key == *public_key).is_some()
        };
        if let Some((bls_key, _)) = self.bls_key.as_ref().filter(is_member) {
            let vote = Vote::sign(&self.epoch, bls_key, checkpoint.index, digest);
            let checkpoint_round = checkpoint.round;
            self.send_report(EvaluatorReport::Voted { vote, checkpoint_round, closed_round });
        }
        let checkpoint = checkpoint.clone();
        self.unsettled.push_back(Unsettled {
            checkpoint,
            closed_round,
            statuses: None,
            snapshot: None,
        });
    }

    /// Keeps the state at the newest checkpoint until a certificate covers it.
    fn retain_state(&mut self, statuses: Arc<StatusView>, snapshot: Option<SnapshotBytes>) {
        let newest = self.unsettled.back_mut().expect("a status view belongs to a checkpoint");
        (newest.statuses, newest.snapshot) = (Some(statuses), snapshot);
        let retained = self.unsettled.iter_mut().rev().filter(|entry| entry.statuses.is_some());
        for entry in retained.skip(self.epoch.config().recent_checkpoint_count as usize) {
            (entry.statuses, entry.snapshot) = (None, None);
        }
    }

    /// Archives `certificate`, and releases the newest status view and snapshot that it covers.
    fn attach_certificate(&mut self, certificate: &Certificate, certified_round: Option<Round>) {
        let is_certified = |entry: &Unsettled| entry.checkpoint.index == certificate.index;
        let Some(end) = self.unsettled.iter().position(is_certified) else { return };
        let closed_round = self.unsettled[end].closed_round;
        self.effects.push(EvaluatorEffect::Archive(ArchiveCommand::AddCertificate {
            certificate: certificate.clone(),
            timing: certified_round
                .map(|certified_round| CertificateTiming { closed_round, certified_round }),
        }));

        let (mut newest_statuses, mut newest_snapshot) = (None, None);
        for (position, entry) in self.unsettled.range_mut(..=end).enumerate() {
            let opening = self.opening_view.take_if(|(index, _)| *index == entry.checkpoint.index);
            let statuses = entry.statuses.take().or(opening.map(|(_, statuses)| statuses));
            newest_statuses = statuses.map(|statuses| (position, statuses)).or(newest_statuses);
            newest_snapshot =
                entry.snapshot.take().map(|bytes| (position, bytes)).or(newest_snapshot);
        }
        let certify_entry = |position: usize| CertifiedCheckpoint {
            checkpoint: self.unsettled[position].checkpoint.clone(),
            successors: (position + 1..=end)
                .map(|next| self.unsettled[next].checkpoint.clone())
                .collect(),
            certificate: certificate.clone(),
        };
        if let Some((position, statuses)) = newest_statuses {
            let view = CertifiedView { certified: certify_entry(position), statuses };
            self.effects.push(EvaluatorEffect::PublishView(Arc::new(view)));
        }
        if let Some((position, bytes)) = newest_snapshot {
            let snapshot = Arc::new(Snapshot { certified: certify_entry(position), bytes });
            self.send_report(EvaluatorReport::Snapshot(snapshot.bytes.clone()));
            self.report_handover(&snapshot.certified);
            self.effects.push(EvaluatorEffect::Archive(ArchiveCommand::SaveSnapshot(snapshot)));
        }
    }
}

/// Returns the lowest round at which any validator can have decided `commit`.
pub(crate) fn get_earliest_close(commit: &Commit) -> Round {
    commit.leader().round() + 2
}
