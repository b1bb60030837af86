//! Checkpoints and the certificates over them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::{
    Bitmap, BlsSecretKey, BlsSignature, Chain, ChallengeId, CheckpointIndex, CheckpointLogs,
    CommitIndex, Digest, Epoch, EpochIdentity, EpochIndex, Incarnation, Obligation, Parameters,
    Period, ProtocolVersion, RecoveryPoint, Restart, Round, ScheduledUpgrade, Stake, ValidatorId,
    ValidatorIndex,
};

/// A period whose deadline passed at a checkpoint.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ClosedPeriod {
    pub period: Period,
    /// The period was announced with less than a quarter of its rounds left, so nothing was owed.
    pub is_void: bool,
    /// Slots with a lower identifier existed in the period.
    pub slot_count: u32,
}

/// Authenticates a state snapshot.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SnapshotSummary {
    /// The Merkle root of the snapshot's segments. Before protocol version 5, BLAKE3 of its bytes.
    pub state_digest: Digest,
    pub byte_count: u64,
}

/// What validators sign: a link of the hash chain of verdicts.
#[apply(json_type)]
#[derive(Default)]
pub struct Checkpoint {
    pub chain_id: Digest,
    pub index: CheckpointIndex,
    /// The digest of checkpoint `index - 1`, or the chain id for checkpoint 1.
    pub previous_digest: Digest,
    /// The checkpoint round. Before protocol version 3, it is the deadline of what closes here.
    pub round: Round,
    /// The first commit whose leader round is at least `round`.
    pub commit_index: CommitIndex,
    pub commit_digest: Digest,
    /// The leader round of that commit.
    pub commit_round: Round,
    /// Unix time of that commit. It lets clients detect stale answers and affects no verdict.
    pub commit_time_ms: u64,
    /// The period that is open after this checkpoint.
    pub period: Period,
    pub period_seed: Digest,
    pub closed_period: Option<ClosedPeriod>,
    /// The number of challenges committed since genesis. A provider's status is complete for these.
    pub challenge_count: u64,
    /// The first challenge whose deadline passes here.
    pub closed_challenge_start: ChallengeId,
    /// One past the last challenge whose deadline passes here.
    pub closed_challenge_end: ChallengeId,
    pub missing_proof_count: u32,
    pub missed_challenge_count: u32,
    /// The Merkle root over the verdict chunks of the obligations that close here.
    pub missing_root: Digest,
    /// The number of slashes since genesis.
    pub slash_count: u64,
    /// The digest of the slashes since the previous checkpoint.
    pub slashes_digest: Digest,
    pub provider_count: u32,
    /// The Merkle root over the status of every provider.
    pub provider_root: Digest,
    /// Present at snapshot checkpoints.
    pub snapshot: Option<SnapshotSummary>,
    /// Absent in protocol version 1, unless the checkpoint closes an epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extension: Option<CheckpointExtension>,
}

/// The end of a checkpoint's binary encoding. Its tag tells the format versions apart.
#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a value lives only while it is encoded or decoded")]
enum CheckpointTail {
    V1,
    V1WithSnapshot(SnapshotSummary),
    V2(CheckpointExtension),
    V2WithSnapshot(SnapshotSummary, CheckpointExtension),
    V3(Option<SnapshotSummary>, CheckpointExtension, CheckpointTiming),
    Recovered(
        Option<SnapshotSummary>,
        CheckpointExtension,
        Option<CheckpointTiming>,
        Vec<RecoveryPoint>,
    ),
    V5(Version5Tail),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Version5Tail {
    snapshot: Option<SnapshotSummary>,
    extension: CheckpointExtension,
    timing: Option<CheckpointTiming>,
    identity: EpochIdentity,
    restart: Option<Restart>,
    logs: Option<CheckpointLogs>,
}

impl CheckpointTail {
    fn new(snapshot: Option<SnapshotSummary>, extension: Option<CheckpointExtension>) -> Self {
        match (snapshot, extension) {
            (None, None) => Self::V1,
            (Some(snapshot), None) => Self::V1WithSnapshot(snapshot),
            (
                _,
                Some(
                    extension @ CheckpointExtension {
                        identity: Some(identity),
                        timing,
                        restart,
                        logs,
                        ..
                    },
                ),
            ) => Self::V5(Version5Tail { snapshot, extension, timing, identity, restart, logs }),
            (_, Some(extension)) if !extension.recovery_points.is_empty() => {
                let (timing, points) = (extension.timing, extension.recovery_points.clone());
                Self::Recovered(snapshot, extension, timing, points)
            }
            (_, Some(extension @ CheckpointExtension { timing: Some(timing), .. })) => {
                Self::V3(snapshot, extension, timing)
            }
            (None, Some(extension)) => Self::V2(extension),
            (Some(snapshot), Some(extension)) => Self::V2WithSnapshot(snapshot, extension),
        }
    }

