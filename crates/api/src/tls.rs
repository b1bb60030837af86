//! Loads the server's TLS certificate.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::TlsConfig;

pub fn load_acceptor(
    TlsConfig { certificate_file, key_file }: &TlsConfig,
) -> io::Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .map_err(|cause| describe_failure("certificate_file", certificate_file, cause))?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|cause| describe_failure("key_file", key_file, cause))?;
    let mut config = rustls::ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .map_err(|cause| describe_failure("certificate_file", certificate_file, cause))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

fn describe_failure(setting: &str, path: &Path, cause: impl Display) -> io::Error {
    io::Error::other(format!("cannot use api.tls.{setting} {}: {cause}", path.display()))
}
