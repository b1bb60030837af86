//! The traffic of a `hostile_clients` fault. It uses its own HTTP/1.1 connections, so it competes
//! with honest clients only at the validators.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use parking_lot::Mutex;
use proofledger_types::api::{
    Account, BINARY_CONTENT_TYPE, CREDENTIAL_HEADER, Credential, SubmitRequest,
};
use proofledger_types::{
    ChunkOpening, Digest, Evidence, ProviderId, SecretSeed, SlotId, SlotProof, SubmissionBody,
    ValidatorId, encode,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::broadcast;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use super::worker::Worker;
use crate::monitor::wait_until;
use crate::proxy::get_api_address;

/// The invalid evidence that a hostile provider adds to each submission.
const PADDING_BYTES: usize = 32 << 10;
/// A connection that is this many requests behind its provider skips the oldest.
const MAX_QUEUED_REQUESTS: usize = 16;
/// A stranger opens one connection per this interval, and keeps it open meanwhile.
const STRANGER_INTERVAL: Duration = Duration::from_secs(1);
const REQUESTS_PER_CONNECTION: usize = 8;
const SIGNATURES_PER_REQUEST: u32 = 64;
/// On loopback, stranger `i` has this address plus `i`.
const FIRST_STRANGER_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

type Stream = Either<TcpStream, TlsStream<TcpStream>>;

/// The request bodies of each hostile provider, for its connection to each validator.
pub(super) type HostileSenders = Mutex<HashMap<ProviderId, broadcast::Sender<Arc<[u8]>>>>;

impl Worker {
    /// Pads `body`, which holds proofs of `provider`, and sends it twice to every validator.
    pub(super) fn send_padded_copies(
        self: &Arc<Self>,
        provider: ProviderId,
        mut body: SubmissionBody,
    ) {
        if let SubmissionBody::Proofs { proofs, .. } = &mut body {
            let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; PADDING_BYTES])]);
            proofs.push(SlotProof { slot: proofs[0].slot, evidence });
        }
        let submissions = vec![self.sign_as_provider(provider, body); 2];
        let request = encode(&SubmitRequest { submissions, wait_for_commit: false });
        let mut senders = self.hostile_senders.lock();
        let sender = senders.entry(provider).or_insert_with(|| {
            let sender = broadcast::Sender::new(MAX_QUEUED_REQUESTS);
            for validator in self.client.chain().latest_epoch().roster().iter_validators() {
                tokio::spawn(self.clone().relay_requests(provider, validator, sender.subscribe()));
            }
            sender
        });
        sender.send(request.into()).expect("the connection tasks run until the runtime ends");
    }

    /// Sends each body under the provider's credential. After an error, the next one reconnects.
    async fn relay_requests(
        self: Arc<Self>,
        provider: ProviderId,
        validator: ValidatorId,
        mut bodies: broadcast::Receiver<Arc<[u8]>>,
    ) {
        let chain = self.client.chain();
        let api_url = chain.get_addresses(validator).api_url;
        let (address, id) = (get_api_address(&api_url), validator);
        let key = self.scenario().seed.derive_provider_seed(provider).to_signing_key();
        let mut connection = None;
        loop {
            let Ok(body) = bodies.recv().await else { continue };
            if connection.is_none() {
                connection = self.open_stream(address, None).await.ok().map(|stream| {
                    let (mut reader, writer) = tokio::io::split(stream);
                    tokio::spawn(async move {
                        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
                    });
                    writer
                });
            }
            let account = Account::Provider(provider);
            let credential = Credential::sign(chain, id, account, &key, SystemTime::now());
            let header = format!("{CREDENTIAL_HEADER}: {}\r\n", credential.to_header());
            if let Some(writer) = &mut connection
                && send_bytes(writer, &build_request(&header, &body)).await.is_err()
            {
                connection = None;
            }
        }
    }

    /// Runs the strangers of the fault, if it has any, while it is active.
    pub(super) async fn run_strangers(self: Arc<Self>, fault_index: usize) {
        let (monitor, scenario) = (&self.context.monitor, self.scenario());
        let Some(stranger_count) = scenario.workload.faults[fault_index].strangers else { return };
        wait_until(|| monitor.faults.is_active(fault_index)).await;
        let (chain, bytes) = (&monitor.chain, self.build_stranger_bytes());
        let run_stranger = async |index: u32| {
            tokio::time::sleep(STRANGER_INTERVAL.mul_f64(rand::random())).await;
            while monitor.faults.is_active(fault_index) {
                let members = chain.latest_epoch().roster().members();
                let validator = members[rand::random_range(0..members.len())];
                let api_url = chain.get_addresses(validator).api_url;
                let address = get_api_address(&api_url);
                let send_and_hold = async {
                    let _connection = self.send_as_stranger(index, address, &bytes).await;
                    std::future::pending::<()>().await
                };
                _ = tokio::time::timeout(STRANGER_INTERVAL, send_and_hold).await;
            }
        };
        futures::future::join_all((0..stranger_count).map(run_stranger)).await;
    }

    /// Returns requests that an unregistered key has signed. The body of the last is incomplete.
    fn build_stranger_bytes(&self) -> Vec<u8> {
        let (key, market) = (SecretSeed::generate().to_signing_key(), &self.scenario().market);
        let sign_proof = |index| {
            let (slot, evidence) = (SlotId(index), Evidence::Token(Digest::default()));
            let (provider, proofs) =
                (market.get_provider(slot), vec![SlotProof { slot, evidence }]);
            SubmissionBody::Proofs { provider, period: 0, proofs }.sign(self.client.chain(), &key)
        };
        let submissions = (0..SIGNATURES_PER_REQUEST).map(sign_proof).collect();
        let body = encode(&SubmitRequest { submissions, wait_for_commit: false });
        let mut bytes = build_request("", &body).repeat(REQUESTS_PER_CONNECTION);
        bytes.truncate(bytes.len() - body.len() / 2);
        bytes
    }

    async fn send_as_stranger(
        &self,
        index: u32,
        address: &str,
        bytes: &[u8],
    ) -> io::Result<Stream> {
        let source = Ipv4Addr::from_bits(FIRST_STRANGER_ADDRESS.to_bits() + index);
        let mut stream = self.open_stream(address, Some(source)).await?;
        send_bytes(&mut stream, bytes).await?;
        Ok(stream)
    }

    /// `source` applies only on loopback, which alone offers a machine further source addresses.
    async fn open_stream(&self, address: &str, source: Option<Ipv4Addr>) -> io::Result<Stream> {
        let stream = match (address.parse(), source) {
            (Ok(SocketAddr::V4(target)), Some(source)) if target.ip().is_loopback() => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source, 0).into())?;
                socket.connect(target.into()).await?
            }
            _ => TcpStream::connect(address).await?,
        };
        let Some(identity) = self.scenario().get_tls_identity() else {
            return Ok(Either::Left(stream));
        };
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::from_pem_slice(
            identity.certificate_pem.as_bytes(),
        ));
        let config = rustls::ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        // Every validator's certificate has this name.
        let name = ServerName::from(std::net::IpAddr::from(Ipv4Addr::LOCALHOST));
        TlsConnector::from(Arc::new(config)).connect(name, stream).await.map(Either::Right)
    }
}

async fn send_bytes(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    writer.write_all(bytes).await?;
    writer.flush().await
}

fn build_request(extra_header: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "POST /v1/submissions HTTP/1.1\r\nhost: validator\r\ncontent-type: {BINARY_CONTENT_TYPE}\r\n\
         content-length: {}\r\n{extra_header}\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}