    fn into_fields(self) -> io::Result<(Option<SnapshotSummary>, Option<CheckpointExtension>)> {
        Ok(match self {
            Self::V1 => (None, None),
            Self::V1WithSnapshot(snapshot) => (Some(snapshot), None),
            Self::V2(extension) => (None, Some(extension)),
            Self::V2WithSnapshot(snapshot, extension) => (Some(snapshot), Some(extension)),
            Self::V3(snapshot, extension, timing) => {
                (snapshot, Some(CheckpointExtension { timing: Some(timing), ..extension }))
            }
            Self::Recovered(.., points) if points.is_empty() => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "recovery_points is empty"));
            }
            Self::Recovered(snapshot, extension, timing, recovery_points) => {
                (snapshot, Some(CheckpointExtension { timing, recovery_points, ..extension }))
            }
            Self::V5(Version5Tail { snapshot, extension, timing, identity, restart, logs }) => {
                let identity = Some(identity);
                (
                    snapshot,
                    Some(CheckpointExtension { timing, identity, restart, logs, ..extension }),
                )
            }
        })
    }
}

/// Encodes the fields that all versions share, then the [`CheckpointTail`].
macro_rules! impl_checkpoint_encoding {
    ($($field:ident),*) => {
        impl BorshSerialize for Checkpoint {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                let Self { $($field,)* snapshot, extension } = self;
                $($field.serialize(writer)?;)*
                CheckpointTail::new(*snapshot, extension.clone()).serialize(writer)
            }
        }

        impl BorshDeserialize for Checkpoint {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                $(let $field = BorshDeserialize::deserialize_reader(reader)?;)*
                let (snapshot, extension) = CheckpointTail::deserialize_reader(reader)?.into_fields()?;
                Ok(Self { $($field,)* snapshot, extension })
            }
        }
    };
}

impl_checkpoint_encoding! {
    chain_id, index, previous_digest, round, commit_index, commit_digest, commit_round,
    commit_time_ms, period, period_seed, closed_period, challenge_count, closed_challenge_start,
    closed_challenge_end, missing_proof_count, missed_challenge_count, missing_root, slash_count,
    slashes_digest, provider_count, provider_root
}

/// The fields of a checkpoint that format version 1 lacks.
#[apply(wire_type)]
#[derive(Default)]
pub struct CheckpointExtension {
    /// The epoch whose committee certifies the checkpoint.
    pub epoch: EpochIndex,
    pub protocol_version: ProtocolVersion,
    /// The digest of the next `EpochDescriptor`, if this is the last checkpoint of `epoch`.
    pub next_epoch: Option<Digest>,
    /// The Merkle root over the detail chunks. Absent in protocol version 1.
    pub details_root: Option<Digest>,
    /// The number of openings seeded since genesis, which is the next `Opening::sequence`.
    pub opening_count: u64,
    pub scheduled_upgrade: Option<ScheduledUpgrade>,
    /// How far the deadline of `period`, and of every later period, has moved since genesis.
    pub postponed_rounds: u64,
    /// Present from protocol version 3.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<CheckpointTiming>,
    /// Where the chain continued after its latest recoveries. Only protocol version 4 has them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recovery_points: Vec<RecoveryPoint>,
    /// The identity of `epoch`, from protocol version 5.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<EpochIdentity>,
    /// Present in the closing checkpoint of a restart manifest.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart: Option<Restart>,
    /// Present with `identity`.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logs: Option<CheckpointLogs>,
}

/// Where deadlines stand at a checkpoint, from protocol version 3 on.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct CheckpointTiming {
    /// No later deadline has passed. It is below the checkpoint's `round` while deadlines wait.
    pub closed_round: Round,
    /// The rounds since genesis in which the network was saturated. They postpone challenges.
    pub saturated_rounds: u64,
    /// The leader round of the commit that opened `period`.
    pub period_opened_round: Round,
    /// The last deadline of `closed_period`.
    pub closed_period_deadline: Option<Round>,
}

