//! Observes what validators send, store and answer, and checks it against the promises.

mod amounts;
mod announcements;
mod blocks;
mod epochs;
mod evidence;
mod finality;
mod lag;
mod order;
mod penalties;
mod reference;
mod restart;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use proofledger_consensus::{Block, Commit};
use proofledger_types::api::{ItemResult, Rejection, SubmitResponse};
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, CommitSummary};

use crate::disk::ArchiveWrite;
use crate::violation::Checked;
use crate::{Counter, Report, Schedule};
use amounts::Amounts;
use blocks::BlockChecker;
pub use evidence::{Admitted, EvidenceChecker};
use finality::ItemKey;
pub use lag::Health;
use lag::LagChecker;
pub use order::{ReferenceOrder, ReferencePayload};
use penalties::PenaltyChecker;
pub use reference::{ReferenceLedger, RestartInputs};
use restart::Savepoint;

/// Checks the history of one incarnation, from genesis.
#[derive(Clone)]
pub struct Checker<'a> {
    schedule: &'a Schedule,
    pub chain: Arc<Chain>,
    pub incarnation: Incarnation,
    /// The state at genesis and after each record.
    savepoints: Vec<Rc<Savepoint>>,
    /// The amounts at genesis and after each record.
    amounts: Vec<Amounts>,
    /// The last checkpoint with a certificate.
    pub certified_index: CheckpointIndex,
    /// The base of the migration that has ended this history.
    last_certifiable_index: Option<CheckpointIndex>,
    commits: BTreeMap<CommitIndex, Arc<Commit>>,
    commit_digests: BTreeMap<CommitIndex, Digest>,
    /// The author of each block, and then of each fragment, of each commit.
    commit_authors: BTreeMap<CommitIndex, Vec<ValidatorId>>,
    payloads: BTreeMap<CommitIndex, ReferencePayload>,
    summaries: BTreeMap<CommitIndex, CommitSummary>,
    last_commit_indexes: BTreeMap<EpochIndex, CommitIndex>,
    ordered_positions: BTreeSet<(Round, ValidatorId)>,
    /// The encodings of the certificates that have passed verification.
    valid_certificates: BTreeSet<Vec<u8>>,
    penalties: PenaltyChecker,
    /// The challenges whose extent some validator has stored.
    stored_extents: BTreeSet<ChallengeId>,
    /// The items that an honest validator has rejected for a final reason, with the last commit by then.
    rejected_items: BTreeMap<(ItemKey, Option<Digest>), (Rejection, CommitIndex)>,
    /// The round of the last leader that any validator has committed.
    pub leader_round: Round,
    pub order: ReferenceOrder,
    pub evidence: EvidenceChecker,
    pub ledger: ReferenceLedger,
    pub blocks: BlockChecker,
    pub lag: LagChecker,
    pub report: Report,
}

impl<'a> Checker<'a> {
    pub fn new(schedule: &'a Schedule, chain: Arc<Chain>, registry: &Registry) -> Self {
        let validators = schedule.iter_hosts();
        let byzantine = validators.filter(|&validator| !schedule.is_honest(validator));
        let mut checker = Self {
            schedule,
            incarnation: Incarnation::from_chain_id(chain.id()),
            savepoints: Vec::new(),
            amounts: vec![Amounts::new(registry)],
            certified_index: CheckpointIndex(0),
            last_certifiable_index: None,
            commits: BTreeMap::new(),
            order: ReferenceOrder::new(byzantine.collect()),
            evidence: EvidenceChecker::new(schedule, chain.clone()),
            payloads: BTreeMap::new(),
            commit_digests: BTreeMap::new(),
            commit_authors: BTreeMap::new(),
            summaries: BTreeMap::new(),
            last_commit_indexes: BTreeMap::new(),
            ordered_positions: BTreeSet::new(),
            valid_certificates: BTreeSet::new(),
            penalties: PenaltyChecker::default(),
            stored_extents: BTreeSet::new(),
            rejected_items: BTreeMap::new(),
            leader_round: Round(0),
            ledger: ReferenceLedger::new(chain.clone(), registry),
            blocks: BlockChecker::default(),
            lag: LagChecker::default(),
            report: Report::default(),
            chain,
        };
        checker.save_state();
        checker
    }

