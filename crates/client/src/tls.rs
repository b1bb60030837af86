//! Which server certificates a client accepts.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject};
use rustls::{CertificateError, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::network_time::NetworkTime;

/// At which time a server's certificate must be valid.
#[derive(Debug)]
pub(crate) enum ValidityCheck {
    LocalOrNetworkTime(Arc<NetworkTime>),
    /// Any time. It is only for the query that finds the network's time.
    Skipped,
}

/// Trusts Mozilla's roots and every certificate in `trusted_pem`.
pub(crate) fn build_tls_config(
    trusted_pem: Option<&[u8]>,
    validity_check: ValidityCheck,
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
        .with_custom_certificate_verifier(Arc::new(Verifier {
            trusted,
            chain_verifier,
            validity_check,
        }))
        .with_no_client_auth())
}

/// Also accepts a server that presents one of the `trusted` certificates itself. `webpki` refuses
/// the output of `openssl req -x509`, which is marked as a CA and has no `subjectAltName`.
#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    chain_verifier: Arc<WebPkiServerVerifier>,
    validity_check: ValidityCheck,
}

fn is_validity_error(error: &rustls::Error) -> bool {
    use CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
    matches!(
        error,
        rustls::Error::InvalidCertificate(
            Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. }
        )
    )
}

/// Returns the time in the validity period of `der` that is closest to `now`, since the Unix epoch.
fn find_valid_time(der: &CertificateDer, now: UnixTime) -> Option<Duration> {
    let validity = x509_parser::parse_x509_certificate(der).ok()?.1.validity().clone();
    let timestamp = (now.as_secs() as i64).max(validity.not_before.timestamp());
    Some(Duration::from_secs(timestamp.min(validity.not_after.timestamp()).try_into().ok()?))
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
        let verify_at = |time| {
            if self.trusted.contains(end_entity) {
                check_validity_and_name(end_entity, server_name, time)?;
                return Ok(ServerCertVerified::assertion());
            }
            self.chain_verifier.verify_server_cert(
                end_entity,
                intermediates,
                server_name,
                ocsp,
                time,
            )
        };
        let error = match verify_at(now) {
            Err(error) if is_validity_error(&error) => error,
            result => return result,
        };
        let other_time = match &self.validity_check {
            ValidityCheck::LocalOrNetworkTime(network_time) => {
                let time = network_time.estimate_time();
                time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
            }
            ValidityCheck::Skipped => find_valid_time(end_entity, now),
        };
        let result =
            other_time.map_or(Err(error), |time| verify_at(UnixTime::since_unix_epoch(time)));
        if let ValidityCheck::LocalOrNetworkTime(network_time) = &self.validity_check
            && result.as_ref().is_err_and(is_validity_error)
        {
            network_time.request_sample();
        }
        result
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
