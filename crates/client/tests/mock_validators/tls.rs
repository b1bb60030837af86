use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use proofledger_client::{Client, ClientConfig, ClientError, SessionConfig, TokenEvidence};
use proofledger_types::api::{CREDENTIAL_HEADER, Credential};
use proofledger_types::{Checkpoint, CustomerId, Domain, ProviderId, Round, SlotId, ValidatorId};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::sync::mpsc;

use crate::network::*;
use crate::session::{answer_query, start_idle_session};

const HOST: &str = "127.0.0.1";

/// Returns what `openssl req -x509` generates.
fn build_ca_parameters(common_name: &str, alternative_name: Option<&str>) -> CertificateParams {
    let alternative_names = Vec::from_iter(alternative_name.map(String::from));
    let mut parameters = CertificateParams::new(alternative_names).unwrap();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters
}

fn build_server_config(certificate: &Certificate, key: &KeyPair) -> rustls::ServerConfig {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let key =
        provider.key_provider.load_private_key(PrivateKeyDer::Pkcs8(key.serialize_der().into()));
    let identity = CertifiedKey::new(vec![certificate.der().clone()], key.unwrap());
    let builder = rustls::ServerConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    builder.with_cert_resolver(Arc::new(SingleCertAndKey::from(identity)))
}

async fn start_server(
    certificate: &Certificate,
    key: &KeyPair,
    trusted_pem: Option<String>,
    script: impl Fn(&Request) -> Response + Send + Sync + 'static,
) -> (Arc<Network>, Client) {
    let mut tls = build_server_config(certificate, key);
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let network = Network::start_with_tls(Some(Arc::new(tls).into()), script).await;
    let root_certificate_pem = trusted_pem.map(String::into_bytes);
    let client = network.create_client(ClientConfig { root_certificate_pem, ..Default::default() });
    (network, client)
}

async fn query_server(
    certificate: &Certificate,
    key: &KeyPair,
    trusted_pem: Option<String>,
) -> Result<(), ClientError> {
    let server = start_server(certificate, key, trusted_pem, |request| request.answer_status(0));
    server.await.1.get_status().await.map(drop)
}

#[track_caller]
fn assert_refused(result: Result<(), ClientError>, expected_cause: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_cause), "{message}");
}

#[tokio::test]
async fn self_signed_certificate_is_accepted_only_if_trusted_and_from_the_holder_of_its_key() {
    let [key, other_key] = std::array::from_fn(|_| KeyPair::generate().unwrap());
    let other_pem = build_ca_parameters(HOST, None).self_signed(&other_key).unwrap().pem();
    for parameters in [
        build_ca_parameters(HOST, None),
        build_ca_parameters("validator", Some(HOST)),
        CertificateParams::new([HOST.to_owned()]).unwrap(),
    ] {
        let certificate = &parameters.self_signed(&key).unwrap();
        let bundle = Some(other_pem.clone() + &certificate.pem());
        query_server(certificate, &key, bundle.clone()).await.unwrap();
        assert_refused(query_server(certificate, &other_key, bundle).await, "BadSignature");
        for trusted_pem in [None, Some(other_pem.clone())] {
            let result = query_server(certificate, &key, trusted_pem).await;
            assert_refused(result, "invalid peer certificate");
        }
    }
}

#[tokio::test]
async fn trusted_certificate_needs_the_host_name_and_a_current_validity_period() {
    let key = KeyPair::generate().unwrap();
    let [mut expired, mut postdated] = std::array::from_fn(|_| build_ca_parameters(HOST, None));
    expired.not_after = date_time_ymd(2000, 1, 1);
    postdated.not_before = date_time_ymd(3000, 1, 1);
    for (parameters, cause) in [
        (expired, "Expired"),
        (postdated, "NotValidYet"),
        (build_ca_parameters("other.invalid", None), "not valid for name"),
        (build_ca_parameters(HOST, Some("other.invalid")), "not valid for name"),
    ] {
        let certificate = parameters.self_signed(&key).unwrap();
        assert_refused(query_server(&certificate, &key, Some(certificate.pem())).await, cause);
    }
}

