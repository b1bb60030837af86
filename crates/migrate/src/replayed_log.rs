//! What one data directory has evaluated, and what it holds beyond its newest certificate.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, BlockEnvelope, Commit, Cutoff, add_parent_digests};
use proofledger_ledger::{decode_inline_submissions, split_payload};
use proofledger_storage::{DirectoryContents, PrefixFragment};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, CheckpointIndex, CommitIndex, Digest, Fragment,
    Handover, OrderedSubmission, ProtocolConfig, Round, ValidatorId, ValidatorIndex, decode,
};
use proofledger_validator::{ArchiveCommand, LoggedFragment, Snapshot};

use crate::error::Result;
use crate::replayer::{FragmentPool, Replayer, hash_commit_chain};
use crate::{Network, RestartError};

/// What a validator contributes to a restart. Nothing in it is trusted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Export {
    pub chain_id: Digest,
    pub validator: ValidatorId,
    pub handovers: Vec<Handover>,
    /// The newest certified checkpoint that the log reaches.
    pub certified: Option<CertifiedCheckpoint>,
    /// The last logged commit. It serves only to warn that the validator will refuse an earlier base.
    pub commit_index: CommitIndex,
    /// The blocks that the commit rule can need after `certified`.
    pub blocks: Vec<BlockEnvelope>,
    /// The fragments that a commit after `certified` can order.
    pub fragments: Vec<Arc<Fragment>>,
    /// The other submissions that the validator has promised, and that have not counted.
    pub promised_submissions: Vec<OrderedSubmission>,
}

/// One data directory after the replay of its log.
pub struct ReplayedLog {
    pub export: Export,
    /// False for a directory that is empty, or known to be stale.
    pub(crate) is_intact: bool,
    pub(crate) damage: Vec<String>,
    /// The last checkpoint that an intact block of a damaged log shows to be certified, or 0.
    pub(crate) shown_index: CheckpointIndex,
    /// The highest generation of a handover or an applied manifest.
    pub(crate) generation: u32,
    /// It knows every stored handover, even one that the log does not reach.
    pub(crate) chain: Chain,
    pub(crate) cutoffs: Vec<Cutoff>,
    pub(crate) snapshot: Option<Snapshot>,
    /// Every logged commit after the snapshot. Those that lack a fragment are not evaluated.
    pub(crate) commits: Vec<Arc<Commit>>,
    pub(crate) commit_digests: BTreeMap<CommitIndex, Digest>,
    pub(crate) fragments: FragmentPool,
    pub(crate) replayer: Replayer,
}

impl ReplayedLog {
    /// Replays `contents`. `certificates` may name later checkpoints than the logged blocks do.
    pub fn new(
        network: &Network,
        mut contents: DirectoryContents,
        certificates: &[Certificate],
    ) -> Result<Self> {
        let mut blocks = add_parent_digests(std::mem::take(&mut contents.blocks));
        let DirectoryContents { handovers, snapshot, commits, cutoffs, .. } = &contents;
        let mut replayer = Replayer::new(network, handovers, snapshot.as_ref())?;
        let snapshot_order = replayer.sequence.payloads.clone();
        let commit_digests = hash_commit_chain(&replayer.sequence.commits, commits)?;
        let fragments: FragmentPool = (contents.fragments.iter())
            .map(|logged| (logged.fragment.digest(), logged.fragment.clone()))
            .collect();
        for commit in commits {
            if replayer.is_closed() {
                return Err(RestartError::BrokenCommitChain(commit.index));
            }
            if !replayer.apply_commit(commit, &fragments)? {
                break;
            }
        }
        let mut damage = contents.damage.clone();
        let mut handovers = handovers.clone();
        // A node stores the handover of a second history before it finds the fork.
        let epoch_index = replayer.epoch().index().to_usize();
        if let Some(next) = handovers.get(epoch_index).map(|next| &next.certified.checkpoint)
            && next.get_stated_identity().is_some()
            && next.get_restart().is_none()
            && next.index <= replayer.get_checkpoint_index()
        {
            damage
                .push(format!("the handover at checkpoint {} is of a second history", next.index));
            handovers.truncate(epoch_index);
        }
        let chain = network.build_chain(&handovers)?;
        let certified = find_newest_certified(&replayer, &blocks, certificates)
            .or(snapshot.as_ref().map(|snapshot| snapshot.certified.clone()));
        if let Some(certified) = &certified {
            replayer.add_certified(certified)?;
        }

        let mut shown_index = CheckpointIndex(0);
        if !contents.damage.is_empty() {
            let carried = iter_carried_certificates(&blocks, chain.latest_epoch().config());
            let later = carried.filter(|it| it.index > replayer.get_checkpoint_index());
            let authentic = later.filter(|certificate| certificate.verify(&chain).is_ok());
            if let Some(index) = authentic.map(|certificate| certificate.index).max() {
                damage.push(format!("checkpoint {index} is certified, but damage precedes it"));
                shown_index = index;
            }
        }

        let (certified_commit, certified_round) =
            certified.as_ref().map_or_else(Default::default, |certified| {
                (certified.checkpoint.commit_index, certified.checkpoint.commit_round)
            });
        let config = chain.latest_epoch().config();
        let floor = certified_round.saturating_sub(config.parameters.gc_depth);
        blocks.retain(|BlockEnvelope { block, .. }| block.round() > floor);
        let is_orderable = |LoggedFragment { fragment, .. }: &&LoggedFragment| {
            let ordering_commit = replayer.ordering_commits.get(&fragment.digest());
            ordering_commit.is_none_or(|&index| index > certified_commit)
                && snapshot_order.get_ordering_round(&fragment.digest()).is_none()
                && fragment.round.saturating_add(config.get_fragment_expiry_rounds()) >= floor
        };
        let (orderable, others): (Vec<_>, Vec<_>) =
            contents.fragments.iter().partition(is_orderable);
        // A promise outlasts the commit that ignores its fragment.
        let promised = others.into_iter().filter(|logged| logged.is_promised);
        let ledger = replayer.executor.ledger().read();
        let promised_submissions = (promised.flat_map(|logged| decode_fragment(&logged.fragment)))
            .chain(decode_prefixes(&contents.prefixes))
            .filter(|submission| !ledger.is_settled(&submission.body))
            .collect();
        drop(ledger);

        let export = Export {
            chain_id: chain.id(),
            validator: contents.validator,
            handovers,
            certified,
            commit_index: commit_digests.keys().next_back().copied().unwrap_or_default(),
            blocks,
            fragments: orderable.into_iter().map(|logged| logged.fragment.clone()).collect(),
            promised_submissions,
        };
        Ok(Self {
            export,
            is_intact: contents.is_intact,
            damage,
            shown_index,
            generation: (chain.latest_epoch().epoch_identity().generation)
                .max(contents.applied_generation),
            chain,
            cutoffs: cutoffs.clone(),
            snapshot: contents.snapshot,
            commits: contents.commits,
            commit_digests,
            fragments,
            replayer,
        })
    }