impl Checkpoint {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v1/checkpoint", self)
    }

    pub fn get_epoch(&self) -> EpochIndex {
        self.extension.as_ref().map_or(EpochIndex(0), |extension| extension.epoch)
    }

    /// Returns the identity that a checkpoint has from protocol version 5 on.
    pub fn get_stated_identity(&self) -> Option<EpochIdentity> {
        self.extension.as_ref()?.identity
    }

    pub fn get_restart(&self) -> Option<Restart> {
        self.extension.as_ref()?.restart
    }

    /// Returns the incarnation whose history has this checkpoint. The closing checkpoint of a restart
    /// is the first of the new one, because the old one may have another with its index.
    pub fn get_incarnation(&self) -> Incarnation {
        let stated = self.get_stated_identity().map(|identity| identity.get_incarnation());
        (self.get_restart().map(|restart| restart.incarnation).or(stated))
            .unwrap_or(Incarnation::from_chain_id(self.chain_id))
    }

    /// Returns whether the fields belong to one format. JSON can combine others, which the digest
    /// would not cover.
    pub fn is_well_formed(&self) -> bool {
        self.extension.as_ref().is_none_or(|extension| match extension.identity {
            Some(identity) => {
                identity.epoch == extension.epoch && extension.recovery_points.is_empty()
            }
            None => extension.restart.is_none() && extension.logs.is_none(),
        })
    }

    pub fn get_protocol_version(&self) -> ProtocolVersion {
        self.extension.as_ref().map_or(1, |extension| extension.protocol_version)
    }

    pub fn get_opening_count(&self) -> u64 {
        self.extension.as_ref().map_or(self.challenge_count, |extension| extension.opening_count)
    }

    pub fn get_postponed_rounds(&self) -> u64 {
        self.extension.as_ref().map_or(0, |extension| extension.postponed_rounds)
    }

    pub fn get_timing(&self) -> Option<CheckpointTiming> {
        self.extension.as_ref()?.timing
    }

    /// Returns the round above which no deadline has passed.
    pub fn get_closed_round(&self) -> Round {
        self.get_timing().map_or(self.round, |timing| timing.closed_round)
    }

    pub fn get_saturated_rounds(&self) -> u64 {
        self.get_timing().map_or(0, |timing| timing.saturated_rounds)
    }

    /// Returns the leader round that opened `period`, or an upper bound before protocol version 3.
    pub fn get_period_opened_round(&self) -> Round {
        self.get_timing().map_or(self.commit_round, |timing| timing.period_opened_round)
    }

    /// Returns a lower bound on the deadline of `period`. A later checkpoint may postpone it.
    pub fn get_deadline_round(&self, parameters: &Parameters) -> Round {
        parameters.get_deadline_round(self.period).saturating_add(self.get_postponed_rounds())
    }

    pub fn get_next_epoch_digest(&self) -> Option<Digest> {
        self.extension.as_ref()?.next_epoch
    }
}

/// One validator's signature share. The signer is the author of the block that carries it.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Vote {
    pub index: CheckpointIndex,
    pub digest: Digest,
    pub share: BlsSignature,
}

impl Vote {
    pub fn sign(epoch: &Epoch, key: &BlsSecretKey, index: CheckpointIndex, digest: Digest) -> Self {
        Self { index, digest, share: epoch.sign_share(key, &hash_vote(epoch, index, digest)) }
    }
}

/// Returns the message that votes and certificates sign. It binds the index and the chain, so that
/// a replayed certificate cannot pass for evidence that a validator has diverged.
pub fn hash_vote(epoch: &Epoch, index: CheckpointIndex, digest: Digest) -> Digest {
    Digest::hash_value("proofledger/v1/vote", &(epoch.chain_id(), index, digest))
}

