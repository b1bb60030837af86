//! Resolves peer addresses. A lookup blocks, so each one has its own thread.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use mio::Waker;
use proofledger_resolver::{Host, NameService};
use proofledger_types::{Chain, ValidatorId};

type Lookup = (ValidatorId, io::Result<Vec<SocketAddr>>);

struct Entry {
    host: Host,
    is_resolving: bool,
}

/// There is at most one thread and one queued result per peer.
pub(crate) struct Resolver {
    entries: Vec<Entry>,
    name_service: NameService,
    waker: Arc<Waker>,
    sender: Sender<Lookup>,
    results: Receiver<Lookup>,
}

impl Resolver {
    pub fn new(chain: &Chain, name_service: NameService, waker: Arc<Waker>) -> Self {
        let entries = (chain.latest_epoch().roster().iter_validators())
            .map(|validator| chain.get_addresses(validator).peer_address.clone())
            .map(|name| Entry { host: Host::new(name), is_resolving: false })
            .collect();
        let (sender, results) = mpsc::channel();
        Self { entries, name_service, waker, sender, results }
    }

    pub fn get_host(&mut self, peer: ValidatorId) -> &mut Host {
        &mut self.entries[peer.to_usize()].host
    }

    /// Refreshes the addresses of `peer` in the background, so only the first dial waits for a lookup.
    pub fn start_lookup(&mut self, peer: ValidatorId) -> io::Result<()> {
        let entry = &mut self.entries[peer.to_usize()];
        if !entry.is_resolving && !entry.host.is_literal() {
            let (name, name_service) = (entry.host.name().to_owned(), self.name_service.clone());
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            std::thread::Builder::new().name("resolver".into()).spawn(move || {
                // The transport may have been dropped meanwhile.
                sender.send((peer, name_service.look_up(&name))).ok()?;
                waker.wake().ok()
            })?;
            entry.is_resolving = true;
        }
        Ok(())
    }

    /// Returns a finished lookup, with whether it found the peer's first addresses.
    pub fn poll_lookup(&mut self) -> Option<(ValidatorId, io::Result<bool>)> {
        let (peer, result) = self.results.try_recv().ok()?;
        let Entry { host, is_resolving } = &mut self.entries[peer.to_usize()];
        *is_resolving = false;
        let is_first = host.addresses().is_empty();
        Some((peer, result.map(|resolved| host.update_addresses(&resolved)).map(|()| is_first)))
    }
}
