//! The conditions under which a validator may vote for a restart.
//!
//! A quorum has synced every receipted submission and every committed operation, and has voted for
//! every certified checkpoint. So it shares an honest validator with the signers of a manifest, and
//! these checks make that one refuse a migration that omits any of them.

use std::collections::BTreeSet;

use proofledger_types::{
    Certificate, CheckpointIndex, EpochIdentity, Handover, OrderedSubmission, RestartKind,
    is_unlimited_grace,
};

use crate::error::Result;
use crate::unordered::{describe_submission, get_sequence, hash_operation};
use crate::{Base, PeriodPosition, ReplayedLog, RestartError};

/// What the operator of one validator states about a recovery.
#[derive(Clone, Default)]
pub struct Confirmation {
    /// The last checkpoint of the base.
    pub checkpoint: Option<CheckpointIndex>,
    /// The newest signed checkpoint that the operator gives up.
    pub abandoned_checkpoint: Option<CheckpointIndex>,
    /// Authentic certificates that the continued history must contain.
    pub certificates: Vec<Certificate>,
    /// The highest generation of the checkpoints that those certify.
    pub known_generation: u32,
    /// The last period of those checkpoints.
    pub known_period: PeriodPosition,
    /// The latest epoch in the operator's genesis file, and that in the record beside the key.
    pub known_epochs: Vec<EpochIdentity>,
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
        let known = log.generation.max(confirmation.known_generation);
        if actual <= known {
            return Err(RestartError::UsedGeneration { actual, known });
        }
        self.check_same_history(log)?;
        match self.restart.kind {
            RestartKind::Migration => self.check_migration(log)?,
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

    fn check_migration(&self, log: &ReplayedLog) -> Result<()> {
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
        Ok(())
    }

    fn check_recovery(&self, log: &ReplayedLog, confirmation: &Confirmation) -> Result<()> {
        let base = self.get_checkpoint_index();
        // Clients that know a later committee accept no manifest of the base's.
        let own = self.epoch().epoch_identity();
        let is_later_committee = |known: &EpochIdentity| {
            (known.generation, known.epoch) > (own.generation, own.epoch)
                && known.committee_digest != own.committee_digest
        };
        let known = confirmation.known_epochs.iter().copied();
        let mut known = known.chain([log.chain.latest_epoch().epoch_identity()]);
        if let Some(known) = known.find(is_later_committee)
            && !(confirmation.abandons_committee && is_unlimited_grace(self.grace_rounds))
        {
            return Err(RestartError::AbandonedCommittee { epoch: known.epoch, base });
        }
        let first_index = self.replayer.checkpoints.keys().next().copied().unwrap_or_default();
        let absent = confirmation.certificates.iter().filter(|certificate| {
            certificate.index >= first_index && self.replayer.find_checkpoint(certificate).is_none()
        });
        let own_index = Some(get_last_signed_index(log)).filter(|&index| index > base);
        if let Some(index) = absent.map(|certificate| certificate.index).chain(own_index).max() {
            confirmation.check_abandonment(index, base)?;
        }
        if confirmation.checkpoint != Some(base) {
            return Err(RestartError::UnconfirmedBase(base));
        }
        let handovers = log.export.handovers.iter().map(|handover| &handover.certified.checkpoint);
        let checkpoints = log.replayer.checkpoints.values().chain(handovers);
        let positions = checkpoints.map(PeriodPosition::from_checkpoint);
        self.check_known_period(positions.fold(confirmation.known_period, Ord::max))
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
    handover.unwrap_or_default().max(log.get_checkpoint_index())
}
