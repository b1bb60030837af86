//! What one process knows about a chain: genesis, and the epochs that it has verified since.

use std::collections::BTreeMap;
use std::sync::Arc;

use append_only_vec::AppendOnlyVec;
use parking_lot::Mutex;

use crate::{
    AddressBook, AddressRecord, Addresses, ChainIdentity, Checkpoint, CheckpointIndex, Digest,
    Epoch, EpochDescriptor, EpochIdentity, EpochIndex, Genesis, GenesisError, Handover, LimitError,
    Limits, Member, PublicKey, ValidatorId, VerificationError,
};

/// Each epoch after genesis with the handover that leads to it.
type Successors = AppendOnlyVec<(Handover, Arc<Epoch>)>;

/// A validated [`Genesis`], an address book and the verified epochs.
#[derive(Debug)]
pub struct Chain {
    genesis: Genesis,
    address_book: AddressBook,
    genesis_epoch: Arc<Epoch>,
    /// The last entry is current. Replaced ones stay, because callers can hold references into them.
    histories: AppendOnlyVec<Successors>,
    append_lock: Mutex<()>,
}

impl Chain {
    /// Validates `genesis`, including every BLS proof of possession and every appended handover.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        Self::from_genesis(genesis, Limits::default())
    }

    /// Replaces the default limits, for tests. Every validator of the network needs the same.
    pub fn with_limits(self, limits: Limits) -> Result<Self, LimitError> {
        limits.validate()?;
        Ok(Self::from_genesis(self.genesis, limits).expect("genesis was validated"))
    }

    fn from_genesis(genesis: Genesis, limits: Limits) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let identity = Arc::new(ChainIdentity::new(&genesis));
        let epoch = Epoch::new(identity, EpochDescriptor::from_genesis(&genesis), limits, None)?;
        let chain = Self::from_epoch(genesis, Arc::new(epoch));
        chain.add_handovers(&chain.genesis.handovers).map_err(GenesisError::InvalidHandovers)?;
        Ok(chain)
    }

    fn from_epoch(genesis: Genesis, genesis_epoch: Arc<Epoch>) -> Self {
        let address_book = AddressBook::default();
        address_book.load_genesis(genesis_epoch.identity(), &genesis);
        let (histories, append_lock) = (AppendOnlyVec::new(), Mutex::default());
        histories.push(Successors::new());
        Self { genesis, address_book, genesis_epoch, histories, append_lock }
    }

    fn get_successors(&self) -> &Successors {
        &self.histories[self.histories.len() - 1]
    }

    /// Returns a copy that knows no handover, not even those that the genesis file has.
    pub fn clone_at_genesis(&self) -> Self {
        Self::from_epoch(self.genesis.clone(), self.genesis_epoch.clone())
    }

    /// Returns an independent copy with the same handovers and addresses.
    pub fn clone_with_addresses(&self) -> Self {
        let copy = Self { address_book: self.address_book.clone(), ..self.clone_at_genesis() };
        self.get_successors()
            .iter()
            .for_each(|entry| _ = copy.get_successors().push(entry.clone()));
        copy
    }

    /// The digest of genesis.
    pub fn id(&self) -> Digest {
        self.identity().id()
    }

    pub fn identity(&self) -> &ChainIdentity {
        self.genesis_epoch.identity()
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn address_book(&self) -> &AddressBook {
        &self.address_book
    }

    /// Returns the addresses of `validator`, which are empty if unknown.
    pub fn get_addresses(&self, validator: ValidatorId) -> Addresses {
        let key = self.find_member(validator).map(|member| member.entry.transport_public_key);
        key.map(|key| self.address_book.get_addresses(&key)).unwrap_or_default()
    }

    /// Adds `record` if it is the newest of a member of the latest epoch, and returns whether it did.
    pub fn add_address_record(&self, record: &AddressRecord) -> bool {
        let mut members = self.latest_epoch().members().iter();
        members.any(|member| member.entry.transport_public_key == record.transport_public_key)
            && self.address_book.add_record(self.identity(), record)
    }

    /// Returns the known records of the members of the latest epoch.
    pub fn list_address_records(&self) -> Vec<AddressRecord> {
        let members = self.latest_epoch().members().iter();
        members
            .filter_map(|it| self.address_book.get_record(&it.entry.transport_public_key))
            .collect()
    }

    /// Returns a number that is equal in all processes with the same latest committee and records. It
    /// is 0 for the committee of genesis without a record.
    pub fn compute_committee_tag(&self) -> u64 {
        let (latest, records) = (self.latest_epoch(), self.list_address_records());
        if records.is_empty() && latest.has_committee_of(&self.genesis_epoch) {
            return 0;
        }
        let signatures = Vec::from_iter(records.iter().map(|record| record.signature));
        let state = (latest.epoch_identity().committee_digest, signatures);
        let digest = Digest::hash_value("proofledger/v5/committee-tag", &state);
        u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])).max(1)
    }

    /// Takes the addresses of `other`, which was read from a later copy of the genesis file.
    pub fn reload_addresses(&self, other: &Self) -> Result<(), VerificationError> {
        let (expected, actual) = (self.id(), other.id());
        if expected != actual {
            return Err(VerificationError::OtherGenesis { expected, actual });
        }
        self.address_book.load_genesis(self.identity(), &other.genesis);
        Ok(())
    }

    /// Returns the genesis document with the known handovers and records. Addresses that were edited
    /// in it are kept.
    pub fn export_genesis(&self) -> Genesis {
        let listed = self.genesis.handovers.iter().map(Some).chain(std::iter::repeat(None));
        let handovers = self.iter_handovers().zip(listed).map(|(handover, listed)| {
            let signed = handover.clone_signed();
            listed.filter(|listed| listed.clone_signed() == signed).cloned().unwrap_or(signed)
        });
        let (handovers, addresses) = (handovers.collect(), self.list_address_records());
        Genesis { handovers, addresses, ..self.genesis.clone() }
    }

    /// Returns validator `id` as the last epoch with it lists it.
    pub fn find_member(&self, id: ValidatorId) -> Option<&Member> {
        self.iter_epochs().rev().find_map(|epoch| Some(epoch.get_member(epoch.find_index(id)?)))
    }

    /// Returns the identifier of the validator that signs blocks with `public_key` in any known epoch.
    pub fn find_validator_id(&self, public_key: &PublicKey) -> Option<ValidatorId> {
        let mut epochs = self.iter_epochs().rev();
        epochs.find_map(|epoch| Some(epoch.get_id(epoch.find_validator(public_key)?)))
    }

    /// Returns the validators of earlier epochs that the latest one lacks.
    pub fn list_retired_members(&self) -> Vec<Member> {
        let members = self.iter_epochs().flat_map(|epoch| epoch.members());
        let retired = members.filter(|member| !self.latest_epoch().roster().contains(member.id));
        BTreeMap::from_iter(retired.map(|member| (member.id, member)))
            .into_values()
            .cloned()
            .collect()
    }

    /// Returns the handover that has brought in the committee of the latest epoch, unless that is
    /// the committee of genesis.
    pub fn find_last_committee_change(&self) -> Option<&Handover> {
        let latest = self.latest_epoch();
        let replaced = self.iter_epochs().rfind(|epoch| !epoch.has_committee_of(latest))?;
        self.iter_handovers().nth(replaced.index().to_usize())
    }

    /// Fails if a replaced committee has certified `checkpoint`, unless it is the last that it did.
    /// Retired keys can sign anything, so only a checkpoint that passes shows a current state.
    pub fn check_current_committee(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<(), VerificationError> {
        match self.find_last_committee_change().map(|handover| &handover.certified.checkpoint) {
            Some(closing)
                if checkpoint.get_epoch() <= closing.get_epoch() && checkpoint != closing =>
            {
                Err(VerificationError::ReplacedCommittee(checkpoint.get_epoch()))
            }
            _ => Ok(()),
        }
    }

    pub fn genesis_epoch(&self) -> &Arc<Epoch> {
        &self.genesis_epoch
    }

    /// The last verified epoch. The network may be in a later one.
    pub fn latest_epoch(&self) -> &Arc<Epoch> {
        self.find_certifying_epoch(CheckpointIndex::MAX)
    }

    pub fn iter_epochs(&self) -> impl DoubleEndedIterator<Item = &Arc<Epoch>> {
        std::iter::once(&self.genesis_epoch)
            .chain(self.get_successors().iter().map(|(_, epoch)| epoch))
    }

    pub fn get_epoch(&self, index: EpochIndex) -> Option<&Arc<Epoch>> {
        self.iter_epochs().rfind(|epoch| epoch.index() == index)
    }

    /// Returns the last known epoch that starts at or before `checkpoint`.
    pub fn find_certifying_epoch(&self, checkpoint: CheckpointIndex) -> &Arc<Epoch> {
        let has_started = |epoch: &&Arc<Epoch>| epoch.descriptor().first_checkpoint <= checkpoint;
        self.iter_epochs().rfind(has_started).unwrap_or(&self.genesis_epoch)
    }

    /// Iterates over the verified handovers. The `i`-th closes epoch `i`.
    pub fn iter_handovers(&self) -> impl DoubleEndedIterator<Item = &Handover> {
        self.get_successors().iter().map(|(handover, _)| handover)
    }

    /// Returns the epoch with `identity`, if it is known.
    pub fn find_epoch(&self, identity: &EpochIdentity) -> Option<&Arc<Epoch>> {
        self.get_epoch(identity.epoch).filter(|epoch| epoch.epoch_identity() == *identity)
    }

    /// Returns an epoch with the committee that signs for `identity`. For an unknown epoch that must
    /// be the latest known committee, which could certify any handover too. So evidence needs no
    /// handovers until the committee changes.
    pub fn find_signing_epoch(
        &self,
        identity: &EpochIdentity,
    ) -> Result<&Arc<Epoch>, VerificationError> {
        let has_committee = |epoch: &&Arc<Epoch>| {
            epoch.epoch_identity().committee_digest == identity.committee_digest
        };
        (self.find_epoch(identity).or(Some(self.latest_epoch()).filter(has_committee)))
            .ok_or(VerificationError::UnknownCommittee(identity.epoch))
    }

    /// Fails if `checkpoint` is not of the history that the known restarts have selected. It checks no
    /// signature, and accepts a generation above the latest known one.
    pub fn check_history(&self, checkpoint: &Checkpoint) -> Result<(), VerificationError> {
        let incarnation = checkpoint.get_incarnation();
        let latest = self.latest_epoch().epoch_identity().get_incarnation();
        if incarnation == latest || incarnation.generation > latest.generation {
            return Ok(());
        }
        if incarnation.generation == latest.generation {
            return Err(VerificationError::Fork(latest.generation));
        }
        // The first restart with a higher generation has ended that incarnation, or skipped it.
        let (closing, restart) = (self.iter_handovers())
            .filter_map(|handover| Some((&handover.certified.checkpoint, handover.get_restart()?)))
            .find(|(_, restart)| restart.incarnation.generation > incarnation.generation)
            .expect("a restart has started the latest generation");
        let closed = self.genesis_epoch.identify_checkpoint(closing).get_incarnation();
        if closed == incarnation && checkpoint.index < closing.index {
            return Ok(());
        }
        let generation = restart.incarnation.generation;
        Err(VerificationError::AbandonedCheckpoint { index: checkpoint.index, generation })
    }

    /// Like [`Self::add_handovers`] for one handover. Returns the epoch that it starts.
    pub fn add_handover(&self, handover: &Handover) -> Result<&Arc<Epoch>, VerificationError> {
        let _guard = self.append_lock.lock();
        self.append_handovers(std::slice::from_ref(handover))?;
        Ok(self.get_epoch(handover.next_epoch.index).expect("the lock prevents a replacement"))
    }

    /// Adds the epochs that [`Self::verify_handovers`] returns. They replace the known ones with the
    /// same or a higher index, so an epoch that [`Self::get_epoch`] has returned may then be unknown.
    pub fn add_handovers(&self, handovers: &[Handover]) -> Result<(), VerificationError> {
        let _guard = self.append_lock.lock();
        self.append_handovers(handovers)
    }

    fn append_handovers(&self, handovers: &[Handover]) -> Result<(), VerificationError> {
        let epochs = self.verify_handovers(handovers)?;
        let Some(first_index) = epochs.first().map(|epoch| epoch.index()) else { return Ok(()) };
        let entries = handovers[handovers.len() - epochs.len()..].iter().cloned().zip(epochs);
        if first_index > self.latest_epoch().index() {
            entries.for_each(|entry| _ = self.get_successors().push(entry));
        } else {
            let kept =
                self.get_successors().iter().filter(|(_, epoch)| epoch.index() < first_index);
            self.histories.push(kept.cloned().chain(entries).collect());
        }
        Ok(())
    }

    /// Verifies consecutive `handovers`, of which the first closes a known epoch, and returns the
    /// unknown epochs that they start. A handover to a known epoch is skipped without any check.
    ///
    /// # Errors
    /// If a handover is invalid, or if they differ from the known ones without a restart to a higher
    /// generation by the latest known committee.
    pub fn verify_handovers(
        &self,
        handovers: &[Handover],
    ) -> Result<Vec<Arc<Epoch>>, VerificationError> {
        let is_known = |Handover { next_epoch, .. }: &&Handover| {
            let known = self.get_epoch(next_epoch.index);
            known.is_some_and(|known| {
                known.descriptor().compute_digest() == next_epoch.compute_digest()
            })
        };
        let unknown = &handovers[handovers.iter().take_while(is_known).count()..];
        let Some(first) = unknown.first() else { return Ok(Vec::new()) };
        let (latest, closing) = (self.latest_epoch(), &first.certified.checkpoint);
        let base = self.get_epoch(closing.get_epoch()).unwrap_or(latest);
        let mut epochs: Vec<Arc<Epoch>> = Vec::new();
        for handover in unknown {
            epochs.push(Arc::new(epochs.last().unwrap_or(base).verify_handover(handover)?));
        }
        if base.index() < latest.index() {
            check_replacement(&latest.epoch_identity(), &epochs, closing.index)?;
        }
        Ok(epochs)
    }
}

/// Checks that `epochs`, which start after checkpoint `index`, may replace the epoch `latest`. Retired
/// keys could otherwise restart a chain, or halt it with a high generation.
fn check_replacement(
    latest: &EpochIdentity,
    epochs: &[Arc<Epoch>],
    index: CheckpointIndex,
) -> Result<(), VerificationError> {
    let identities = Vec::from_iter(epochs.iter().map(|epoch| epoch.epoch_identity()));
    let (last, generation) = (identities[identities.len() - 1], latest.generation);
    let restarted = identities.iter().find(|identity| identity.generation > generation);
    let has_latest_committee =
        restarted.unwrap_or(&last).committee_digest == latest.committee_digest;
    if last.generation < generation {
        Err(VerificationError::AbandonedCheckpoint { index, generation })
    } else if last.get_incarnation() == latest.get_incarnation() {
        Err(VerificationError::InvalidHandover(index))
    } else if !has_latest_committee {
        Err(VerificationError::RetiredCommittee(last.generation))
    } else if restarted.is_none() {
        Err(VerificationError::Fork(generation))
    } else {
        Ok(())
    }
}
