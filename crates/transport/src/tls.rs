//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) that must be those of peers.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::RwLock;
use proofledger_types::{Digest, PublicKey, SecretSeed, ValidatorId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, ServerConfig, ServerConnection, SignatureScheme,
};

use crate::transport::OWN_ID;

/// The DER encodings of an Ed25519 key pair, up to the 32 key bytes (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A handshake without a common ALPN name gets the kind [`ErrorKind::Unsupported`].
pub(crate) fn convert_error(error: Error) -> io::Error {
    match error {
        Error::NoApplicationProtocol
        | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => io::Error::new(
            ErrorKind::Unsupported,
            "the peer has another chain id, or runs an incompatible release",
        ),
        error => io::Error::new(ErrorKind::InvalidData, error),
    }
}

/// Follows the record boundaries of received ciphertext, which the session does not expose.
#[derive(Default)]
pub(crate) struct PartialRecord {
    header: [u8; 5],
    /// The received bytes of the incomplete record.
    pub byte_count: usize,
}

impl PartialRecord {
    pub fn add_ciphertext(&mut self, mut ciphertext: &[u8]) {
        while let Some(&first_byte) = ciphertext.first() {
            let header_byte = self.header.get_mut(self.byte_count).map(|byte| *byte = first_byte);
            let [.., high, low] = self.header;
            let record_bytes = self.header.len() + usize::from(u16::from_be_bytes([high, low]));
            let missing_bytes = header_byte.map_or(record_bytes - self.byte_count, |()| 1);
            let length = missing_bytes.min(ciphertext.len());
            self.byte_count = (self.byte_count + length) % record_bytes;
            ciphertext = &ciphertext[length..];
        }
    }
}

/// Creates the TLS sessions of one validator.
pub(crate) struct TlsContext {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    verifier: Arc<CommitteeVerifier>,
    own_key: PublicKey,
}

impl TlsContext {
    /// The handshake fails unless both sides have the same chain and `protocol_version`.
    pub fn new(chain_id: Digest, seed: &SecretSeed, protocol_version: u32) -> Result<Self, Error> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let protocols = vec![format!("proofledger/{protocol_version}/{chain_id}").into()];
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &seed.0].concat());
        let own_key = seed.to_signing_key().public_key();
        let public_key = [PUBLIC_KEY_PREFIX, &own_key.0].concat();
        let signer = provider.key_provider.load_private_key(private_key.into())?;
        let key = Arc::new(CertifiedKey::new(vec![public_key.into()], signer));
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Arc::new(CommitteeVerifier { peers: RwLock::default(), algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server), verifier, own_key })
    }

    pub fn own_key(&self) -> PublicKey {
        self.own_key
    }

    /// Accepts the keys of `peers`, and the own one.
    pub fn set_peers(&self, peers: impl Iterator<Item = (PublicKey, ValidatorId)>) {
        *self.verifier.peers.write() = peers.chain([(self.own_key, OWN_ID)]).collect();
    }

    pub fn start_session(&self, is_dialer: bool) -> Result<Connection, Error> {
        Ok(if is_dialer {
            let name = ServerName::try_from("validator").expect("a valid DNS name");
            ClientConnection::new(self.client.clone(), name)?.into()
        } else {
            ServerConnection::new(self.server.clone())?.into()
        })
    }

    /// Returns the validator at the other end of a completed handshake.
    pub fn identify_peer(&self, session: &Connection) -> Option<ValidatorId> {
        session.alpn_protocol().filter(|_| !session.is_handshaking())?;
        self.verifier.find_validator(session.peer_certificates()?.first()?).ok()
    }
}

#[derive(Debug)]
struct CommitteeVerifier {
    peers: RwLock<BTreeMap<PublicKey, ValidatorId>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl CommitteeVerifier {
    fn find_validator(&self, der: &CertificateDer) -> Result<ValidatorId, Error> {
        let key =
            der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok()).map(PublicKey);
        key.and_then(|key| self.peers.read().get(&key).copied()).ok_or_else(|| {
            Error::General("the peer's transport key is of no known member or candidate".into())
        })
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! raw_key_verifier_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not supported".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for CommitteeVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_validator(key).map(|_| ServerCertVerified::assertion())
    }

    raw_key_verifier_methods!();
}

impl ClientCertVerifier for CommitteeVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_validator(key).map(|_| ClientCertVerified::assertion())
    }

    raw_key_verifier_methods!();
}
