//! Measures whether the APIs of the other validators answer this one in time.
//!
//! No provider controls that. A probe crosses this validator's uplink and the uplink of the other
//! API, so it also fails where the APIs have links of their own.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hyper::Uri;
use proofledger_types::{Chain, Stake, ValidatorId, ValidatorIndex};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

/// For the connection and for each read. It is above any round trip, and below the retransmission
/// timeout of a lost handshake packet.
const STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// A probe that takes longer is late, whatever it waits for.
const PROBE_DURATION: Duration = Duration::from_secs(2);
const MAX_ADDRESSES_PER_HOST: usize = 2;
const MAX_ANSWER_BYTES: u64 = 8 << 10;

pub struct ValidatorProbe {
    /// Trusts no certificate, because its arrival is already the answer.
    tls: Arc<ClientConfig>,
    /// Each returns whether its probe was late. A name lookup cannot be cancelled, so a validator gets
    /// no new probe until its last one has ended.
    threads: HashMap<ValidatorId, JoinHandle<bool>>,
}

impl ValidatorProbe {
    pub fn new() -> Self {
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        Self { tls: tls.into(), threads: HashMap::new() }
    }

    /// Probes all validators but `own_index`. Returns whether the late ones have more stake than the
    /// others, and more than 1/3 of all stake.
    pub async fn probe_validators(&mut self, chain: &Chain, own_index: ValidatorIndex) -> bool {
        let (epoch, mut stakes) = (chain.latest_epoch(), Vec::new());
        let committee = epoch.committee();
        for validator in committee.iter_validators().filter(|&other| other != own_index) {
            let id = epoch.get_member(validator).id;
            stakes.push((id, committee.get_stake(validator)));
            if self.threads.get(&id).is_some_and(|thread| !thread.is_finished()) {
                continue;
            }
            let (url, tls) =
                (chain.address_book().get_addresses(id).api_url.clone(), self.tls.clone());
            let builder = thread::Builder::new().name("api-probe".into());
            match builder.spawn(move || is_api_late(&url, &tls)) {
                Ok(thread) => drop(self.threads.insert(id, thread)),
                Err(error) => tracing::debug!(%error, "a probe of a validator did not start"),
            }
        }
        tokio::time::sleep(PROBE_DURATION).await;
        let (mut late_stake, mut other_stake) = (Stake(0), Stake(0));
        for (id, stake) in stakes {
            let is_late = match self.threads.remove(&id) {
                Some(thread) if thread.is_finished() => thread.join().unwrap_or(false),
                Some(thread) => self.threads.insert(id, thread).is_none(),
                None => false,
            };
            *(if is_late { &mut late_stake } else { &mut other_stake }) += stake;
        }
        late_stake > other_stake && committee.exceeds_one_third(late_stake)
    }
}

/// Only a timeout is late. An error such as a refused connection says nothing about an uplink.
fn is_api_late(api_url: &str, tls: &Arc<ClientConfig>) -> bool {
    let Ok(url) = api_url.parse::<Uri>() else { return false };
    let tls = (url.scheme_str() == Some("https")).then_some(tls);
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    let port = url.port_u16().unwrap_or(if tls.is_some() { 443 } else { 80 });
    let addresses = (host, port).to_socket_addrs().into_iter().flatten();
    let mut is_late = false;
    for address in addresses.take(MAX_ADDRESSES_PER_HOST) {
        match request_status(address, host, &url, tls).map_err(|error| error.kind()) {
            Ok(()) | Err(ErrorKind::InvalidData) => return false,
            Err(kind) => is_late |= matches!(kind, ErrorKind::TimedOut | ErrorKind::WouldBlock),
        }
    }
    is_late
}

/// With `tls`, it fails with [`ErrorKind::InvalidData`] once the certificate has arrived.
fn request_status(
    address: SocketAddr,
    host: &str,
    url: &Uri,
    tls: Option<&Arc<ClientConfig>>,
) -> io::Result<()> {
    let mut stream = TcpStream::connect_timeout(&address, STEP_TIMEOUT)?;
    stream.set_read_timeout(Some(STEP_TIMEOUT))?;
    if let Some(tls) = tls {
        let name = host.to_owned().try_into().map_err(io::Error::other)?;
        let connection = ClientConnection::new(tls.clone(), name).map_err(io::Error::other)?;
        return StreamOwned::new(connection, stream).flush();
    }
    let path = url.path().trim_end_matches('/');
    let authority = url.authority().map_or(host, |authority| authority.as_str());
    let request =
        format!("GET {path}/v1/status HTTP/1.1\r\nhost: {authority}\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes())?;
    io::copy(&mut stream.take(MAX_ANSWER_BYTES), &mut io::sink()).map(drop)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Parameters, Registry};

    use super::*;

    /// The kernel accepts connections for a listener, which then stay silent. Without one, it refuses.
    #[tokio::test]
    async fn only_silence_of_most_other_stake_and_over_a_third_is_late() {
        let cases = [
            (&[1, 1, 1, 1][..], "http", 2, true),
            (&[1, 1, 1, 1], "https", 2, true),
            (&[1, 1, 1, 1], "http", 1, false),
            (&[1, 4, 2, 3], "http", 1, false),
            (&[4, 1, 1], "http", 2, false),
        ];
        let checks = cases.map(async |(stakes, scheme, silent_count, expected)| {
            let stakes = Vec::from_iter(stakes.iter().copied().map(Stake));
            let mut genesis =
                TestnetSeed(1).build_genesis(Parameters::default(), &stakes, &Registry::default());
            let mut sockets = Vec::new();
            for (index, entry) in genesis.validators.iter_mut().enumerate() {
                let socket = tokio::net::TcpSocket::new_v4().unwrap();
                socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
                entry.api_url = format!("{scheme}://{}", socket.local_addr().unwrap());
                if index <= silent_count {
                    rustix::net::listen(&socket, 8).unwrap();
                }
                sockets.push(socket);
            }
            let chain = Chain::new(genesis).unwrap();
            let actual = ValidatorProbe::new().probe_validators(&chain, ValidatorIndex(0)).await;
            assert_eq!(actual, expected, "{stakes:?}, {scheme}, {silent_count} silent");
        });
        futures::future::join_all(checks).await;
    }

    #[test]
    fn any_answer_is_timely() {
        for scheme in ["http", "https"] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("{scheme}://{}/", listener.local_addr().unwrap());
            let client = thread::spawn(move || is_api_late(&url, &ValidatorProbe::new().tls));
            let (mut stream, mut request) = (listener.accept().unwrap().0, [0; 15]);
            stream.write_all(&[b'x'; MAX_ANSWER_BYTES as usize]).unwrap();
            stream.read_exact(&mut request).unwrap();
            assert_eq!(&request == b"GET /v1/status ", scheme == "http");
            assert!(!client.join().unwrap(), "{scheme}");
        }
    }
}
