//! The conditions under which a validator may vote for a restart.
//!
//! A quorum has synced every receipted submission and every committed operation, and has voted for
//! every certified checkpoint. So it shares an honest validator with the signers of a manifest, and
//! these checks make that one refuse a migration that omits any of them.

use std::collections::BTreeSet;

use proofledger_types::{
    CheckpointIndex, EpochIdentity, Handover, OrderedSubmission, RestartKind, is_unlimited_grace,
};

use crate::error::Result;
use crate::knowledge::get_epoch_order;
use crate::unordered::{describe_submission, get_sequence, hash_operation};
use crate::{Base, ChainKnowledge, HeldEvidence, PeriodPosition, ReplayedLog, RestartError};

/// What the operator of one validator states about a recovery.
#[derive(Clone, Default)]
pub struct Confirmation {
    /// The last checkpoint of the base.
    pub checkpoint: Option<CheckpointIndex>,
    /// The newest signed checkpoint that the operator gives up.
    pub abandoned_checkpoint: Option<CheckpointIndex>,
    /// Its certificates must be of the continued history.
    pub held: HeldEvidence,
    /// What the validator's machine shows, with `held`. [`crate::commands::OpenBundle`] collects it.
    pub known: ChainKnowledge,
    /// The operator gives up the committee changes after the base.
    pub abandons_committee: bool,
}

impl Confirmation {
    /// Fails unless the operator gives up the signed checkpoint `index`, which the history through
    /// checkpoint `base` lacks.
    pub(crate) fn check_abandonment(
        &self,
        index: CheckpointIndex,
        base: CheckpointIndex,
    ) -> Result<()> {
        if self.abandoned_checkpoint >= Some(index) {
            return Ok(());
        }
        Err(RestartError::AbandonedCheckpoint { index, base })
    }
}

impl Base {
    /// Fails unless the validator whose directory is `log` may vote for this restart.
    ///
    /// A certificate of `confirmation` that precedes the bundle's snapshot is not checked, because
    /// that needs the history.
    pub fn check_log(&self, log: &ReplayedLog, confirmation: &Confirmation) -> Result<()> {
        let actual = self.restart.incarnation.generation;
        let known = log.generation.max(confirmation.known.generation);
        if actual <= known {
            return Err(RestartError::UsedGeneration { actual, known });
        }
        self.check_same_history(log)?;
        match self.restart.kind {
            RestartKind::Migration => self.check_migration(log, &confirmation.known)?,
            RestartKind::Recovery => self.check_recovery(log, confirmation)?,
        }
        self.check_submissions(log)
    }

    fn check_same_history(&self, log: &ReplayedLog) -> Result<()> {
        let index = log.export.commit_index.min(self.replayer.get_commit_index());
        let digests = log.commit_digests.get(&index).zip(self.replayer.commit_digests.get(&index));
        let is_abandoned = log.cutoffs.iter().any(|cutoff| {
            let (mut headers, checkpoints) =
                (self.decided_headers.iter(), &self.replayer.checkpoints);
            headers.any(|(epoch, header)| cutoff.abandons_block(*epoch, header))
                || checkpoints.values().any(|checkpoint| cutoff.abandons_checkpoint(checkpoint))
        });
        // The checkpoints of an abandoned history can all precede the bundle's snapshot.
        let chain = &self.replayer.chain;
        let is_own_abandoned = log.replayer.checkpoints.values().any(|checkpoint| {
            chain.check_history(checkpoint).is_err()
                || self.cutoffs.iter().any(|cutoff| cutoff.abandons_checkpoint(checkpoint))
        });
        let has_other_handover =
            log.export.handovers.iter().any(|Handover { certified, .. }| {
                certified.checkpoint.index <= self.get_checkpoint_index()
                    && chain
                        .iter_handovers()
                        .all(|known| known.certified.checkpoint != certified.checkpoint)
            });
        if is_abandoned
            || is_own_abandoned
            || has_other_handover
            || digests.is_some_and(|(own, replayed)| own != replayed)
        {
            return Err(RestartError::ConflictingHistory);
        }
        Ok(())
    }

    /// Fails if `known` shows that the chain has continued beyond the base of a migration.
    pub(crate) fn check_latest_state(&self, known: &ChainKnowledge) -> Result<()> {
        let own = self.epoch().epoch_identity();
        // A vote for a manifest with the same committee shows nothing, because the votes may be split.
        let is_entered = |epoch: &&EpochIdentity| {
            epoch.generation == own.generation || epoch.committee_digest != own.committee_digest
        };
        let certified = known.last_handover.iter().map(|(epoch, _)| epoch);
        let mut epochs = known.epochs.iter().filter(is_entered).chain(certified);
        if let Some(later) = epochs.find(|epoch| get_epoch_order(epoch) > get_epoch_order(&own)) {
            let (epoch, generation) = (later.epoch, later.generation);
            return Err(RestartError::StaleBase(format!(
                "epoch {epoch} of generation {generation}"
            )));
        }
        let PeriodPosition { generation, period } = known.period;
        if known.period > self.get_position() {
            return Err(RestartError::StaleBase(format!(
                "period {period} of generation {generation}"
            )));
        }
        Ok(())
    }

