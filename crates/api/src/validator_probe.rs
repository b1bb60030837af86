//! Measures whether the APIs of the other validators answer this one in time.
//!
//! No provider controls that. A probe crosses this validator's uplink and the uplink of the other
//! API, so it also fails where the APIs have links of their own.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use dns_lookup::{LookupError, LookupErrorKind};
use hyper::Uri;
use proofledger_types::api::PeerStatus;
use proofledger_types::{Chain, Committee, Stake, ValidatorId, ValidatorIndex};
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
/// The interval until the first lookup has an answer.
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: u64 = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    /// The late validators have more stake than the other running ones. With those that are down, they
    /// have more than 1/3 of all stake.
    Late,
    Timely,
    /// The result depends on validators that could not be probed, because their names were unresolved.
    Inconclusive,
}

/// `None` if no name server has answered, and empty if the name has no address.
type LookupResult = Option<Vec<IpAddr>>;

#[derive(Default)]
struct Target {
    /// The result of the last lookup that had addresses, or else of the last that had an answer.
    addresses: LookupResult,
    /// A lookup cannot be cancelled, so there is no new one until it has ended.
    lookup: Option<JoinHandle<LookupResult>>,
    looked_up_at: Option<Instant>,
    probe: Option<JoinHandle<Outcome>>,
    was_reachable: bool,
}

/// The outcome of one validator's probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    /// No address has a route, or a firewall says so.
    Unreachable,
    /// An error such as a refused connection, which says nothing about an uplink.
    Failed,
    Late,
    Answered,
}

impl Target {
    /// Returns whether the probe is late. A lost route is too, but a firewall may always report one.
    fn record_outcome(&mut self, outcome: Outcome) -> bool {
        self.was_reachable |= matches!(outcome, Outcome::Failed | Outcome::Answered);
        outcome == Outcome::Late || outcome == Outcome::Unreachable && self.was_reachable
    }

    fn update_addresses(&mut self, look_up: impl FnOnce() -> LookupResult + Send + 'static) {
        let result = self.lookup.take_if(|thread| thread.is_finished()).map(JoinHandle::join);
        if let Some(Ok(Some(addresses))) = result
            && (!addresses.is_empty() || self.addresses.is_none())
        {
            self.addresses = Some(addresses);
        }
        let interval =
            if self.addresses.is_some() { LOOKUP_INTERVAL } else { LOOKUP_RETRY_INTERVAL };
        if self.lookup.is_none() && self.looked_up_at.is_none_or(|time| time.elapsed() >= interval)
        {
            (self.lookup, self.looked_up_at) = (spawn_thread(look_up), Some(Instant::now()));
        }
    }
}