    /// Byzantine validators falsify only what they send, so their commits are checked too.
    pub fn check_commit(
        &mut self,
        validator: ValidatorId,
        commit: &Arc<Commit>,
        epoch: EpochIndex,
    ) -> Checked {
        let (index, digest) = (commit.index, commit.compute_digest());
        let expected = self.record_commit(commit, epoch)?;
        ensure!(
            Agreement,
            digest == expected,
            "validator {validator} has digest {digest} for commit {index}, expected {expected}"
        );
        if self.schedule.is_honest(validator) {
            self.lag.record_commit(
                self.chain.get_epoch(epoch).expect("a validator has stored the handover").roster(),
                validator,
                index,
                self.blocks.get_epoch_round(epoch),
            );
        }
        Ok(())
    }

    /// Returns the digest of the first commit with the same index.
    fn record_commit(&mut self, commit: &Arc<Commit>, epoch: EpochIndex) -> Checked<Digest> {
        self.check_commit_epoch(commit, epoch)?;
        if !self.commit_digests.contains_key(&commit.index) {
            self.add_commit(commit, epoch)?;
        }
        Ok(*self.commit_digests.entry(commit.index).or_insert_with(|| commit.compute_digest()))
    }

    fn add_commit(&mut self, commit: &Arc<Commit>, epoch: EpochIndex) -> Checked {
        let epoch = self.chain.get_epoch(epoch).expect("a validator has stored the handover");
        let (payload, counters) =
            (self.order.apply_commit(epoch, commit)?, &mut self.report.counters);
        self.leader_round = commit.leader().round();
        for block in &commit.blocks {
            let is_conflicting =
                !self.ordered_positions.insert((block.round(), epoch.get_id(block.author())));
            counters.add(Counter::OrderedEquivocations, is_conflicting.into());
        }
        counters.add(Counter::OrderedFragments, payload.fragments.len() as u64);
        let is_saturated = epoch.roster().exceeds_one_third(payload.saturated_stake);
        counters.add(Counter::SaturatedCommits, is_saturated.into());
        let is_backlog = |fragment: &Arc<Fragment>| {
            let author = epoch.get_id(fragment.author);
            fragment.is_delayed
                && self.schedule.is_honest(author)
                && payload.cleared_rounds[author.to_usize()] <= payload.settled_round
        };
        if payload.fragments.iter().any(is_backlog) {
            self.lag.record_backlog(epoch.index(), self.leader_round);
        }
        let authors = commit.blocks.iter().map(|block| block.author());
        let authors = authors.chain(payload.fragments.iter().map(|fragment| fragment.author));
        self.commit_authors
            .insert(commit.index, authors.map(|author| epoch.get_id(author)).collect());
        self.ledger.unapplied_commits.push_back((commit.clone(), payload.clone()));
        self.evidence.record_commit(epoch.index(), commit.index, &payload);
        self.payloads.insert(commit.index, payload);
        self.commits.insert(commit.index, commit.clone());
        Ok(())
    }

