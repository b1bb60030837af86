//! Measures the TLS handshakes that one validator completes per second, by the offered rate.
//!
//! usage: measure_handshakes PROOFLEDGER_BINARY VALIDATOR_CORE_COUNT RATE...
//!
//! The validator has one API thread, an RSA certificate and the last cores of this process. Each
//! attempt comes from another provider and source address, shows its credentials as the SDK does, and
//! is complete with the answer to its first request.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use proofledger_devnet::{Devnet, DevnetConfig, TlsIdentity};
use proofledger_types::api::{Account, CREDENTIAL_HEADER, Credential};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, ProviderId, SigningKey, Stake, ValidatorId};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEED: TestnetSeed = TestnetSeed(1);
const PROVIDER_COUNT: u32 = 100_000;
const WARM_UP_DURATION: Duration = Duration::from_secs(6);
const MEASURED_DURATION: Duration = Duration::from_secs(6);
/// That of the SDK.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

struct Target {
    chain: Arc<Chain>,
    address: SocketAddr,
    tls: rustls::ClientConfig,
    keys: Vec<SigningKey>,
    completed_count: AtomicU32,
}

impl Target {
    async fn complete_handshake(&self, index: u32) -> Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::from_bits(0x7f10_0001 + index), 0).into())?;
        socket.set_zero_linger()?;
        let stream = socket.connect(self.address).await?;
        stream.set_nodelay(true)?;
        let (account, key) = (Account::Provider(ProviderId(index)), &self.keys[index as usize]);
        let [for_handshake, for_request] = [Credential::sign_for_handshake, Credential::sign]
            .map(|sign| move || sign(&self.chain, ValidatorId(0), account, key, SystemTime::now()));
        let mut tls = self.tls.clone();
        tls.alpn_protocols = vec![b"http/1.1".to_vec(), for_handshake().to_protocol_name()];
        let connector = tokio_rustls::TlsConnector::from(Arc::new(tls));
        let mut stream = connector.connect(ServerName::from(self.address.ip()), stream).await?;
        let header = format!("{CREDENTIAL_HEADER}: {}", for_request().to_header());
        stream
            .write_all(format!("GET /health/live HTTP/1.1\r\n{header}\r\n\r\n").as_bytes())
            .await?;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await?;
        ensure!(status_line == *b"HTTP/1.1 200");
        self.completed_count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Returns the completed handshakes per second.
    async fn offer_handshakes(self: &Arc<Self>, rate: f64) -> f64 {
        let (started_at, mut tasks, mut offered_count) = (Instant::now(), JoinSet::new(), 0);
        for end in [WARM_UP_DURATION, WARM_UP_DURATION + MEASURED_DURATION] {
            self.completed_count.store(0, Relaxed);
            while started_at.elapsed() < end {
                while f64::from(offered_count) < started_at.elapsed().as_secs_f64() * rate {
                    let (target, index) = (self.clone(), offered_count % PROVIDER_COUNT);
                    tasks.spawn(tokio::time::timeout(ATTEMPT_TIMEOUT, async move {
                        target.complete_handshake(index).await.is_ok()
                    }));
                    offered_count += 1;
                }
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        }
        f64::from(self.completed_count.load(Relaxed)) / MEASURED_DURATION.as_secs_f64()
    }
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [binary, core_count, rates @ ..] = &arguments[..] else {
        anyhow::bail!("usage: measure_handshakes PROOFLEDGER_BINARY VALIDATOR_CORE_COUNT RATE...");
    };
    let (directory, identity) = (tempfile::tempdir()?, TlsIdentity::derive(SEED, &[])?);
    let config = DevnetConfig {
        node_settings: toml::from_str("api_thread_count = 1")?,
        core_limit: Some(core_count.parse()?),
        api_tls: Some(identity.clone()),
        ..DevnetConfig::new(directory.path(), binary, SEED, Parameters::default(), vec![Stake(1)])
    };
    let providers = (0..PROVIDER_COUNT).map(ProviderId);
    let mut devnet =
        Devnet::create(config, &SEED.build_registry(PROVIDER_COUNT, 1, providers.clone()))?;
    let mut own_cores = sched_getaffinity(None)?;
    let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| own_cores.is_set(core)));
    allowed.into_iter().rev().take(core_count.parse()?).for_each(|core| own_cores.unset(core));
    sched_setaffinity(None, &own_cores).context("no core is left for the clients")?;

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(identity.certificate_pem.as_bytes())?)?;
    let mut tls = rustls::ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.resumption = rustls::client::Resumption::disabled();
    let target = Arc::new(Target {
        chain: devnet.chain().clone(),
        address: devnet.chain().genesis().validators[0].api_url.replace("https://", "").parse()?,
        tls,
        keys: providers.map(|id| SEED.derive_provider_seed(id).to_signing_key()).collect(),
        completed_count: 0.into(),
    });
    tokio::runtime::Runtime::new()?.block_on(async {
        for rate in rates {
            devnet.start_all()?;
            devnet.wait_until_ready(Duration::from_secs(60)).await?;
            let completed_rate = target.offer_handshakes(rate.parse()?).await;
            println!("{rate} offered, {completed_rate:.0} completed per second");
            devnet.validators_mut()[0].kill()?;
        }
        Ok(())
    })
}