#[tokio::test]
async fn certificate_issued_by_a_trusted_root_is_accepted() {
    let [key, root_key] = std::array::from_fn(|_| KeyPair::generate().unwrap());
    let root = build_ca_parameters("root", None);
    let root_pem = root.self_signed(&root_key).unwrap().pem();
    let parameters = CertificateParams::new([HOST.to_owned()]).unwrap();
    let certificate = parameters.signed_by(&key, &Issuer::new(root, root_key)).unwrap();
    query_server(&certificate, &key, Some(root_pem)).await.unwrap();
}

/// The client's clock is outside each validity period.
#[tokio::test]
async fn session_accepts_a_certificate_that_is_valid_at_the_certified_time() {
    let [key, root_key] = std::array::from_fn(|_| KeyPair::generate().unwrap());
    let root = build_ca_parameters("root", None);
    let root_pem = root.self_signed(&root_key).unwrap().pem();
    let issuer = Issuer::new(root, root_key);
    for (year, certified_year, is_issued) in
        [(2000, 2000, true), (3000, 3000, false), (3000, 3000, true), (2000, 2002, true)]
    {
        let mut parameters = CertificateParams::new([HOST.to_owned()]).unwrap();
        (parameters.not_before, parameters.not_after) =
            (date_time_ymd(year, 1, 1), date_time_ymd(year + 1, 1, 1));
        let certificate = match is_issued {
            true => parameters.signed_by(&key, &issuer).unwrap(),
            false => parameters.self_signed(&key).unwrap(),
        };
        let trusted_pem = if is_issued { root_pem.clone() } else { certificate.pem() };
        let commit_time_ms = 1000 * date_time_ymd(certified_year, 6, 1).unix_timestamp() as u64;
        let query_count = AtomicUsize::new(0);
        let script = move |request: &Request| match request.uri.path() {
            "/v1/certificates/latest" => {
                // The first answers are those of a chain that has halted before the validity period.
                let is_halted = query_count.fetch_add(1, Relaxed) < 4;
                let commit_time_ms = if is_halted { 0 } else { commit_time_ms };
                let checkpoint = Checkpoint { commit_time_ms, ..Default::default() };
                encode_response(&request.certify_checkpoint(checkpoint))
            }
            _ => request.answer_status(0),
        };
        let (network, client) = start_server(&certificate, &key, Some(trusted_pem), script).await;
        let (evidence, observer) = (Arc::new(TokenEvidence), Arc::new(|_, _| ()));
        let config = SessionConfig::new(ProviderId(0), derive_client_key(), evidence, observer);
        let _session = client.start_session(config);
        if year == certified_year {
            wait_until(async || client.get_status().await.is_ok()).await;
            continue;
        }
        // Only an error at the certified time names that time.
        let certified_seconds = &(commit_time_ms / 1000 / 1000).to_string();
        let is_refused = |error: ClientError| error.to_string().contains(certified_seconds);
        wait_until(async || is_refused(client.get_status().await.unwrap_err())).await;
        let requests = network.list_requests("/v1/certificates/latest");
        assert!(requests.iter().all(|request| !request.headers.contains_key(CREDENTIAL_HEADER)));
    }
}

/// Sends the ALPN list of each handshake to a channel, and has no certificate.
#[derive(Debug)]
struct ProtocolRecorder(mpsc::UnboundedSender<Vec<Vec<u8>>>);

impl ResolvesServerCert for ProtocolRecorder {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        _ = self.0.send(hello.alpn()?.map(Vec::from).collect());
        None
    }
}

