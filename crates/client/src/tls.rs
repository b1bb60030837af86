//! Which server certificates a client accepts.

use std::error::Error;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject};
use rustls::{CertificateError, DigitallySignedStruct, RootCertStore, SignatureScheme};

/// Trusts Mozilla's roots and every certificate in `trusted_pem`.
pub(crate) fn build_tls_config(
    trusted_pem: Option<&[u8]>,
) -> Result<rustls::ClientConfig, Box<dyn Error>> {
    let trusted: Vec<_> = CertificateDer::pem_slice_iter(trusted_pem.unwrap_or_default())
        .collect::<Result<_, _>>()?;
    if trusted_pem.is_some() && trusted.is_empty() {
        return Err("it has no CERTIFICATE section".into());
    }
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() };
    trusted.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let chain_verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { trusted, chain_verifier }))
        .with_no_client_auth())
}

/// Also accepts a server that presents one of the `trusted` certificates itself. `webpki` refuses
/// the output of `openssl req -x509`, which is marked as a CA and has no `subjectAltName`.
#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    chain_verifier: Arc<WebPkiServerVerifier>,
}

fn check_validity_and_name(
    der: &CertificateDer,
    server_name: &ServerName,
    now: UnixTime,
) -> Result<(), rustls::Error> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?;
    let (validity, timestamp) = (certificate.validity(), now.as_secs() as i64);
    if timestamp < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet.into());
    }
    if timestamp > validity.not_after.timestamp() {
        return Err(CertificateError::Expired.into());
    }
    // As in RFC 6125, the common name counts only if there is no `subjectAltName`.
    let mut common_names = certificate.subject().iter_common_name().flat_map(|name| name.as_str());
    if matches!(certificate.subject_alternative_name(), Ok(None))
        && common_names.any(|name| name.eq_ignore_ascii_case(&server_name.to_str()))
    {
        return Ok(());
    }
    verify_server_name(&der.try_into()?, server_name)
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.trusted.contains(end_entity) {
            check_validity_and_name(end_entity, server_name, now)?;
            return Ok(ServerCertVerified::assertion());
        }
        self.chain_verifier.verify_server_cert(end_entity, intermediates, server_name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
