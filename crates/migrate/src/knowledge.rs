//! What one machine knows of the chain, from its key records, handovers and certificates.
//!
//! A data directory can be older than all of these, so no command decides from the directory alone.

use anyhow::{Context, Result};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, CheckpointIndex, EpochIdentity, Handover,
    VerificationError,
};

use crate::PeriodPosition;
use crate::commands::ValidatorFiles;
use crate::voted_period::read_last_vote;

/// What the files of `--certificate` hold. Nothing in it is trusted.
#[derive(Clone, Default)]
pub struct HeldEvidence {
    /// Every certificate, also those of `checkpoints`.
    pub certificates: Vec<Certificate>,
    pub checkpoints: Vec<CertifiedCheckpoint>,
    /// Lists of consecutive handovers.
    pub handovers: Vec<Vec<Handover>>,
}

/// How far the chain is known to have come.
#[derive(Clone, Debug, Default)]
pub struct ChainKnowledge {
    /// The highest generation that has a certificate, a vote or an applied manifest.
    pub generation: u32,
    /// The last period that a key or a quorum has signed in.
    pub period: PeriodPosition,
    /// The epochs that a key has voted in or for, and the latest that each certified source shows.
    pub epochs: Vec<EpochIdentity>,
    /// The latest epoch that a handover starts, with the checkpoint that precedes it.
    pub last_handover: Option<(EpochIdentity, CheckpointIndex)>,
    /// The highest index of a certificate without its checkpoint, whose period is therefore unknown.
    pub last_bare_index: CheckpointIndex,
}

/// Returns a key that orders epochs as a validator can enter them.
pub(crate) fn get_epoch_order(identity: &EpochIdentity) -> impl Ord + use<> {
    (identity.generation, identity.epoch)
}

impl ChainKnowledge {
    /// Joins the key records of `validators`, `held`, and `stored_handovers`, which are the lists of a
    /// genesis file, a directory or a bundle. Only the genesis of `chain` is used.
    ///
    /// # Errors
    /// If a key record is damaged, or if anything else cannot be authenticated.
    pub fn collect(
        chain: &Chain,
        validators: &[ValidatorFiles],
        stored_handovers: &[&[Handover]],
        held: &HeldEvidence,
    ) -> Result<Self> {
        let mut known = Self::default();
        for validator in validators {
            known.generation = known.generation.max(validator.read_generation()?);
            if let Some((position, epoch)) = read_last_vote(&validator.get_period_file())? {
                known.add_position(position);
                known.add_epoch(epoch);
            }
        }

        // The lists can be of different histories, so each gets a chain of its own.
        let mut chains = vec![chain.clone_at_genesis()];
        let held_handovers = held.handovers.iter().map(Vec::as_slice);
        for handovers in stored_handovers.iter().copied().chain(held_handovers) {
            let Some(last) = handovers.last() else { continue };
            let extended = check_with_any(&chains, |chain| {
                let extended = chain.clone_with_addresses();
                extended.add_handovers(handovers).map(|()| extended)
            });
            let extended = extended.with_context(|| {
                format!("cannot authenticate the handovers to epoch {}", last.next_epoch.index)
            })?;
            known.add_chain(&extended);
            chains.push(extended);
        }

        let describe_failure = |index| {
            format!(
                "the certificate for checkpoint {index} is invalid, or is of a committee that no \
                 handover here shows. Add a file with its handovers to --certificate, such as the output \
                 of `proofledger update-genesis`. If there is none, omit it, and prepare with \
                 --lost-periods and a --generation above that of the certificate"
            )
        };
        for certified in &held.checkpoints {
            check_with_any(&chains, |chain| certified.authenticate(chain))
                .with_context(|| describe_failure(certified.certificate.index))?;
            let signed = certified.successors.last().unwrap_or(&certified.checkpoint);
            known.generation = known.generation.max(signed.get_incarnation().generation);
            known.add_position(PeriodPosition::from_checkpoint(signed));
            known.add_epoch(chain.genesis_epoch().identify_checkpoint(signed));
        }
        for certificate in &held.certificates {
            if held.checkpoints.iter().all(|certified| certified.certificate != *certificate) {
                check_with_any(&chains, |chain| certificate.verify(chain))
                    .with_context(|| describe_failure(certificate.index))?;
                known.last_bare_index = known.last_bare_index.max(certificate.index);
            }
        }
        Ok(known)
    }

    pub(crate) fn add_position(&mut self, position: PeriodPosition) {
        self.period = self.period.max(position);
        self.generation = self.generation.max(position.generation);
    }

    fn add_epoch(&mut self, epoch: EpochIdentity) {
        self.generation = self.generation.max(epoch.generation);
        self.epochs.push(epoch);
    }

    fn add_chain(&mut self, chain: &Chain) {
        let Some(handover) = chain.iter_handovers().next_back() else { return };
        let (epoch, closing) =
            (chain.latest_epoch().epoch_identity(), &handover.certified.checkpoint);
        self.add_epoch(epoch);
        self.add_position(PeriodPosition::from_checkpoint(closing));
        let handovers = self.last_handover.into_iter().chain([(epoch, closing.index)]);
        self.last_handover = handovers.max_by_key(|(epoch, _)| get_epoch_order(epoch));
    }
}

/// Returns the first success of `check`, or else its error for the last of `chains`.
fn check_with_any<T>(
    chains: &[Chain],
    check: impl Fn(&Chain) -> Result<T, VerificationError>,
) -> Result<T, VerificationError> {
    let (last, others) = chains.split_last().expect("the chain of genesis is always there");
    others.iter().find_map(|chain| check(chain).ok()).map_or_else(|| check(last), Ok)
}
