//! The inputs of a restart, and their collection from the validators' exports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{BlockEnvelope, BlockRef, Commit, Cutoff};
use proofledger_types::{
    CertifiedCheckpoint, CommitIndex, Digest, Fragment, Handover, Incarnation,
    MIN_LIVE_PROTOCOL_VERSION, OrderedSubmission, Restart, RestartKind, ValidatorId, encode,
};

use crate::error::Result;
use crate::replayer::FragmentPool;
use crate::{
    Base, ChainKnowledge, Export, Network, PeriodPosition, ReplayedLog, RestartError, VotedPeriod,
};

/// Everything from which a validator derives the manifest. Nothing in it is trusted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub chain_id: Digest,
    pub restart: Restart,
    pub grace_rounds: u64,
    pub selected_operations: Vec<Digest>,
    pub handovers: Vec<Handover>,
    /// Those of protocol version 4. They can only make a validator refuse.
    pub cutoffs: Vec<Cutoff>,
    /// A certified snapshot, unless the replay starts at genesis.
    pub snapshot: Option<(CertifiedCheckpoint, proofledger_ledger::SnapshotBytes)>,
    /// The commits from the snapshot through that of `certified`, which authenticates them.
    pub commits: Vec<Arc<Commit>>,
    pub certified: Option<CertifiedCheckpoint>,
    /// The commit rule decides the later commits from these.
    pub blocks: Vec<BlockEnvelope>,
    pub fragments: Vec<Arc<Fragment>>,
    /// The submissions that are applied after the last commit.
    pub submissions: Vec<OrderedSubmission>,
    /// The statements which show that a recovery has lost no period.
    pub voted_periods: Vec<VotedPeriod>,
}

/// The choices of the operator who prepares a bundle.
#[derive(Clone)]
pub struct RestartRequest {
    pub kind: RestartKind,
    /// Fail if the base has the latest protocol version already.
    pub requires_upgrade: bool,
    /// It must be random.
    pub incarnation_id: Digest,
    /// The default is the next after `known_generation` and all that the directory and the exports know.
    pub generation: Option<u32>,
    /// The highest generation that the operator knows of, beyond what the builder is given.
    pub known_generation: u32,
    /// The default is unlimited if a period may be lost. Otherwise it is 24 periods if the protocol
    /// version changes, or else one response window, in which clients reconnect.
    pub grace_rounds: Option<u64>,
    pub selected_operations: Vec<Digest>,
    pub periods: PeriodEvidence,
}

/// What the operator who prepares a recovery knows about the periods of the abandoned history.
#[derive(Clone, Default)]
pub struct PeriodEvidence {
    pub statements: Vec<VotedPeriod>,
    /// Assume a lost period, whatever the statements say.
    pub is_lost: bool,
}

/// Merges exports one at a time, because most of their contents are the same.
pub struct BundleBuilder {
    network: Network,
    log: ReplayedLog,
    handovers: Vec<Handover>,
    blocks: BTreeMap<BlockRef, BlockEnvelope>,
    fragments: FragmentPool,
    submissions: Vec<OrderedSubmission>,
    submission_digests: BTreeSet<Digest>,
    /// The newest certified checkpoint of each export.
    certified: Vec<(ValidatorId, CertifiedCheckpoint)>,
    /// The last commit that each exporting validator claims.
    claimed_commits: BTreeMap<ValidatorId, CommitIndex>,
    known: ChainKnowledge,
}

impl BundleBuilder {
    /// Starts with the snapshot, the commits and the export of `log`.
    pub fn new(network: Network, mut log: ReplayedLog) -> Result<Self> {
        let export = log.export.clone();
        let mut builder = Self {
            network,
            handovers: export.handovers.clone(),
            blocks: BTreeMap::new(),
            fragments: std::mem::take(&mut log.fragments),
            submissions: Vec::new(),
            submission_digests: BTreeSet::new(),
            certified: Vec::new(),
            claimed_commits: BTreeMap::new(),
            known: ChainKnowledge { generation: log.generation, ..ChainKnowledge::default() },
            log,
        };
        builder.add_export(export).map(|()| builder)
    }

    /// Adds the contents of `export`. Invalid blocks and submissions are ignored.
    pub fn add_export(&mut self, export: Export) -> Result<()> {
        self.network.check_chain_id(export.chain_id)?;
        let chain = self.network.build_chain(&export.handovers)?;
        let epoch = chain.latest_epoch();
        if let Some(certified) = &export.certified {
            certified.verify(&chain)?;
            self.certified.push((export.validator, certified.clone()));
        }
        self.known.generation = self.known.generation.max(epoch.epoch_identity().generation);
        self.claimed_commits.insert(export.validator, export.commit_index);
        for submission in export.list_submissions(epoch.config()) {
            if self.submission_digests.insert(Digest::hash_bytes(&encode(&submission))) {
                self.submissions.push(submission);
            }
        }
        for envelope in export.blocks {
            let (block, cutoffs) = (&envelope.block, &self.log.cutoffs);
            let known = self.blocks.get(&block.reference());
            let has_digests = |envelope: &BlockEnvelope| {
                let digests = envelope.parent_digests.as_ref();
                digests.is_some_and(|digests| envelope.block.has_parent_digests(digests))
            };
            if !known.is_some_and(has_digests)
                && !cutoffs
                    .iter()
                    .any(|cutoff| cutoff.abandons_block(epoch.index(), block.header()))
            {
                self.blocks.insert(block.reference(), envelope);
            }
        }
        let fragments = export.fragments.into_iter().map(|fragment| (fragment.digest(), fragment));
        self.fragments.extend(fragments);
        let hash_epoch = |handover: &Handover| handover.next_epoch.compute_digest();
        let known_count = self.handovers.len();
        let prefix = export.handovers.iter().take(known_count).map(hash_epoch);
        if prefix.eq(self.handovers.iter().map(hash_epoch)) {
            self.handovers.extend(export.handovers.into_iter().skip(known_count));
        }
        Ok(())
    }