/// A quorum's signature over one checkpoint digest. It also covers every earlier checkpoint.
#[apply(wire_type)]
pub struct Certificate {
    pub index: CheckpointIndex,
    pub digest: Digest,
    /// One bit per validator.
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

/// The reason why a receipt, certificate, status or verdict is not authentic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("validator {0} is not in the committee")]
    UnknownValidator(ValidatorIndex),
    #[error("the receipt signature is not valid for validator {0} on this chain")]
    InvalidReceiptSignature(ValidatorId),
    #[error("validator {0} is not in the committee of the receipt's epoch")]
    UnknownReceiptSigner(ValidatorId),
    #[error("the signer bitmap has {actual} bytes, expected {expected}")]
    SignerBitmapLength { expected: usize, actual: usize },
    #[error("the signers hold stake {signed} of {total}, which is not more than 2/3")]
    NoQuorum { signed: Stake, total: Stake },
    #[error("the aggregate signature for checkpoint {0} is not valid")]
    InvalidAggregateSignature(CheckpointIndex),
    #[error("the checkpoint is from chain {actual}, but genesis describes chain {expected}")]
    WrongChain { expected: Digest, actual: Digest },
    #[error("checkpoint {0} does not have the digest that its successor or certificate names")]
    BrokenHashChain(CheckpointIndex),
    #[error("the Merkle path does not lead to the root in checkpoint {0}")]
    InvalidMerklePath(CheckpointIndex),
    #[error("checkpoint {index} does not decide {obligation}")]
    NotDecided { index: CheckpointIndex, obligation: Obligation },
    #[error("the verdicts or slashes do not match checkpoint {0}")]
    RecordMismatch(CheckpointIndex),
    #[error(
        "the checkpoint is from epoch {actual}, but the known handovers lead to epoch {expected}"
    )]
    WrongEpoch { expected: EpochIndex, actual: EpochIndex },
    #[error(
        "the signature is of generation {} (incarnation {:.12}), expected generation {} (incarnation {:.12})",
        actual.generation, actual.incarnation_id, expected.generation, expected.incarnation_id
    )]
    WrongIncarnation { expected: Incarnation, actual: Incarnation },
    #[error(
        "epoch {0} has another committee than the latest known epoch; its handovers are needed"
    )]
    UnknownCommittee(EpochIndex),
    #[error("the restart of generation {generation} has abandoned checkpoint {index}")]
    AbandonedCheckpoint { index: CheckpointIndex, generation: u32 },
    #[error("the committee of epoch {0} has been replaced")]
    ReplacedCommittee(EpochIndex),
    #[error("the genesis describes chain {actual}, not chain {expected}")]
    OtherGenesis { expected: Digest, actual: Digest },
    #[error("FORK: two incarnations have generation {0}")]
    Fork(u32),
    #[error(
        "the restart of generation {0} is not signed by the latest known committee. If the market \
         confirms that a recovery has abandoned that committee, stop this program, use a genesis file \
         without its handover, and delete committee-v1.json from a daemon's state directory"
    )]
    RetiredCommittee(u32),
    #[error("checkpoint {0} combines the fields of different formats")]
    MalformedCheckpoint(CheckpointIndex),
    #[error("checkpoint {0} does not hand over to the given epoch")]
    InvalidHandover(CheckpointIndex),
    #[error("the certified receipt is from epoch {actual}, expected epoch {expected}")]
    WrongReceiptEpoch { expected: EpochIndex, actual: EpochIndex },
    #[error("the promises for fragment {0} are not one valid signature per signer")]
    InvalidPromises(Digest),
    #[error("the certified receipt does not show the submission in fragment {0}")]
    InvalidSubmissionPath(Digest),
    #[error("the batch with first_sequence {0} lacks valid endorsements of more than 1/3 of stake")]
    InvalidEndorsements(u64),
}

impl Certificate {
    /// Checks that a quorum signed `digest` as checkpoint `index` of `chain`.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        chain.find_certifying_epoch(self.index).verify_certificate(self)
    }
}

/// A checkpoint with the proof that a quorum certified it.
#[apply(wire_type)]
pub struct CertifiedCheckpoint {
    pub checkpoint: Checkpoint,
    /// The checkpoints after it, up to the one that `certificate` signs. Usually empty.
    pub successors: Vec<Checkpoint>,
    pub certificate: Certificate,
}

impl CertifiedCheckpoint {
    /// Checks the certificate, and that no restart that `chain` knows has abandoned the checkpoint.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        self.authenticate(chain)?;
        chain.check_history(&self.checkpoint)
    }

    /// Checks only the certificate, against [`Chain::find_signing_epoch`].
    pub fn authenticate(&self, chain: &Chain) -> Result<(), VerificationError> {
        let (latest, checkpoint) = (chain.latest_epoch(), &self.checkpoint);
        latest.check_chain_id(checkpoint)?;
        let identity = latest.identify_checkpoint(checkpoint);
        let epoch = chain.find_signing_epoch(&identity)?;
        // A replaced committee must not certify what follows its last epoch.
        let successor = chain.find_certifying_epoch(self.certificate.index).epoch_identity();
        if successor.epoch > identity.epoch
            && successor.committee_digest != identity.committee_digest
        {
            return Err(VerificationError::WrongEpoch {
                expected: successor.epoch,
                actual: identity.epoch,
            });
        }
        epoch.verify_hash_chain(self)
    }
}