    /// Checks the fragments that a validator logs as those of commit `index`.
    pub fn check_payload(&self, index: CommitIndex, fragments: &[Arc<Fragment>]) -> Checked {
        let [actual, expected] = [fragments, &self.payloads[&index].fragments]
            .map(|fragments| Vec::from_iter(fragments.iter().map(|fragment| fragment.digest())));
        ensure!(
            Agreement,
            actual == expected,
            "commit {index} orders the fragments {actual:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// Checks a promise that has left `witness`.
    pub fn check_promise(&mut self, witness: ValidatorId, digest: Digest) -> Checked {
        let Some(fragment) = self.order.find_fragment(digest) else {
            let is_honest = self.schedule.is_honest(witness);
            ensure!(Coverage, !is_honest, "validator {witness} promises the unlogged {digest}");
            return Ok(());
        };
        self.evidence.check_promise(witness, fragment, &mut self.report.counters)
    }

    /// Records what a block that its author logs has cleared.
    pub fn record_own_block(&mut self, epoch: &Epoch, block: &Block) {
        let cleared_round = order::read_stream_header(epoch, block).cleared_round;
        self.evidence.record_cleared(epoch.get_id(block.author()), (epoch.index(), cleared_round));
    }

    pub fn check_summary(&mut self, summary: &CommitSummary) -> Checked {
        for &block_index in &summary.ignored_blocks {
            let author = self.commit_authors[&summary.index].get(block_index as usize);
            ensure!(
                Validity,
                author.is_some_and(|&author| !self.schedule.is_honest(author)),
                "commit {} ignored block {block_index}, by the honest author {author:?}",
                summary.index
            );
        }
        let expected = self.summaries.entry(summary.index).or_insert_with(|| {
            self.report.counters.add(Counter::IgnoredBlocks, summary.ignored_blocks.len() as u64);
            summary.clone()
        });
        ensure!(
            Agreement,
            summary == expected,
            "a validator has {summary:?}, expected {expected:?}"
        );
        Ok(())
    }

    pub fn check_archive_command(
        &mut self,
        command: ArchiveCommand,
    ) -> Checked<Option<ArchiveWrite>> {
        Ok(Some(match command {
            // Only the API reads them.
            ArchiveCommand::AddChallengeCustomers { .. } => return Ok(None),
            ArchiveCommand::AddExtent(extent) => {
                let is_valid = extent.proof.verify(extent.content, extent.extent_index).is_some();
                ensure!(Verdict, is_valid, "a validator stores the invalid {extent:?}");
                self.stored_extents.insert(extent.challenge);
                return Ok(None);
            }
            ArchiveCommand::AddRecord(record) => ArchiveWrite::Record(self.check_record(*record)?),
            ArchiveCommand::AddCertificate { certificate, timing } => {
                self.check_certificate(&certificate)?;
                // The votes for a manifest are in no block.
                let record = self.report.records.get(certificate.index.0 as usize - 1);
                let is_manifest = record.is_some_and(|it| it.checkpoint.get_restart().is_some());
                if let Some(timing) = timing.filter(|_| !is_manifest) {
                    let epoch = self.chain.find_certifying_epoch(certificate.index).index();
                    self.lag.record_certificate(certificate.index, (epoch, timing.certified_round));
                }
                ArchiveWrite::Certificate(certificate)
            }
            ArchiveCommand::SaveSnapshot(snapshot) => ArchiveWrite::Snapshot(snapshot),
            ArchiveCommand::Sync => ArchiveWrite::Sync,
        }))
    }

    /// Returns the agreed record, which equals `record`.
    fn check_record(&mut self, record: CheckpointRecord) -> Checked<Arc<CheckpointRecord>> {
        let index = record.checkpoint.index;
        if let Some(expected) = self.report.records.get(index.0 as usize - 1) {
            ensure!(
                Agreement,
                record == **expected,
                "a validator has {record:?}, expected {expected:?}"
            );
            return Ok(expected.clone());
        }
        let uncounted = self.ledger.check_record(&record)?;
        self.check_finality()?;
        self.check_amounts(&record)?;
        for extent in record.details.chunks.iter().flat_map(DetailChunk::get_extents) {
            let is_missed = uncounted.challenges.iter().any(|it| it.challenge == extent.challenge);
            let is_stored = self.stored_extents.contains(&extent.challenge);
            // An extent can count in a manifest, whose archive commands the checker does not see.
            let is_restarted = record.checkpoint.get_incarnation().generation > 0;
            ensure!(
                Verdict,
                is_missed != is_stored || is_restarted,
                "no validator stores {extent:?}, or it is missed"
            );
            self.report.counters.add(Counter::ClosedExtents, 1);
            self.report.counters.add(Counter::MissedExtents, is_missed.into());
        }
        let filed_count = std::mem::take(&mut self.ledger.filed_other_count);
        self.report.counters.add(Counter::FiledOtherChallenges, filed_count);
        for customer in self.ledger.limited_customers.drain(..) {
            let counter = match customer {
                CustomerId(0) => Counter::LimitedChallenges,
                _ => Counter::LimitedOtherChallenges,
            };
            self.report.counters.add(counter, 1);
        }
        let (round, closed_round) = (record.checkpoint.round, record.checkpoint.get_closed_round());
        let (period, deadline_round) = (self.ledger.period, self.ledger.deadline_round);
        tracing::debug!(%round, %closed_round, period, %deadline_round, "a new checkpoint");
        let proofs =
            uncounted.proofs.iter().map(|&(slot, period, _)| Obligation::Proof { slot, period });
        let responses = uncounted.challenges.iter();
        let responses = responses.map(|miss| Obligation::Response { challenge: miss.challenge });
        let payload = &self.payloads[&record.checkpoint.commit_index];
        let missed = Vec::from_iter(proofs.chain(responses));
        self.evidence.check_misses(&record.checkpoint, payload, &missed)?;
        self.evidence.check_releases(&self.ledger, record.checkpoint.commit_index, &missed)?;
        let load = &self.schedule.load;
        let proof = uncounted.proofs.iter().find(|&&(.., provider)| load.uses_sdk(provider));
        let response = uncounted.challenges.iter().find(|miss| load.uses_sdk(miss.provider));
        ensure!(
            Punctuality,
            proof.is_none(),
            "the SDK missed the (slot, period, provider) {proof:?}"
        );
        ensure!(Punctuality, response.is_none(), "the SDK missed {response:?}");
        self.penalties.check_slashes(
            &record,
            self.ledger.announcements.index,
            self.chain.genesis_epoch().limits().slashes_per_checkpoint,
        )?;
        self.penalties.add_misses(&record, uncounted)?;
        let previous =
            self.report.records.last().map(|last| last.checkpoint.get_postponed_rounds());
        let shift = record.checkpoint.get_postponed_rounds().checked_sub(previous.unwrap_or(0));
        ensure!(
            Verdict,
            shift.is_some(),
            "checkpoint {index} moves the deadline to an earlier round"
        );
        self.report.counters.add(Counter::PostponedRounds, shift.unwrap_or(0));
        self.report.counters.add(Counter::Slashes, record.slashes.len() as u64);
        let record = Arc::new(record);
        self.report.records.push(record.clone());
        self.save_state();
        Ok(record)
    }

    /// Checks the checkpoint from which a validator serves certified statuses.
    pub fn check_view(&mut self, certified: &CertifiedCheckpoint) -> Checked {
        let checkpoint = &certified.checkpoint;
        let is_agreed =
            self.report.records.iter().rev().any(|record| record.checkpoint == *checkpoint);
        ensure!(Agreement, is_agreed, "a validator serves the unknown {checkpoint:?}");
        self.check_certificate(&certified.certificate)
    }

    fn check_certificate(&mut self, certificate: &Certificate) -> Checked {
        if self.valid_certificates.insert(encode(certificate)) {
            let result =
                self.chain.find_certifying_epoch(certificate.index).verify_certificate(certificate);
            ensure!(
                Certificate,
                result.is_ok(),
                "a validator accepted {certificate:?}: {result:?}"
            );
            let (index, base) = (certificate.index, self.last_certifiable_index);
            ensure!(
                OneHistoryPerIncarnation,
                base.is_none_or(|base| index <= base),
                "checkpoint {index} is certified, but a migration continues from {base:?}"
            );
            self.certified_index = index.max(self.certified_index);
        }
        Ok(())
    }

    /// `must_decide` requires a request with one deadline. Otherwise a batch can expire, and
    /// leave an item undecided, before that item's own deadline.
    pub fn check_response(
        &mut self,
        validator: ValidatorId,
        response: &SubmitResponse,
        must_decide: bool,
    ) -> Checked {
        if !self.schedule.is_honest(validator) {
            return Ok(());
        }
        let is_undecided =
            response.results.contains(&ItemResult::Rejected { reason: Rejection::Undecided });
        ensure!(
            Resubmission,
            !(is_undecided && must_decide) || self.schedule.loses_disk(validator),
            "validator {validator} dropped an admitted proof before its deadline"
        );
        let Some(receipt) = &response.receipt else { return Ok(()) };
        ensure!(
            Receipt,
            receipt.verify(&self.chain).is_ok(),
            "{receipt:?} has an invalid signature"
        );
        self.report.counters.add(Counter::ReceiptedObligations, receipt.obligations.len() as u64);
        self.penalties.check_receipt(receipt)
    }

    /// Returns the encoded size of the commits after `evaluated_index` with their fragments, up to
    /// what the limits of catch-up let a validator hold.
    pub fn count_fetchable_bytes(&self, evaluated_index: CommitIndex) -> u64 {
        let byte_counts = self.commits.range(evaluated_index + 1..).map(|(index, commit)| {
            let fragments = self.payloads[index].fragments.iter();
            encode(commit).len() + fragments.map(|fragment| fragment.count_bytes()).sum::<usize>()
        });
        let limits = &self.schedule.limits;
        let max_bytes =
            limits.catch_up_ranges * limits.blob_chunk_bytes + limits.catch_up_backlog_bytes;
        byte_counts.sum::<usize>().min(max_bytes) as u64
    }

    /// `fetched_bytes` is the encoded size of what a catch-up may hold in addition. Decoded commits
    /// take about 1.4 times that.
    pub fn check_heap(
        &mut self,
        validator: ValidatorId,
        heap_bytes: u64,
        fetched_bytes: u64,
    ) -> Checked {
        if self.schedule.is_honest(validator) {
            let limit = self.schedule.max_heap_bytes + fetched_bytes * 3 / 2;
            ensure!(
                Memory,
                heap_bytes <= limit,
                "validator {validator} holds {heap_bytes} bytes, but max_heap_bytes and its catch-up allow {limit}"
            );
            self.report.max_heap_bytes = self.report.max_heap_bytes.max(heap_bytes);
        }
        Ok(())
    }
}
