//! What one process knows about a chain: genesis, and the epochs that it has verified since.

use std::sync::Arc;

use append_only_vec::AppendOnlyVec;
use parking_lot::Mutex;

use crate::{
    AddressBook, Addresses, ChainIdentity, CheckpointIndex, Digest, Epoch, EpochDescriptor,
    EpochIndex, Genesis, GenesisError, Handover, LimitError, Limits, ValidatorIndex,
    VerificationError,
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
    /// Validates `genesis`, including every BLS proof of possession.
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
        let epoch = Epoch::new(identity, EpochDescriptor::from_genesis(&genesis), limits, &[])?;
        Ok(Self::from_epoch(genesis, Arc::new(epoch)))
    }

    fn from_epoch(genesis: Genesis, genesis_epoch: Arc<Epoch>) -> Self {
        let address_book = AddressBook::new(&genesis_epoch.descriptor().validators);
        let (histories, append_lock) = (AppendOnlyVec::new(), Mutex::default());
        histories.push(Successors::new());
        Self { genesis, address_book, genesis_epoch, histories, append_lock }
    }

    fn get_successors(&self) -> &Successors {
        &self.histories[self.histories.len() - 1]
    }

    /// Takes the epochs of `other`, after a recovery has abandoned some of the own. An epoch that
    /// [`Self::get_epoch`] has returned may then be unknown.
    ///
    /// # Panics
    /// If `other` has another genesis.
    pub fn replace_epochs(&self, other: &Self) {
        assert_eq!(self.id(), other.id());
        let (_guard, successors) = (self.append_lock.lock(), Successors::new());
        other.get_successors().iter().for_each(|entry| _ = successors.push(entry.clone()));
        self.histories.push(successors);
    }

    /// Returns a copy that knows no handover, like a process that has just read genesis.
    pub fn clone_at_genesis(&self) -> Self {
        Self::from_epoch(self.genesis.clone(), self.genesis_epoch.clone())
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

    /// Returns the addresses of `validator`, which is an index in the latest epoch.
    pub fn get_addresses(&self, validator: ValidatorIndex) -> &Addresses {
        self.address_book.get_addresses(self.latest_epoch().get_member(validator).id)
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

    /// Verifies `handover` and returns the epoch that it starts. Every earlier epoch must be known.
    /// A handover to a known epoch costs no signature check.
    pub fn add_handover(&self, handover: &Handover) -> Result<&Arc<Epoch>, VerificationError> {
        let _guard = self.append_lock.lock();
        let Handover { certified, next_epoch } = handover;
        match self.get_epoch(next_epoch.index) {
            Some(known) if known.descriptor().compute_digest() == next_epoch.compute_digest() => {
                Ok(known)
            }
            Some(_) => Err(VerificationError::InvalidHandover(certified.checkpoint.index)),
            None => {
                let epoch = self.latest_epoch().verify_handover(handover)?;
                self.get_successors().push((handover.clone(), Arc::new(epoch)));
                Ok(self.latest_epoch())
            }
        }
    }
}