    /// Returns the last checkpoint that the validator has computed, and may have voted for.
    pub fn get_checkpoint_index(&self) -> CheckpointIndex {
        self.replayer.get_checkpoint_index()
    }
}

fn iter_carried_certificates(
    blocks: &[BlockEnvelope],
    config: &ProtocolConfig,
) -> impl Iterator<Item = Certificate> {
    blocks.iter().filter_map(|it| split_payload(it.block.payload(), config)?.0.certificate)
}

/// Returns the newest replayed checkpoint that a valid certificate signs.
fn find_newest_certified(
    replayer: &Replayer,
    blocks: &[BlockEnvelope],
    certificates: &[Certificate],
) -> Option<CertifiedCheckpoint> {
    let archived = replayer.archive_commands.iter().filter_map(|command| match command {
        ArchiveCommand::AddCertificate { certificate, .. } => Some(certificate.clone()),
        _ => None,
    });
    let carried = iter_carried_certificates(blocks, replayer.epoch().config());
    let mut candidates = Vec::from_iter(archived.chain(carried).chain(certificates.to_vec()));
    candidates.sort_by_key(|certificate| Reverse(certificate.index));
    candidates.into_iter().find_map(|certificate| {
        let checkpoint = replayer.find_checkpoint(&certificate)?.clone();
        let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
        certified.verify(&replayer.chain).is_ok().then_some(certified)
    })
}

impl Export {
    /// Returns every submission in the export, roughly in the order in which commits would apply them.
    pub(crate) fn list_submissions(&self, config: &ProtocolConfig) -> Vec<OrderedSubmission> {
        let inline = (self.blocks.iter())
            .map(|BlockEnvelope { block, .. }| (block.round(), decode_block(block, config)));
        let streamed =
            self.fragments.iter().map(|fragment| (fragment.round, decode_fragment(fragment)));
        let mut lists = Vec::from_iter(inline.chain(streamed));
        lists.sort_by_key(|&(round, _)| round);
        let submissions = lists.into_iter().flat_map(|(_, submissions)| submissions);
        submissions.chain(self.promised_submissions.iter().cloned()).collect()
    }
}

/// Returns the submissions that a block of protocol version 1 or 2 holds.
fn decode_block(block: &Block, config: &ProtocolConfig) -> Vec<OrderedSubmission> {
    let payload = split_payload(block.payload(), config).filter(|_| !config.uses_streams);
    payload.map(|(_, inline)| decode_inline_submissions(inline)).unwrap_or_default()
}

fn decode_fragment(fragment: &Fragment) -> Vec<OrderedSubmission> {
    fragment.submissions.iter().filter_map(|bytes| decode(bytes).ok()).collect()
}

/// Returns the submissions that a witness of protocol version 1 or 2 has promised to forward. A
/// logged part replaces the prefix of its author and round from its offset on.
fn decode_prefixes(parts: &[(ValidatorIndex, PrefixFragment)]) -> Vec<OrderedSubmission> {
    let mut prefixes = BTreeMap::<(Round, ValidatorIndex), Vec<u8>>::new();
    for (author, part) in parts {
        let prefix = prefixes.entry((part.start.round, *author)).or_default();
        prefix.truncate(part.start.offset as usize);
        prefix.extend_from_slice(&part.bytes);
    }
    prefixes.values().flat_map(|prefix| decode_inline_submissions(prefix)).collect()
}