/// Keeps two addresses, so that a probe ends within [`PROBE_DURATION`]. They are of different families if
/// possible, because a whole family can be unreachable.
fn select_addresses(result: Result<impl Iterator<Item = IpAddr>, LookupError>) -> LookupResult {
    let mut addresses = match result {
        Ok(addresses) => addresses,
        Err(error) => return (!matches!(error.kind(), LookupErrorKind::Again)).then(Vec::new),
    };
    let first = addresses.next();
    let is_same_family =
        |other: &IpAddr| first.is_some_and(|first| first.is_ipv4() == other.is_ipv4());
    Some(first.into_iter().chain(addresses.min_by_key(is_same_family)).collect())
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
            let look_up = move || select_addresses(dns_lookup::lookup_host(get_host(&url)));
            self.targets.entry(id).or_default().update_addresses(look_up);
        }
    }

    /// Probes all validators but `own_index`. With `is_unresolved_late`, a validator counts as late if no
    /// lookup of its name has had an answer, as after a start during an outage.
    pub async fn probe_validators(
        &mut self,
        chain: &Chain,
        own_index: ValidatorIndex,
        peers: &[PeerStatus],
        is_unresolved_late: bool,
    ) -> ProbeResult {
        self.update_addresses(chain, own_index);
        let mut unprobed = Vec::new();
        for (id, _, url) in iter_others(chain, own_index) {
            let target = self.targets.entry(id).or_default();
            unprobed.extend(target.addresses.is_none().then_some(id));
            if target.probe.as_ref().is_none_or(JoinHandle::is_finished) {
                let addresses = target.addresses.clone().unwrap_or_default();
                let tls = self.tls.clone();
                target.probe =
                    spawn_thread(move || probe_api(&addresses, &url, &tls, connect_with_timeout));
            }
        }
        tokio::time::sleep(PROBE_DURATION).await;
        self.update_addresses(chain, own_index);
        let (mut tally, mut tally_with_unprobed) = (Tally::default(), Tally::default());
        let committee = chain.latest_epoch().committee();
        for (id, validator, _) in iter_others(chain, own_index) {
            let target = self.targets.entry(id).or_default();
            let is_late = match target.probe.take_if(|thread| thread.is_finished()) {
                _ if target.addresses.is_none() => is_unresolved_late,
                Some(thread) => thread.join().is_ok_and(|outcome| target.record_outcome(outcome)),
                None => target.probe.is_some(),
            };
            let is_down = peers.get(validator.to_usize()).is_some_and(|peer| !peer.is_connected);
            let stake = committee.get_stake(validator);
            tally.add_stake(stake, is_late, is_down);
            tally_with_unprobed.add_stake(stake, is_late || unprobed.contains(&id), is_down);
        }
        match (tally.is_late(committee), tally_with_unprobed.is_late(committee)) {
            (true, _) => ProbeResult::Late,
            (false, true) => ProbeResult::Inconclusive,
            (false, false) => ProbeResult::Timely,
        }
    }
}

/// The stake of the probed validators.
#[derive(Default)]
struct Tally {
    late: Stake,
    /// Without a peer connection. A stopped validator refuses the probe, which says nothing about an uplink.
    down: Stake,
    other: Stake,
}

impl Tally {
    fn add_stake(&mut self, stake: Stake, is_late: bool, is_down: bool) {
        match (is_late, is_down) {
            (true, _) => self.late += stake,
            (false, true) => self.down += stake,
            (false, false) => self.other += stake,
        }
    }

    /// Byzantine validators cannot make it true while an honest quorum is connected.
    fn is_late(&self, committee: &Committee) -> bool {
        self.late > self.other && committee.exceeds_one_third(self.late + self.down)
    }
}

/// Omits the validators without a valid `api_url`.
fn iter_others(
    chain: &Chain,
    own_index: ValidatorIndex,
) -> impl Iterator<Item = (ValidatorId, ValidatorIndex, Uri)> {
    let epoch = chain.latest_epoch();
    let others = epoch.committee().iter_validators().filter(move |&other| other != own_index);
    others.filter_map(|validator| {
        let id = epoch.get_member(validator).id;
        let url = chain.address_book().get_addresses(id).api_url.parse().ok()?;
        Some((id, validator, url))
    })
}

fn uses_tls(url: &Uri) -> bool {
    url.scheme_str() == Some("https")
}

fn get_host(url: &Uri) -> &str {
    url.host().unwrap_or_default().trim_matches(['[', ']'])
}

/// `timeout` also applies to each read.
fn connect_with_timeout(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    Ok(stream)
}

/// Tries `addresses` until one answers, and returns the greatest outcome.
fn probe_api<Stream: Read + Write>(
    addresses: &[IpAddr],
    url: &Uri,
    tls: &Arc<ClientConfig>,
    connect: impl Fn(SocketAddr, Duration) -> io::Result<Stream>,
) -> Outcome {
    let port = url.port_u16().unwrap_or(if uses_tls(url) { 443 } else { 80 });
    let (tls, mut outcome) = (uses_tls(url).then_some(tls), Outcome::Unreachable);
    for &address in addresses {
        let stream = connect((address, port).into(), STEP_TIMEOUT);
        let result = stream.and_then(|stream| request_status(stream, url, tls));
        outcome = outcome.max(match result.map_err(|error| error.kind()) {
            Ok(()) | Err(ErrorKind::InvalidData) => return Outcome::Answered,
            Err(ErrorKind::TimedOut | ErrorKind::WouldBlock) => Outcome::Late,
            Err(ErrorKind::NetworkUnreachable | ErrorKind::HostUnreachable) => Outcome::Unreachable,
            Err(_) => Outcome::Failed,
        });
    }
    outcome
}