    fn check_migration(&self, log: &ReplayedLog, known: &ChainKnowledge) -> Result<()> {
        if !log.is_intact {
            return Err(RestartError::LostDisk);
        }
        let (own, base) = (log.export.commit_index, self.replayer.get_commit_index());
        if own > base {
            return Err(RestartError::OmittedCommit { own, base });
        }
        let (index, base) = (get_last_signed_index(log), self.get_checkpoint_index());
        if index > base {
            return Err(RestartError::OmittedCheckpoint { index, base });
        }
        self.check_latest_state(known)?;
        // After split votes, the directory itself has the manifest that the key has applied.
        if known.generation > log.generation {
            return Err(RestartError::StaleBase(format!("generation {}", known.generation)));
        }
        Ok(())
    }

    fn check_recovery(&self, log: &ReplayedLog, confirmation: &Confirmation) -> Result<()> {
        let base = self.get_checkpoint_index();
        // Clients that know a later committee accept no manifest of the base's.
        let own = self.epoch().epoch_identity();
        let is_later = |known: &EpochIdentity| get_epoch_order(known) > get_epoch_order(&own);
        let is_later_committee = |known: &EpochIdentity| {
            is_later(known) && known.committee_digest != own.committee_digest
        };
        let known = confirmation.known.epochs.iter().copied();
        let mut known = known.chain([log.chain.latest_epoch().epoch_identity()]);
        if let Some(known) = known.find(is_later_committee)
            && !(confirmation.abandons_committee && is_unlimited_grace(self.grace_rounds))
        {
            return Err(RestartError::AbandonedCommittee { epoch: known.epoch, base });
        }
        let first_index = self.replayer.checkpoints.keys().next().copied().unwrap_or_default();
        let absent = confirmation.held.certificates.iter().filter(|certificate| {
            certificate.index >= first_index && self.replayer.find_checkpoint(certificate).is_none()
        });
        let own_index = Some(get_last_signed_index(log)).filter(|&index| index > base);
        if let Some(index) = absent.map(|certificate| certificate.index).chain(own_index).max() {
            confirmation.check_abandonment(index, base)?;
        }
        if let Some((known, index)) = confirmation.known.last_handover
            && is_later(&known)
            && !(confirmation.abandons_committee && is_later_committee(&known))
            && confirmation.abandoned_checkpoint < Some(index)
        {
            let (epoch, generation) = (known.epoch, known.generation);
            return Err(RestartError::AbandonedHandover { epoch, generation, index });
        }
        if confirmation.checkpoint != Some(base) {
            return Err(RestartError::UnconfirmedBase(base));
        }
        let handovers = log.export.handovers.iter().map(|handover| &handover.certified.checkpoint);
        let checkpoints = log.replayer.checkpoints.values().chain(handovers);
        let positions = checkpoints.map(PeriodPosition::from_checkpoint);
        self.check_known_period(positions.fold(confirmation.known.period, Ord::max))?;
        let index = confirmation.known.last_bare_index;
        if index > base && !self.may_have_lost_period() {
            return Err(RestartError::UnknownPeriod(index));
        }
        Ok(())
    }

    /// Fails if `log` holds a submission that would change the base, or an operation that competes for
    /// a sequence number without the bundle's knowledge.
    fn check_submissions(&self, log: &ReplayedLog) -> Result<()> {
        let ledger = self.replayer.executor.ledger().read();
        let bodies = self.applied.relevant.iter().map(|submission| &submission.body);
        let known_operations: BTreeSet<_> =
            bodies.filter(|body| get_sequence(body).is_some()).map(hash_operation).collect();
        let is_omitted = |submission: &OrderedSubmission| {
            let sequence = get_sequence(&submission.body);
            if sequence.is_some_and(|sequence| self.used_sequences.contains(&sequence)) {
                !known_operations.contains(&hash_operation(&submission.body))
                    && ledger.is_authentic(submission)
            } else {
                ledger.is_applicable(submission)
            }
        };
        let mut omitted = log.export.list_submissions(log.chain.latest_epoch().config());
        omitted.retain(is_omitted);
        omitted.first().map_or(Ok(()), |first| {
            let example = describe_submission(&first.body);
            Err(RestartError::OmittedSubmissions { count: omitted.len(), example })
        })
    }
}

/// Returns the last checkpoint that the validator can have voted for, or knows as certified.
fn get_last_signed_index(log: &ReplayedLog) -> CheckpointIndex {
    let handover = log.export.handovers.last().map(|handover| handover.certified.checkpoint.index);
    handover.unwrap_or_default().max(log.get_checkpoint_index()).max(log.shown_index)
}
