//! Resolves peer addresses. A lookup blocks, so each one has its own thread.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use mio::Waker;
use proofledger_types::{Chain, ValidatorIndex};
use rand::seq::IndexedRandom;

/// A blocking lookup of `host:port`.
pub type ResolveName = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub(crate) fn resolve_with_system(name: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(name.to_socket_addrs()?.collect())
}

type Lookup = (ValidatorIndex, io::Result<Vec<SocketAddr>>);

struct Entry {
    name: String,
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    is_resolving: bool,
}

/// There is at most one thread and one queued result per peer.
pub(crate) struct Resolver {
    entries: Vec<Entry>,
    resolve_name: ResolveName,
    waker: Arc<Waker>,
    sender: Sender<Lookup>,
    results: Receiver<Lookup>,
}

impl Resolver {
    pub fn new(chain: &Chain, resolve_name: ResolveName, waker: Arc<Waker>) -> Self {
        let entries = (chain.latest_epoch().committee().iter_validators())
            .map(|validator| chain.get_addresses(validator).peer_address.clone())
            .map(|name| Entry { name, addresses: Vec::new(), is_resolving: false })
            .collect();
        let (sender, results) = mpsc::channel();
        Self { entries, resolve_name, waker, sender, results }
    }

    /// Returns a cached address of `peer` and refreshes the cache, so only the first dial waits for
    /// a lookup. The choice is random, so that repeated dials try every address.
    pub fn choose_address(&mut self, peer: ValidatorIndex) -> io::Result<Option<SocketAddr>> {
        let entry = &mut self.entries[peer.to_usize()];
        if let Ok(address) = entry.name.parse() {
            return Ok(Some(address));
        }
        if !entry.is_resolving {
            let (name, resolve_name) = (entry.name.clone(), self.resolve_name.clone());
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            std::thread::Builder::new().name("resolver".into()).spawn(move || {
                // The transport may have been dropped meanwhile.
                sender.send((peer, resolve_name(&name))).ok()?;
                waker.wake().ok()
            })?;
            entry.is_resolving = true;
        }
        Ok(entry.addresses.choose(&mut rand::rng()).copied())
    }

    /// Returns a finished lookup, with whether it found the peer's first addresses.
    pub fn poll_lookup(&mut self) -> Option<(ValidatorIndex, io::Result<bool>)> {
        let (peer, result) = self.results.try_recv().ok()?;
        let entry = &mut self.entries[peer.to_usize()];
        entry.is_resolving = false;
        let is_first = result.and_then(|addresses| match addresses.is_empty() {
            true => Err(io::ErrorKind::AddrNotAvailable.into()),
            false => Ok(std::mem::replace(&mut entry.addresses, addresses).is_empty()),
        });
        let add_name = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot resolve {}: {error}", entry.name))
        };
        Some((peer, is_first.map_err(add_name)))
    }
}
