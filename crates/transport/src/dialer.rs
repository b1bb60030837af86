//! Resolves peer addresses on a separate thread, because name resolution blocks.

use std::io;
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use mio::Waker;
use mio::net::TcpStream;
use proofledger_types::{Chain, ValidatorIndex};
use rand::seq::IteratorRandom;

/// Both queues hold at most one entry per peer. The thread ends when the dialer is dropped.
pub(crate) struct Dialer {
    requests: Sender<ValidatorIndex>,
    results: Receiver<(ValidatorIndex, io::Result<TcpStream>)>,
}

impl Dialer {
    pub fn spawn(chain: Arc<Chain>, waker: Arc<Waker>) -> io::Result<Self> {
        let (requests, request_receiver) = mpsc::channel::<ValidatorIndex>();
        let (result_sender, results) = mpsc::channel();
        std::thread::Builder::new().name("dialer".into()).spawn(move || {
            request_receiver.iter().try_for_each(|peer| {
                let address = &chain.genesis().validators[peer.to_usize()].peer_address;
                result_sender.send((peer, start_connecting(address))).ok()?;
                waker.wake().ok()
            })
        })?;
        Ok(Self { requests, results })
    }

    pub fn dial_peer(&self, peer: ValidatorIndex) {
        self.requests.send(peer).expect("the dialer thread runs until the dialer is dropped");
    }

    pub fn poll_socket(&self) -> Option<(ValidatorIndex, io::Result<TcpStream>)> {
        self.results.try_recv().ok()
    }
}

/// Picks one of the host's addresses at random, so that repeated attempts try them all.
fn start_connecting(address: &str) -> io::Result<TcpStream> {
    let chosen = address.to_socket_addrs()?.choose(&mut rand::rng());
    TcpStream::connect(chosen.ok_or(io::ErrorKind::AddrNotAvailable)?)
}