    /// Returns the longest list of handovers that continues the directory's.
    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// Takes what the preparing machine knows. Call it after the last export.
    pub fn set_knowledge(&mut self, known: ChainKnowledge) {
        let generation = known.generation.max(self.known.generation);
        self.known = ChainKnowledge { generation, ..known };
    }

    /// Returns the last commit that each exporting validator claims to hold.
    pub fn claimed_commits(&self) -> &BTreeMap<ValidatorId, CommitIndex> {
        &self.claimed_commits
    }

    /// Returns the bundle, without the inputs that have no effect, and its base.
    pub fn finish(mut self, request: RestartRequest) -> Result<(Bundle, Base)> {
        let PeriodEvidence { mut statements, is_lost } = request.periods;
        let chain = self.network.build_chain(&self.handovers)?;
        let is_authentic =
            |it: &&VotedPeriod| chain.iter_epochs().any(|epoch| it.find_signer(epoch).is_some());
        statements.iter().filter(is_authentic).for_each(|it| self.known.add_position(it.position));
        let known = self.known.generation.max(request.known_generation);
        let generation = request.generation.unwrap_or(known.saturating_add(1));
        if generation <= known {
            return Err(RestartError::UsedGeneration { actual: generation, known });
        }
        let is_replayed = |certified: &&CertifiedCheckpoint| {
            let checkpoint = &certified.checkpoint;
            self.log.replayer.checkpoints.get(&checkpoint.index) == Some(checkpoint)
        };
        let certified = (self.certified.iter().map(|(_, certified)| certified))
            .filter(is_replayed)
            .max_by_key(|certified| certified.checkpoint.index);
        let last_index = certified.map(|certified| certified.checkpoint.commit_index);
        let mut commits = self.log.commits;
        commits.retain(|commit| Some(commit.index) <= last_index);
        let incarnation = Incarnation { generation, incarnation_id: request.incarnation_id };
        let mut bundle = Bundle {
            chain_id: self.network.chain.id(),
            restart: Restart { kind: request.kind, incarnation },
            grace_rounds: 0,
            selected_operations: request.selected_operations,
            handovers: self.handovers,
            cutoffs: self.log.cutoffs.clone(),
            snapshot: self.log.snapshot.map(|snapshot| (snapshot.certified, snapshot.bytes)),
            commits,
            certified: certified.cloned(),
            blocks: self.blocks.into_values().collect(),
            fragments: self.fragments.into_values().collect(),
            submissions: self.submissions,
            voted_periods: Vec::new(),
        };
        let mut base = Base::new(&self.network, &bundle)?;
        for (validator, CertifiedCheckpoint { checkpoint, .. }) in self.certified {
            let (index, last_index) = (checkpoint.index, base.get_checkpoint_index());
            let replayed = base.replayer.checkpoints.get(&index);
            if replayed.is_some_and(|replayed| *replayed != checkpoint)
                || base.replayer.chain.check_history(&checkpoint).is_err()
                || self.log.cutoffs.iter().any(|cutoff| cutoff.abandons_checkpoint(&checkpoint))
            {
                return Err(RestartError::ConflictingExport { validator, index });
            }
            // A recovery that goes back one commit can end before the directory's own checkpoint.
            if index > last_index.max(self.log.replayer.get_checkpoint_index()) {
                return Err(RestartError::NewerExport { validator, index, base: last_index });
            }
        }

        let is_lost = is_lost
            || self.known.period > base.get_position()
            || self.known.last_bare_index > base.get_checkpoint_index();
        if request.kind == RestartKind::Migration {
            base.check_latest_state(&self.known)?;
        } else if !is_lost {
            // An image of a whole volume keeps a record's inode, so one that ends early is suspect.
            let last = bundle.certified.as_ref().map(|certified| &certified.checkpoint);
            let min_position = last.map(PeriodPosition::from_checkpoint).unwrap_or_default();
            statements.retain(|statement| statement.position >= min_position);
            base.set_voted_periods(&statements);
            bundle.voted_periods = base.voted_periods.clone();
        }

        let config = base.epoch().config();
        if request.requires_upgrade && config.version >= MIN_LIVE_PROTOCOL_VERSION {
            return Err(RestartError::AlreadyMigrated(config.version));
        }
        bundle.grace_rounds = request.grace_rounds.unwrap_or(base.get_default_grace_rounds());
        base.grace_rounds = bundle.grace_rounds;
        let ordering_commits = &base.replayer.ordering_commits;
        bundle.fragments.retain(|fragment| ordering_commits.contains_key(&fragment.digest()));
        bundle.submissions = base.applied.relevant.clone();
        Ok((bundle, base))
    }
}
