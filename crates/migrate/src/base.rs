//! The state from which the chain restarts, and the checkpoint that closes its epoch.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{BlockHeader, Cutoff, DecidedCommits};
use proofledger_ledger::{RestartTerms, Shortfall};
use proofledger_types::api::LedgerStatus;
use proofledger_types::{
    Chain, CheckpointIndex, CommitIndex, Digest, Epoch, EpochIndex, MIN_LIVE_PROTOCOL_VERSION,
    ProtocolVersion, Restart, RestartKind, UNLIMITED_GRACE_ROUNDS, ValidatorId,
};
use proofledger_validator::{ArchiveCommand, PendingRestart, Snapshot};

use crate::error::Result;
use crate::replayer::{FragmentPool, Replayer, hash_commit_chain};
use crate::unordered::{AppliedSubmissions, apply_submissions};
use crate::{Bundle, Network, RestartError, VotedPeriod};

/// The default grace of a restart that changes the protocol version. Every daemon needs a new release.
const UPGRADE_GRACE_PERIODS: u64 = 24;
/// The most by which one restart raises the generation, so that no bundle can exhaust the numbers.
const MAX_GENERATION_STEP: u32 = 1024;

/// The state after the last authentic commit of a bundle whose fragments exist, and after the bundle's
/// unordered submissions.
pub struct Base {
    pub(crate) restart: Restart,
    pub(crate) grace_rounds: u64,
    pub(crate) replayer: Replayer,
    pub(crate) cutoffs: Vec<Cutoff>,
    /// The blocks of the commits that no certificate covers, each with its epoch.
    pub(crate) decided_headers: Vec<(EpochIndex, BlockHeader)>,
    pub(crate) applied: AppliedSubmissions,
    /// The sequence numbers that the unordered market operations have used.
    pub(crate) used_sequences: Range<u64>,
    /// Empty, or the valid statements of a quorum.
    pub(crate) voted_periods: Vec<VotedPeriod>,
}

/// What an operator needs to know about a [`Base`].
#[derive(Clone, Debug)]
pub struct BaseSummary {
    pub restart: Restart,
    /// That of the epoch which the restart closes.
    pub protocol_version: ProtocolVersion,
    pub status: LedgerStatus,
    /// The unordered market operations that have used a sequence number.
    pub operation_count: u64,
    /// The proofs, responses and acceptances in the other unordered submissions that have counted.
    pub item_count: usize,
    /// A description of each operation that the bundle has chosen over another.
    pub selected_operations: Vec<String>,
    /// That of the bundle, or what remains of an earlier grace if that is longer.
    pub grace_rounds: u64,
    pub default_grace_rounds: u64,
    /// The duration of the grace with the shortest rounds.
    pub min_grace: Duration,
    /// The validators whose statements show that a recovery has lost no period, if they are a quorum.
    pub stating_validators: Vec<ValidatorId>,
}

/// The result of a derivation, before any vote.
pub struct Manifest {
    /// The closing record and the converted snapshot.
    pub pending: PendingRestart,
    /// It knows the epochs through the one that the manifest closes.
    pub chain: Chain,
    /// What the replay adds to the history before the closing record.
    pub archive_commands: Vec<ArchiveCommand>,
    /// The providers that lose slots at the next opening, unless they deposit.
    pub shortfalls: Vec<Shortfall>,
}

impl Manifest {
    /// Returns the digest that the validators vote for.
    pub fn compute_digest(&self) -> Digest {
        self.pending.record.checkpoint.compute_digest()
    }
}

impl Base {
    /// Replays `bundle`. A commit counts only if a certificate covers it, or if the commit rule decides
    /// it from validly signed blocks.
    pub fn new(network: &Network, bundle: &Bundle) -> Result<Self> {
        network.check_chain_id(bundle.chain_id)?;
        let mut base = Self::replay_commits(network, bundle, CommitIndex::MAX)?;
        let (kind, commit) = (bundle.restart.kind, base.replayer.get_commit_index());
        if base.replayer.is_closed() {
            if kind == RestartKind::Migration {
                return Err(RestartError::UnfinishedHandover {
                    epoch: base.epoch().index(),
                    commit,
                });
            }
            base = Self::replay_commits(network, bundle, commit - 1)?;
        }
        let known = base.epoch().epoch_identity().generation;
        let actual = bundle.restart.incarnation.generation;
        if actual <= known {
            return Err(RestartError::UsedGeneration { actual, known });
        }
        let limit = known.saturating_add(MAX_GENERATION_STEP);
        if actual > limit {
            return Err(RestartError::DistantGeneration { actual, limit });
        }
        let mut ledger = base.replayer.executor.ledger().write();
        let first_sequence = ledger.get_status().market_sequence;
        base.applied =
            apply_submissions(&mut ledger, &bundle.submissions, &bundle.selected_operations)?;
        base.used_sequences = first_sequence..ledger.get_status().market_sequence;
        let responses = base.applied.relevant.iter().filter_map(|it| it.body.get_extent_response());
        let extents = responses.filter_map(|(id, proof)| ledger.describe_extent(id, proof));
        base.replayer.archive_commands.extend(extents.map(Box::new).map(ArchiveCommand::AddExtent));
        drop(ledger);
        base.set_voted_periods(&bundle.voted_periods);
        Ok(base)
    }