impl Epoch {
    /// Returns the validators in `signers` if they are a quorum of this epoch.
    pub(crate) fn check_quorum(
        &self,
        signers: &Bitmap,
    ) -> Result<Vec<ValidatorIndex>, VerificationError> {
        let (committee, (signers, signed)) = (self.committee(), self.list_signers(signers)?);
        if !committee.is_quorum(signed) {
            return Err(VerificationError::NoQuorum { signed, total: committee.total_stake() });
        }
        Ok(signers)
    }

    /// Returns the validators in the bitmap `signers`, and their stake.
    pub(crate) fn list_signers(
        &self,
        signers: &Bitmap,
    ) -> Result<(Vec<ValidatorIndex>, Stake), VerificationError> {
        let committee = self.committee();
        let (expected, actual) = (committee.size().div_ceil(8), signers.0.len());
        if expected != actual {
            return Err(VerificationError::SignerBitmapLength { expected, actual });
        }
        let signers: Vec<_> =
            signers.iter_ones().map(|index| ValidatorIndex(index as u16)).collect();
        if let Some(&unknown) = signers.iter().find(|&&signer| !committee.contains(signer)) {
            return Err(VerificationError::UnknownValidator(unknown));
        }
        let signed = signers.iter().map(|&signer| committee.get_stake(signer)).sum();
        Ok((signers, signed))
    }

    /// Checks that a quorum of this epoch signed `certificate`.
    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), VerificationError> {
        let signers = self.check_quorum(&certificate.signers)?;
        let message = hash_vote(self, certificate.index, certificate.digest);
        if !self.verify_aggregate(&signers, &message, &certificate.signature) {
            return Err(VerificationError::InvalidAggregateSignature(certificate.index));
        }
        Ok(())
    }

    /// Checks that `certified` is a checkpoint of this epoch.
    pub fn verify_checkpoint(
        &self,
        certified: &CertifiedCheckpoint,
    ) -> Result<(), VerificationError> {
        let (expected, actual) = (self.index(), certified.checkpoint.get_epoch());
        if expected != actual {
            return Err(VerificationError::WrongEpoch { expected, actual });
        }
        self.check_chain_id(&certified.checkpoint)?;
        self.check_identity(&self.identify_checkpoint(&certified.checkpoint))?;
        self.verify_hash_chain(certified)
    }

    /// Returns the stated or implied identity of the epoch of `checkpoint`, which is of this chain.
    pub fn identify_checkpoint(&self, checkpoint: &Checkpoint) -> EpochIdentity {
        (checkpoint.get_stated_identity())
            .unwrap_or(self.get_implied_identity(checkpoint.get_epoch()))
    }

    /// Checks the incarnation and the committee of `identity`, which has this epoch's index.
    pub fn check_identity(&self, identity: &EpochIdentity) -> Result<(), VerificationError> {
        let (expected, actual) =
            (self.epoch_identity().get_incarnation(), identity.get_incarnation());
        if expected != actual {
            return Err(VerificationError::WrongIncarnation { expected, actual });
        }
        if identity.committee_digest != self.epoch_identity().committee_digest {
            return Err(VerificationError::UnknownCommittee(identity.epoch));
        }
        Ok(())
    }

    fn check_chain_id(&self, checkpoint: &Checkpoint) -> Result<(), VerificationError> {
        let (expected, actual) = (self.chain_id(), checkpoint.chain_id);
        if expected != actual {
            return Err(VerificationError::WrongChain { expected, actual });
        }
        Ok(())
    }

    fn verify_hash_chain(&self, certified: &CertifiedCheckpoint) -> Result<(), VerificationError> {
        let mut checkpoints = std::iter::once(&certified.checkpoint).chain(&certified.successors);
        if let Some(malformed) = checkpoints.find(|checkpoint| !checkpoint.is_well_formed()) {
            return Err(VerificationError::MalformedCheckpoint(malformed.index));
        }
        let mut last = &certified.checkpoint;
        for successor in &certified.successors {
            // A committee certifies nothing after its closing checkpoint.
            if successor.previous_digest != last.compute_digest()
                || last.get_next_epoch_digest().is_some()
            {
                return Err(VerificationError::BrokenHashChain(last.index));
            }
            last = successor;
        }
        if (certified.certificate.index, certified.certificate.digest)
            != (last.index, last.compute_digest())
        {
            return Err(VerificationError::BrokenHashChain(last.index));
        }
        self.verify_certificate(&certified.certificate)
    }
}
