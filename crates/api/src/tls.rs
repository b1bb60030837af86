//! Loads and reloads the server's TLS certificate.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, RootCertStore};
use tokio::sync::Notify;
use tracing::{error, info, warn};

use crate::TlsConfig;

/// The certificate that new connections get.
#[derive(Debug)]
pub struct ServerCertificate {
    config: TlsConfig,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ServerCertificate {
    pub fn load(config: &TlsConfig) -> io::Result<Arc<Self>> {
        let key = read_certified_key(config)?;
        // Consensus does not use this certificate, so its expiry must not prevent a start.
        if let Err(error) = check_validity_period(config, &key) {
            warn!(%error, "clients will refuse the TLS certificate");
        }
        Ok(Arc::new(Self { config: config.clone(), current: RwLock::new(key.into()) }))
    }

    pub fn build_config(self: Arc<Self>) -> Arc<rustls::ServerConfig> {
        let mut config = rustls::ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Arc::new(config)
    }

    /// Returns `None` if the certificate cannot be parsed.
    pub fn get_expiry_time(&self) -> Option<SystemTime> {
        parse_expiry_time(&self.current.read().cert[0])
    }

    pub fn reload_files(&self) -> io::Result<()> {
        let key = read_certified_key(&self.config)?;
        check_validity_period(&self.config, &key)?;
        *self.current.write() = key.into();
        Ok(())
    }
}

impl ResolvesServerCert for ServerCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

/// A server certificate whose dates are valid.
pub struct CertificateInfo {
    pub expires_at: SystemTime,
    certificate: CertificateDer<'static>,
}

impl CertificateInfo {
    /// `host` is that of a URL.
    pub fn is_valid_for_host(&self, host: &str) -> bool {
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).ok();
        let parsed = ParsedCertificate::try_from(&self.certificate).ok();
        parsed.zip(name).is_some_and(|(parsed, name)| verify_server_name(&parsed, &name).is_ok())
    }
}

/// Reads the files of `config`, and fails where a reload would.
pub fn inspect_certificate(config: &TlsConfig) -> io::Result<CertificateInfo> {
    let key = read_certified_key(config)?;
    check_validity_period(config, &key)?;
    let certificate = key.cert[0].clone();
    let expires_at = parse_expiry_time(&certificate).ok_or_else(|| {
        describe_failure("certificate_file", &config.certificate_file, "invalid X.509 encoding")
    })?;
    Ok(CertificateInfo { expires_at, certificate })
}

fn parse_expiry_time(certificate: &[u8]) -> Option<SystemTime> {
    let not_after = x509_parser::parse_x509_certificate(certificate).ok()?.1.validity().not_after;
    Some(SystemTime::UNIX_EPOCH + Duration::from_secs(not_after.timestamp().max(0) as u64))
}

/// Reloads `certificate` at each notification of `requests`.
pub async fn serve_reloads(certificate: Option<Arc<ServerCertificate>>, requests: Arc<Notify>) {
    loop {
        requests.notified().await;
        let Some(certificate) = certificate.clone() else {
            info!("there is no TLS certificate to reload, because api.tls was not set at start");
            continue;
        };
        let result = tokio::task::spawn_blocking(move || certificate.reload_files()).await;
        match result.map_err(io::Error::other).flatten() {
            Ok(()) => info!("reloaded the TLS certificate"),
            Err(error) => error!(%error, "keeping the previous TLS certificate"),
        }
    }
}

fn read_certified_key(config: &TlsConfig) -> io::Result<CertifiedKey> {
    let TlsConfig { certificate_file, key_file } = config;
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .map_err(|cause| describe_failure("certificate_file", certificate_file, cause))?;
    if certificates.is_empty() {
        return Err(describe_failure("certificate_file", certificate_file, "no PEM certificate"));
    }
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|cause| describe_failure("key_file", key_file, cause))?;
    CertifiedKey::from_der(certificates, key, &default_provider()).map_err(|cause| {
        let cause = format_args!("with key_file {}: {cause}", key_file.display());
        describe_failure("certificate_file", certificate_file, cause)
    })
}

fn check_validity_period(config: &TlsConfig, key: &CertifiedKey) -> io::Result<()> {
    // Without roots the verification always fails, but it checks the dates before the issuer.
    let result = key.end_entity_cert().and_then(ParsedCertificate::try_from).and_then(|parsed| {
        let (roots, now) = (RootCertStore::empty(), UnixTime::now());
        let algorithms = default_provider().signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], now, algorithms)
    });
    match result {
        Err(rustls::Error::InvalidCertificate(
            cause @ (CertificateError::ExpiredContext { .. }
            | CertificateError::NotValidYetContext { .. }),
        )) => Err(describe_failure("certificate_file", &config.certificate_file, cause)),
        _ => Ok(()),
    }
}

/// The cause of every error about the files of a [`TlsConfig`].
#[derive(Debug, derive_more::Display)]
#[display("cannot use api.tls.{setting} {details}")]
pub struct TlsFileError {
    /// The name of the field.
    pub setting: &'static str,
    /// The path, and what is wrong.
    pub details: String,
}

impl std::error::Error for TlsFileError {}

fn describe_failure(setting: &'static str, path: &Path, cause: impl Display) -> io::Error {
    io::Error::other(TlsFileError { setting, details: format!("{}: {cause}", path.display()) })
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    /// Returns the PEM of a certificate that is valid from `first_year` to `last_year`, and its key.
    fn issue_certificate(first_year: i32, last_year: i32) -> [String; 2] {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.not_before = date_time_ymd(first_year, 1, 1);
        parameters.not_after = date_time_ymd(last_year, 1, 1);
        [parameters.self_signed(&key).unwrap().pem(), key.serialize_pem()]
    }

    #[test]
    fn unusable_files_leave_the_previous_certificate_in_use() {
        let directory = tempfile::tempdir().unwrap();
        let [certificate_file, key_file] = ["chain", "key"].map(|name| directory.path().join(name));
        let config = TlsConfig { certificate_file, key_file };
        let write_files = |[certificate, key]: &[String; 2]| {
            std::fs::write(&config.certificate_file, certificate).unwrap();
            std::fs::write(&config.key_file, key).unwrap();
        };
        let [initial, renewed] = [(); 2].map(|()| issue_certificate(2000, 3000));
        write_files(&initial);
        let server = ServerCertificate::load(&config).unwrap();
        let initial_chain = server.current.read().cert.clone();
        for (files, expected) in [
            ([String::new(), renewed[1].clone()], "no PEM certificate"),
            ([renewed[0][..200].to_owned(), renewed[1].clone()], "api.tls.certificate_file"),
            ([renewed[0].clone(), String::new()], "api.tls.key_file"),
            ([renewed[0].clone(), initial[1].clone()], "KeyMismatch"),
            (issue_certificate(2000, 2001), "expired"),
            (issue_certificate(2999, 3000), "not valid yet"),
        ] {
            write_files(&files);
            let error = server.reload_files().unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
            assert_eq!(server.current.read().cert, initial_chain);
        }
        let get_year_start = |year| Some(date_time_ymd(year, 1, 1).into());
        assert_eq!(server.get_expiry_time(), get_year_start(3000));
        write_files(&issue_certificate(2000, 2500));
        server.reload_files().unwrap();
        assert_eq!(server.get_expiry_time(), get_year_start(2500));
    }
}