#[tokio::test]
async fn a_handshake_offers_a_credential_that_no_request_can_show() {
    let (sender, mut protocol_lists) = mpsc::unbounded_channel();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = rustls::ServerConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = Arc::new(builder.with_cert_resolver(Arc::new(ProtocolRecorder(sender))));
    let network =
        Network::start_with_tls(Some(tls.into()), |request| request.answer_status(0)).await;
    let client = network.create_client(ClientConfig::default());
    let key = SEED.derive_customer_seed(CustomerId(0)).to_signing_key();
    let receive_credential = async {
        loop {
            if let [http2, http1, name] = &protocol_lists.recv().await.unwrap()[..] {
                assert_eq!([&http2[..], http1], [&b"h2"[..], b"http/1.1"]);
                break Credential::from_protocol_name(name).unwrap();
            }
        }
    };
    let credential = tokio::select! {
        biased;
        credential = receive_credential => credential,
        _ = client.file_challenge(CustomerId(0), &key, SlotId(0)) => panic!("no credential was offered"),
    };
    let is_valid = |domain| {
        let now = SystemTime::now();
        (0..4).any(|id| {
            credential.is_valid(domain, &network.chain, ValidatorId(id), key.public_key(), now)
        })
    };
    assert_eq!([Domain::HandshakeCredential, Domain::Credential].map(is_valid), [true, false]);
}

/// The open challenge stream occupies one connection, so the submissions need another.
#[tokio::test]
async fn session_proves_through_a_server_that_offers_only_http1() {
    let key = KeyPair::generate().unwrap();
    let certificate = build_ca_parameters(HOST, None).self_signed(&key).unwrap();
    for protocols in [vec![b"http/1.1".to_vec()], Vec::new()] {
        let mut tls = build_server_config(&certificate, &key);
        tls.alpn_protocols = protocols;
        let network = Network::start_with_tls(Some(Arc::new(tls).into()), |request| match request
            .uri
            .path()
        {
            "/v1/openings/stream" => Response::IdleStream,
            "/v1/submissions" => encode_response(&request.receipt_items()),
            _ => answer_query(request, Round(1), &Default::default()),
        })
        .await;
        let root_certificate_pem = Some(certificate.pem().into_bytes());
        let client =
            network.create_client(ClientConfig { root_certificate_pem, ..Default::default() });
        let _session = start_idle_session(&client, 0);
        let has_request = |path| !network.list_requests(path).is_empty();
        wait_until(async || has_request("/v1/openings/stream") && has_request("/v1/submissions"))
            .await;
        let request = network.list_requests("/v1/submissions").remove(0);
        assert!(request.headers["host"].as_bytes().starts_with(HOST.as_bytes()));
        assert!(request.headers.contains_key(CREDENTIAL_HEADER));
    }
}

#[tokio::test]
async fn probe_accepts_an_untrusted_certificate_but_no_error_and_reuses_no_connection() {
    let key = KeyPair::generate().unwrap();
    let certificate = build_ca_parameters("other.invalid", None).self_signed(&key).unwrap();
    let (network, _) =
        start_server(&certificate, &key, None, |request| match request.validator.0 {
            0 => Response::Body(b"{}".into()),
            _ => Response::ProxyError,
        })
        .await;
    let probe = proofledger_client::ApiProbe::new(network.chain.latest_epoch().parameters());
    for validator in [0, 1, 0].map(ValidatorId) {
        let api_url = &network.chain.get_addresses(validator).api_url;
        assert_eq!(
            probe
                .is_reachable(
                    validator,
                    &proofledger_types::Addresses {
                        api_url: api_url.clone(),
                        ..Default::default()
                    }
                )
                .await,
            validator.0 == 0
        );
    }
    assert_eq!(network.list_requests("/v1/heartbeats").len(), 3);
    wait_until(async || network.count_open_connections() == 0).await;
}

#[tokio::test]
async fn own_certificate_of_a_validator_cannot_issue_another() {
    for own in [build_ca_parameters(HOST, None), build_ca_parameters("validator", Some(HOST))] {
        let [key, own_key] = std::array::from_fn(|_| KeyPair::generate().unwrap());
        let own_pem = own.self_signed(&own_key).unwrap().pem();
        let parameters = CertificateParams::new([HOST.to_owned()]).unwrap();
        let issued = parameters.signed_by(&key, &Issuer::new(own, own_key)).unwrap();
        assert_refused(query_server(&issued, &key, Some(own_pem)).await, "UnknownIssuer");
    }
}
