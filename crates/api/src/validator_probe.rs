//! Measures whether the APIs of the other validators answer this one in time.
//!
//! No provider controls that. A probe crosses this validator's uplink and the uplink of the other
//! API, so it also fails where the APIs have links of their own.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hyper::Uri;
use proofledger_types::{Chain, Stake, ValidatorId, ValidatorIndex};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

/// For the connection and for each read. It is above any round trip, and below the retransmission
/// timeout of a lost handshake packet.
const STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// A probe that takes longer is late.
const PROBE_DURATION: Duration = Duration::from_millis(1500);
/// A slow name server says nothing about an uplink, and a full uplink fails every lookup. So a probe uses
/// the addresses of an earlier lookup.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(60);
const MAX_ADDRESSES_PER_HOST: usize = 2;
const MAX_ANSWER_BYTES: u64 = 8 << 10;

#[derive(Default)]
struct Target {
    /// The result of the last lookup that had any.
    addresses: Vec<SocketAddr>,
    /// A lookup cannot be cancelled, so there is no new one until it has ended.
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    looked_up_at: Option<Instant>,
    /// Returns whether the probe was late.
    probe: Option<JoinHandle<bool>>,
}

impl Target {
    fn update_addresses(&mut self, look_up: impl FnOnce() -> Vec<SocketAddr> + Send + 'static) {
        let result = self.lookup.take_if(|thread| thread.is_finished()).map(JoinHandle::join);
        if let Some(addresses) = result.and_then(Result::ok).filter(|list| !list.is_empty()) {
            self.addresses = addresses;
        }
        if self.lookup.is_none()
            && self.looked_up_at.is_none_or(|time| time.elapsed() >= LOOKUP_INTERVAL)
        {
            (self.lookup, self.looked_up_at) = (spawn_thread(look_up), Some(Instant::now()));
        }
    }
}

fn spawn_thread<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> Option<JoinHandle<T>> {
    let result = thread::Builder::new().name("api-probe".into()).spawn(task);
    result.inspect_err(|error| tracing::debug!(%error, "a probe's thread did not start")).ok()
}

pub struct ValidatorProbe {
    /// Trusts no certificate, because its arrival is already the answer.
    tls: Arc<ClientConfig>,
    targets: HashMap<ValidatorId, Target>,
}

impl ValidatorProbe {
    pub fn new() -> Self {
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        Self { tls: tls.into(), targets: HashMap::new() }
    }

    /// Takes the results of the name lookups that have ended, and starts those that are due.
    pub fn update_addresses(&mut self, chain: &Chain, own_index: ValidatorIndex) {
        for (id, _, url) in iter_others(chain, own_index) {
            self.targets.entry(id).or_default().update_addresses(move || {
                let port = url.port_u16().unwrap_or(if uses_tls(&url) { 443 } else { 80 });
                let addresses = (get_host(&url), port).to_socket_addrs().into_iter().flatten();
                addresses.take(MAX_ADDRESSES_PER_HOST).collect()
            });
        }
    }

    /// Probes all validators but `own_index`. Returns whether the late ones have more stake than the
    /// others, and more than 1/3 of all stake.
    pub async fn probe_validators(&mut self, chain: &Chain, own_index: ValidatorIndex) -> bool {
        self.update_addresses(chain, own_index);
        for (id, _, url) in iter_others(chain, own_index) {
            let target = self.targets.entry(id).or_default();
            if target.probe.as_ref().is_none_or(JoinHandle::is_finished) {
                let (addresses, tls) = (target.addresses.clone(), self.tls.clone());
                target.probe = spawn_thread(move || is_api_late(&addresses, &url, &tls));
            }
        }
        tokio::time::sleep(PROBE_DURATION).await;
        let (mut late_stake, mut other_stake) = (Stake(0), Stake(0));
        for (id, stake, _) in iter_others(chain, own_index) {
            let probe = &mut self.targets.entry(id).or_default().probe;
            let is_late = match probe.take_if(|thread| thread.is_finished()) {
                Some(thread) => thread.join().unwrap_or(false),
                None => probe.is_some(),
            };
            *(if is_late { &mut late_stake } else { &mut other_stake }) += stake;
        }
        late_stake > other_stake && chain.latest_epoch().committee().exceeds_one_third(late_stake)
    }
}

/// Omits the validators without a valid `api_url`.
fn iter_others(
    chain: &Chain,
    own_index: ValidatorIndex,
) -> impl Iterator<Item = (ValidatorId, Stake, Uri)> {
    let epoch = chain.latest_epoch();
    let others = epoch.committee().iter_validators().filter(move |&other| other != own_index);
    others.filter_map(|validator| {
        let id = epoch.get_member(validator).id;
        let url = chain.address_book().get_addresses(id).api_url.parse().ok()?;
        Some((id, epoch.committee().get_stake(validator), url))
    })
}

