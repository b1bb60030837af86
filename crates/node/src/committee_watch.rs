//! The thread that stores what the node learns about other validators, reloads the files with their
//! addresses, and asks their APIs for the current committee while the node cannot reach it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use proofledger_api::Feeds;
use proofledger_client::{Backoff, Client, ClientConfig};
use proofledger_storage::{SideFile, Storage};
use proofledger_types::{AddressRecord, Chain, Member, ValidatorId, ValidatorKeys, files};
use tokio::sync::Notify;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::NodeConfig;
use crate::handle::{Completion, SequencerHandle};

const SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// The pauses between searches for the committee. The first lets the peers connect by themselves.
const MIN_SEARCH_PAUSE: Duration = Duration::from_secs(2);
const MAX_SEARCH_PAUSE: Duration = Duration::from_secs(30);

/// Adds the record in `address_file` to the addresses of `chain`, if that file exists.
pub(crate) fn load_own_address(
    config: &NodeConfig,
    chain: &Chain,
    keys: &ValidatorKeys,
) -> anyhow::Result<()> {
    let path = &config.address_file;
    if !path.try_exists().with_context(|| format!("cannot use address_file {}", path.display()))? {
        return Ok(());
    }
    let record: AddressRecord = files::read_json(path).context("cannot use address_file")?;
    let own_key = keys.transport_seed.to_signing_key().public_key();
    ensure!(
        record.transport_public_key == own_key && record.is_valid(chain.identity()),
        "address_file {} is not signed with key_file for this chain; run `proofledger validator set-address`",
        path.display()
    );
    chain.address_book().add_record(chain.identity(), &record);
    Ok(())
}

/// Restores the addresses and the evidence that earlier processes have stored. A damaged file does not
/// prevent a start, because peers have both too.
pub(crate) fn load_side_files(storage: &Storage, chain: &Chain, feeds: &Feeds) {
    let log_error = |error| warn!(%error, "ignoring a damaged file");
    let records = storage.read_side_file(SideFile::Addresses).map_err(log_error);
    chain.address_book().import_records(chain.identity(), records.unwrap_or_default());
    let evidence = storage.read_side_file(SideFile::Equivocations).map_err(log_error);
    *feeds.equivocations.write() = evidence.unwrap_or_default();
}

pub(crate) struct CommitteeWatch {
    pub config: NodeConfig,
    pub chain: Arc<Chain>,
    pub keys: ValidatorKeys,
    pub storage: Arc<Storage>,
    /// The owner that the data directory had at the start.
    pub owner: ValidatorId,
    pub feeds: Arc<Feeds>,
    pub sequencer: Arc<SequencerHandle>,
    pub reload_requests: Arc<Notify>,
}

impl CommitteeWatch {
    /// Returns only if a write fails, or if an observer has a validator's key.
    pub fn run(&self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            tokio::select! {
                result = self.save_changes() => result,
                () = self.reload_on_request() => Ok(()),
                () = self.search_while_disconnected() => Ok(()),
            }
        })
    }

    async fn save_changes(&self) -> anyhow::Result<()> {
        let (book, mut owner) = (self.chain.address_book(), self.owner);
        let (mut saved_records, mut saved_revision) = (Vec::new(), 0);
        let mut saved_evidence = BTreeMap::new();
        loop {
            if std::mem::replace(&mut saved_revision, book.get_revision()) != saved_revision
                && let records = book.export_records()
                && records != saved_records
            {
                self.storage.save_side_file(SideFile::Addresses, &records)?;
                saved_records = records;
            }
            if self.feeds.equivocations.read().len() > saved_evidence.len() {
                saved_evidence = self.feeds.equivocations.read().clone();
                self.storage.save_side_file(SideFile::Equivocations, &saved_evidence)?;
            }
            if owner == ValidatorId::NONE
                && let Some(id) = self.chain.find_validator_id(&self.keys.signing_key.public_key())
            {
                self.storage.assign_owner(id)?;
                owner = id;
            }
            self.check_observer_key()?;
            sleep(SAVE_INTERVAL).await;
        }
    }

    /// Fails if this is an observer, and a handover shows that its transport key is a validator's.
    fn check_observer_key(&self) -> anyhow::Result<()> {
        let transport_key = self.keys.transport_seed.to_signing_key().public_key();
        let public_key = self.keys.signing_key.public_key();
        for Member { id, entry } in self.chain.latest_epoch().members() {
            ensure!(
                entry.transport_public_key != transport_key || entry.public_key == public_key,
                "key_file is that of validator {id}, but --observer needs a key that is no validator's; \
                 create one with `proofledger keygen`"
            );
        }
        Ok(())
    }

    async fn reload_on_request(&self) {
        loop {
            self.reload_requests.notified().await;
            match self.reload_files() {
                Ok(()) => info!("reloaded the addresses in genesis_file and address_file"),
                Err(error) => warn!("cannot reload the addresses: {error:#}"),
            }
        }
    }

    fn reload_files(&self) -> anyhow::Result<()> {
        let reloaded =
            files::read_chain(&self.config.genesis_file).context("cannot use genesis_file")?;
        self.chain.reload_addresses(&reloaded).context("cannot use genesis_file")?;
        self.sequencer.send_completion(Completion::Handovers(reloaded.genesis().handovers.clone()));
        load_own_address(&self.config, &self.chain, &self.keys)
    }

    async fn search_while_disconnected(&self) {
        let mut backoff = Backoff::new(MIN_SEARCH_PAUSE, MAX_SEARCH_PAUSE);
        loop {
            sleep(backoff.take_delay()).await;
            if self.sequencer.has_connected_committee.load(Relaxed) {
                backoff.reset_delay();
            } else if let Err(error) = self.search_committee().await {
                debug!(%error, "cannot fetch the handovers and addresses over HTTP");
            }
        }
    }

    /// The client gets a chain of its own, because only the sequencer may add handovers to the node's.
    async fn search_committee(&self) -> anyhow::Result<()> {
        let (known, identity) = (&self.chain, self.chain.identity());
        let found = Arc::new(known.clone_with_addresses());
        let client = Client::new(found.clone(), ClientConfig::default())?;
        let result = client.refresh_committee().await;
        for record in found.list_address_records() {
            known.address_book().add_record(identity, &record);
        }
        if found.latest_epoch().epoch_identity() != known.latest_epoch().epoch_identity() {
            let handovers = found.iter_handovers().cloned().collect();
            self.sequencer.send_completion(Completion::Handovers(handovers));
        }
        result?;
        let own_id = found.find_validator_id(&self.keys.signing_key.public_key());
        if own_id.is_some_and(|id| !found.latest_epoch().roster().contains(id)) {
            let index = client.get_latest_certificate().await?.checkpoint.index;
            self.sequencer.send_completion(Completion::Certified(index));
        }
        Ok(())
    }
}
