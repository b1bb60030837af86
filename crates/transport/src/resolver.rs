//! Resolves peer addresses. A lookup blocks, so each one has its own thread.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use proofledger_resolver::{Host, NameService, build_private_address_error};
use proofledger_types::{Addresses, ValidatorId, is_public_ip};

use crate::Waker;

type Lookup = (ValidatorId, String, io::Result<Vec<SocketAddr>>);

struct Entry {
    host: Host,
    is_resolving: bool,
}

/// There is at most one thread and one queued result per peer.
pub(crate) struct Resolver {
    entries: BTreeMap<ValidatorId, Entry>,
    name_service: NameService,
    waker: Arc<Waker>,
    sender: Sender<Lookup>,
    results: Receiver<Lookup>,
}

impl Resolver {
    pub fn new(name_service: NameService, waker: Arc<Waker>) -> Self {
        let (sender, results) = mpsc::channel();
        Self { entries: BTreeMap::new(), name_service, waker, sender, results }
    }

    pub fn set_addresses(&mut self, peer: ValidatorId, addresses: &Addresses) {
        let is_allowed = if addresses.peer_must_be_public { is_public_ip } else { |_| true };
        let host = Host::with_filter(addresses.peer_address.clone(), is_allowed);
        let is_resolving = self.entries.get(&peer).is_some_and(|entry| entry.is_resolving);
        self.entries.insert(peer, Entry { host, is_resolving });
    }

    fn get_entry(&mut self, peer: ValidatorId) -> &mut Entry {
        self.entries.get_mut(&peer).expect("every peer has had set_addresses")
    }

    pub fn get_host(&mut self, peer: ValidatorId) -> &mut Host {
        &mut self.get_entry(peer).host
    }

    /// Refreshes the addresses of `peer` in the background, so only the first dial waits for a lookup.
    pub fn start_lookup(&mut self, peer: ValidatorId) -> io::Result<()> {
        let entry = self.entries.get_mut(&peer).expect("every peer has had set_addresses");
        if !entry.is_resolving && !entry.host.is_literal() {
            let (name, name_service) = (entry.host.name().to_owned(), self.name_service.clone());
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            std::thread::Builder::new().name("resolver".into()).spawn(move || {
                // The transport may have been dropped meanwhile.
                let result = name_service.look_up(&name);
                sender.send((peer, name, result)).ok()?;
                waker.wake().ok()
            })?;
            entry.is_resolving = true;
        }
        Ok(())
    }

    /// Returns a finished lookup, with whether it found the peer's first addresses.
    pub fn poll_lookup(&mut self) -> Option<(ValidatorId, io::Result<bool>)> {
        let (peer, name, result) = self.results.try_recv().ok()?;
        let Entry { host, is_resolving } = self.get_entry(peer);
        *is_resolving = false;
        if host.name() != name {
            // The peer has moved meanwhile, and the next dial looks up its new name.
            return Some((peer, Ok(true)));
        }
        let is_first = host.addresses().is_empty();
        let result = result.map(|resolved| host.update_addresses(&resolved));
        let check_addresses = |()| match host.addresses() {
            [] => Err(build_private_address_error(&name)),
            _ => Ok(is_first),
        };
        Some((peer, result.and_then(check_addresses)))
    }
}