fn uses_tls(url: &Uri) -> bool {
    url.scheme_str() == Some("https")
}

fn get_host(url: &Uri) -> &str {
    url.host().unwrap_or_default().trim_matches(['[', ']'])
}

/// Only a timeout is late. An error such as a refused connection says nothing about an uplink.
fn is_api_late(addresses: &[SocketAddr], url: &Uri, tls: &Arc<ClientConfig>) -> bool {
    let (tls, mut is_late) = (uses_tls(url).then_some(tls), false);
    for &address in addresses {
        match request_status(address, url, tls).map_err(|error| error.kind()) {
            Ok(()) | Err(ErrorKind::InvalidData) => return false,
            Err(kind) => is_late |= matches!(kind, ErrorKind::TimedOut | ErrorKind::WouldBlock),
        }
    }
    is_late
}

/// With `tls`, it fails with [`ErrorKind::InvalidData`] once the certificate has arrived.
fn request_status(
    address: SocketAddr,
    url: &Uri,
    tls: Option<&Arc<ClientConfig>>,
) -> io::Result<()> {
    let host = get_host(url);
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

    use proofledger_expected_failure::{allow_failure, expect_failure};
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Parameters, Registry};

    use super::*;

    fn wait_for_lookup(target: &mut Target) {
        while !target.lookup.as_ref().unwrap().is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[tokio::test]
    async fn hung_lookup_is_not_late() {
        let mut genesis = TestnetSeed(1).build_genesis(
            Parameters::default(),
            &[Stake(1); 2],
            &Registry::default(),
        );
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        genesis.validators[1].api_url = format!("http://{}", listener.local_addr().unwrap());
        let (chain, mut probe) = (Chain::new(genesis).unwrap(), ValidatorProbe::new());
        let (_sender, receiver) = std::sync::mpsc::channel();
        let target = probe.targets.entry(chain.latest_epoch().get_member(ValidatorIndex(1)).id);
        target.or_default().update_addresses(move || receiver.recv().unwrap_or_default());
        assert!(!probe.probe_validators(&chain, ValidatorIndex(0)).await);
    }

    #[test]
    fn failed_lookup_keeps_the_last_addresses() {
        let (mut target, address) = (Target::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
        for addresses in [vec![address], vec![], vec![]] {
            target.looked_up_at = None;
            target.update_addresses(move || addresses);
            wait_for_lookup(&mut target);
        }
        assert_eq!(target.addresses, [address]);
    }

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
            let mut probe = ValidatorProbe::new();
            probe.update_addresses(&chain, ValidatorIndex(0));
            probe.targets.values_mut().for_each(wait_for_lookup);
            let actual = probe.probe_validators(&chain, ValidatorIndex(0)).await;
            assert_eq!(actual, expected, "{stakes:?}, {scheme}, {silent_count} silent");
        });
        futures::future::join_all(checks).await;
    }

    /// The validator has started during an outage that includes its name server.
    #[test]
    fn known_issue_api_without_an_address_is_late() {
        let url = "http://validator.invalid".parse().unwrap();
        let is_late = is_api_late(&[], &url, &ValidatorProbe::new().tls);
        expect_failure("is not detected", || assert!(is_late, "the outage is not detected"));
    }

    /// The answer takes as long as a round trip of 550 ms. A busy machine can delay the read until then.
    #[test]
    fn known_issue_distant_api_is_not_late() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let url = format!("http://{address}/").parse().unwrap();
        let client =
            thread::spawn(move || is_api_late(&[address], &url, &ValidatorProbe::new().tls));
        let mut stream = listener.accept().unwrap().0;
        thread::sleep(Duration::from_millis(550));
        let _ = stream.write_all(&[b'x'; MAX_ANSWER_BYTES as usize]);
        let is_late = client.join().unwrap();
        allow_failure("counts as a full uplink", || {
            assert!(!is_late, "the distance counts as a full uplink");
        });
    }

    #[test]
    fn any_answer_is_timely() {
        for scheme in ["http", "https"] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let url = format!("{scheme}://{address}/").parse().unwrap();
            let client =
                thread::spawn(move || is_api_late(&[address], &url, &ValidatorProbe::new().tls));
            let (mut stream, mut request) = (listener.accept().unwrap().0, [0; 15]);
            stream.write_all(&[b'x'; MAX_ANSWER_BYTES as usize]).unwrap();
            stream.read_exact(&mut request).unwrap();
            assert_eq!(&request == b"GET /v1/status ", scheme == "http");
            assert!(!client.join().unwrap(), "{scheme}");
        }
    }
}