    /// Replays the commits of `bundle`, through `last_index` at most.
    fn replay_commits(network: &Network, bundle: &Bundle, last_index: CommitIndex) -> Result<Self> {
        let snapshot =
            bundle.snapshot.clone().map(|(certified, bytes)| Snapshot { certified, bytes });
        let mut base = Self {
            restart: bundle.restart,
            grace_rounds: bundle.grace_rounds,
            replayer: Replayer::new(network, &bundle.handovers, snapshot.as_ref())?,
            cutoffs: bundle.cutoffs.clone(),
            decided_headers: Vec::new(),
            applied: AppliedSubmissions::default(),
            used_sequences: 0..0,
            voted_periods: Vec::new(),
        };
        let pool = bundle.fragments.iter().map(|fragment| (fragment.digest(), fragment.clone()));
        let pool = FragmentPool::from_iter(pool);
        base.replay_certified_commits(network, bundle, &pool, last_index)?;
        base.replay_decided_commits(bundle, &pool, last_index)?;
        Ok(base)
    }

    fn replay_certified_commits(
        &mut self,
        network: &Network,
        bundle: &Bundle,
        pool: &FragmentPool,
        last_index: CommitIndex,
    ) -> Result<()> {
        let replayer = &mut self.replayer;
        let mut digests = hash_commit_chain(&replayer.sequence.commits, &bundle.commits)?;
        let Some(certified) = &bundle.certified else {
            let uncovered = bundle.commits.first();
            return uncovered
                .map_or(Ok(()), |commit| Err(RestartError::BrokenCommitChain(commit.index)));
        };
        let checkpoint = &certified.checkpoint;
        let unreached = RestartError::UnreachedCheckpoint(checkpoint.index);
        certified.verify(&network.build_chain(&bundle.handovers)?)?;
        if digests.pop_last() != Some((checkpoint.commit_index, checkpoint.commit_digest)) {
            return Err(unreached);
        }
        for commit in &bundle.commits {
            if commit.index > last_index {
                return Ok(());
            }
            if replayer.is_closed() || !replayer.apply_commit(commit, pool)? {
                return Err(unreached);
            }
        }
        if replayer.checkpoints.get(&checkpoint.index) != Some(checkpoint) {
            return Err(unreached);
        }
        replayer.add_certified(certified)
    }

    fn replay_decided_commits(
        &mut self,
        bundle: &Bundle,
        pool: &FragmentPool,
        last_index: CommitIndex,
    ) -> Result<()> {
        let replayer = &mut self.replayer;
        'epochs: while !replayer.is_closed() {
            let epoch = replayer.epoch().clone();
            let state = replayer.sequence.commits.clone();
            for commit in DecidedCommits::new(&epoch, state, &bundle.blocks) {
                if commit.index > last_index || !replayer.apply_commit(&commit, pool)? {
                    break;
                }
                let headers = commit.blocks.iter().map(|block| block.header().clone());
                self.decided_headers.extend(headers.map(|header| (epoch.index(), header)));
                if replayer.is_closed() || replayer.epoch().index() > epoch.index() {
                    continue 'epochs;
                }
            }
            break;
        }
        Ok(())
    }

    /// The epoch that the restart closes.
    pub fn epoch(&self) -> &Arc<Epoch> {
        self.replayer.epoch()
    }

    /// Returns the last checkpoint before the closing one.
    pub fn get_checkpoint_index(&self) -> CheckpointIndex {
        self.replayer.get_checkpoint_index()
    }

    pub(crate) fn get_default_grace_rounds(&self) -> u64 {
        let config = self.epoch().config();
        if self.may_have_lost_period() {
            // Only the market knows which releases and committee changes the later periods held.
            UNLIMITED_GRACE_ROUNDS
        } else if config.version < MIN_LIVE_PROTOCOL_VERSION {
            config.parameters.period_rounds.saturating_mul(UPGRADE_GRACE_PERIODS)
        } else {
            config.parameters.response_window_rounds
        }
    }

    pub fn summarize(&self) -> BaseSummary {
        let config = self.epoch().config();
        let status = self.replayer.executor.ledger().read().get_status();
        let remaining_rounds =
            status.grace_end_round.map_or(0, |round| round - status.commit_round);
        let grace_rounds = self.grace_rounds.max(remaining_rounds);
        let grace_ms = grace_rounds.saturating_mul(config.parameters.min_round_interval_ms);
        BaseSummary {
            restart: self.restart,
            protocol_version: config.version,
            status,
            operation_count: self.used_sequences.end - self.used_sequences.start,
            item_count: self.applied.item_count,
            selected_operations: self.applied.selected_operations.clone(),
            grace_rounds,
            default_grace_rounds: self.get_default_grace_rounds(),
            min_grace: Duration::from_millis(grace_ms),
            stating_validators: self.voted_periods.iter().map(|each| each.validator).collect(),
        }
    }

    /// Converts the state, and emits the checkpoint that closes its epoch.
    pub fn close_epoch(self) -> Manifest {
        let may_have_lost_period = self.may_have_lost_period();
        let terms = RestartTerms { grace_rounds: self.grace_rounds, may_have_lost_period };
        let Replayer { chain, mut executor, sequence, archive_commands, .. } = self.replayer;
        let consensus_state = sequence.encode(chain.latest_epoch());
        let (record, snapshot_bytes) =
            executor.close_for_restart(self.restart, terms, &consensus_state);
        let shortfalls = executor.ledger().read().list_shortfalls();
        let pending = PendingRestart { record, snapshot_bytes };
        Manifest { pending, chain, archive_commands, shortfalls }
    }
}