/// With `tls`, it fails with [`ErrorKind::InvalidData`] once the certificate has arrived.
fn request_status(
    mut stream: impl Read + Write,
    url: &Uri,
    tls: Option<&Arc<ClientConfig>>,
) -> io::Result<()> {
    let host = get_host(url);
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

    use proofledger_expected_failure::expect_failure;
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Parameters, Registry, Round};

    use super::*;

    fn wait_for_lookup(target: &mut Target) {
        while !target.lookup.as_ref().unwrap().is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns a chain whose validator 1 has its API at `listener`.
    fn create_chain(listener: &TcpListener) -> Chain {
        let mut genesis = TestnetSeed(1).build_genesis(
            Parameters::default(),
            &[Stake(1); 2],
            &Registry::default(),
        );
        genesis.validators[1].api_url = format!("http://{}", listener.local_addr().unwrap());
        Chain::new(genesis).unwrap()
    }

    /// The validator has started during an outage that includes its name server.
    #[tokio::test]
    async fn hung_first_lookup_is_late_only_with_is_unresolved_late() {
        let chain = create_chain(&TcpListener::bind("127.0.0.1:0").unwrap());
        let cases = [(false, ProbeResult::Inconclusive), (true, ProbeResult::Late)];
        let checks = cases.map(async |(is_unresolved_late, expected)| {
            let mut probe = ValidatorProbe::new();
            let (_sender, receiver) = std::sync::mpsc::channel();
            let target = probe.targets.entry(chain.latest_epoch().get_member(ValidatorIndex(1)).id);
            target.or_default().update_addresses(move || receiver.recv().ok());
            let actual =
                probe.probe_validators(&chain, ValidatorIndex(0), &[], is_unresolved_late).await;
            assert_eq!(actual, expected);
        });
        futures::future::join_all(checks).await;
    }

    #[test]
    fn only_temporary_lookup_failure_leaves_a_name_unresolved() {
        for (error_number, expected) in [(libc::EAI_AGAIN, None), (libc::EAI_NONAME, Some(vec![]))]
        {
            let result = Err::<std::iter::Empty<_>, _>(LookupError::new(error_number));
            assert_eq!(select_addresses(result), expected);
        }
    }

    #[test]
    fn addresses_of_one_family_do_not_displace_the_other() {
        let addresses = ["::1", "::2", "::3", "127.0.0.1"].map(|text| text.parse().unwrap());
        for (count, indexes) in [(1, &[0][..]), (3, &[0, 1]), (4, &[0, 3])] {
            let expected = indexes.iter().map(|&index| addresses[index]).collect();
            assert_eq!(select_addresses(Ok(addresses.into_iter().take(count))), Some(expected));
        }
    }

    #[test]
    fn failed_lookup_keeps_the_last_addresses() {
        let (mut target, found) = (Target::default(), Some(vec![IpAddr::from([127, 0, 0, 1])]));
        for (result, expected) in [
            (None, None),
            (Some(vec![]), Some(vec![])),
            (found.clone(), found.clone()),
            (Some(vec![]), found.clone()),
            (None, found.clone()),
        ] {
            target.looked_up_at = None;
            target.update_addresses(move || result);
            wait_for_lookup(&mut target);
            target.looked_up_at = Some(Instant::now());
            target.update_addresses(|| unreachable!("no lookup is due"));
            assert_eq!(target.addresses, expected);
        }
    }

    /// The kernel accepts connections for a listener, which then stay silent. Without one, it refuses.
    #[tokio::test]
    async fn only_silence_of_most_other_stake_and_over_a_third_is_late() {
        let cases = [
            (&[1, 1, 1, 1][..], "http", 2, None, true),
            (&[1, 1, 1, 1], "https", 2, None, true),
            (&[1, 1, 1, 1], "http", 1, None, false),
            (&[1, 4, 2, 3], "http", 1, None, false),
            (&[4, 1, 1], "http", 2, None, false),
            (&[40, 15, 15, 30], "http", 2, None, false),
            (&[40, 15, 15, 30], "http", 2, Some(3), true),
            (&[1, 1, 1, 1], "http", 1, Some(3), false),
            (&[7, 2, 1], "http", 1, Some(2), false),
        ];
        let checks = cases.map(async |(stakes, scheme, silent_count, stopped_index, expected)| {
            let peers = Vec::from_iter((0..stakes.len() as u16).map(|index| PeerStatus {
                validator: ValidatorIndex(index),
                is_connected: Some(index) != stopped_index,
                round: Round(0),
                has_equivocated: false,
                queue_delay: None,
                restart_vote: None,
            }));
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
            let actual = probe.probe_validators(&chain, ValidatorIndex(0), &peers, true).await;
            let expected = if expected { ProbeResult::Late } else { ProbeResult::Timely };
            assert_eq!(actual, expected, "{stakes:?}, {scheme}, {silent_count} silent");
        });
        futures::future::join_all(checks).await;
    }

    fn is_listener_late(address: SocketAddr, scheme: &str) -> bool {
        let url = format!("{scheme}://{address}/").parse().unwrap();
        probe_api(&[address.ip()], &url, &ValidatorProbe::new().tls, connect_with_timeout)
            == Outcome::Late
    }

    #[test]
    fn unreachable_api_is_late_only_if_it_has_been_reachable() {
        let (url, tls) = ("http://127.0.0.1/".parse().unwrap(), ValidatorProbe::new().tls);
        let mut target = Target::default();
        for (kind, expected) in [
            (ErrorKind::HostUnreachable, false),
            (ErrorKind::NetworkUnreachable, false),
            (ErrorKind::ConnectionRefused, false),
            (ErrorKind::HostUnreachable, true),
            (ErrorKind::NetworkUnreachable, true),
        ] {
            let connect = |_, _| Err::<io::Empty, _>(kind.into());
            let outcome = probe_api(&[[127, 0, 0, 1].into()], &url, &tls, connect);
            assert_eq!(target.record_outcome(outcome), expected, "{kind}");
        }
    }

    /// The simulated link loses nothing, and fails a connection whose timeout is below its round trip.
    #[test]
    fn known_issue_distant_api_is_not_late() {
        let is_late = |round_trip_ms| {
            let connect = |_, timeout| match timeout < Duration::from_millis(round_trip_ms) {
                true => Err(ErrorKind::TimedOut.into()),
                false => Ok(io::empty()),
            };
            let url = "http://127.0.0.1/".parse().unwrap();
            probe_api(&[[127, 0, 0, 1].into()], &url, &ValidatorProbe::new().tls, connect)
                == Outcome::Late
        };
        assert!(!is_late(300));
        expect_failure("counts as a full uplink", || {
            assert!(!is_late(550), "the distance counts as a full uplink");
        });
    }

    /// The listener's filter is the BPF instruction `ret #0`, which drops every packet.
    #[cfg(target_os = "linux")]
    #[test]
    fn known_issue_api_behind_a_dropping_firewall_is_not_late() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let filter = [socket2::SockFilter::new(6, 0, 0, 0)];
        socket2::SockRef::from(&listener).attach_filter(&filter).unwrap();
        let is_late = is_listener_late(listener.local_addr().unwrap(), "http");
        expect_failure("counts as a full uplink", || {
            assert!(!is_late, "the firewall counts as a full uplink");
        });
    }

    #[test]
    fn any_answer_is_timely() {
        for scheme in ["http", "https"] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let client = thread::spawn(move || is_listener_late(address, scheme));
            let (mut stream, mut request) = (listener.accept().unwrap().0, [0; 15]);
            stream.write_all(&[b'x'; MAX_ANSWER_BYTES as usize]).unwrap();
            stream.read_exact(&mut request).unwrap();
            assert_eq!(&request == b"GET /v1/status ", scheme == "http");
            assert!(!client.join().unwrap(), "{scheme}");
        }
    }
}
