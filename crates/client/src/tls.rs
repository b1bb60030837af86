//! Which server certificates a client accepts.

use std::collections::BTreeSet;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use proofledger_types::Chain;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject};
use rustls::{CertificateError, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::network_time::NetworkTime;

/// The certificates of one server whose validity periods [`ValidityCheck::Skipped`] tries.
const MAX_CHAIN_LENGTH: usize = 8;

/// At which time a server's certificate must be valid.
#[derive(Debug)]
pub(crate) enum ValidityCheck {
    LocalOrNetworkTime(Arc<NetworkTime>),
    /// Any time. It is only for the query that finds the network's time.
    Skipped,
    /// Neither the time, the issuer nor the name matters. It is only for [`crate::ApiProbe`].
    AnyCertificate,
}

/// Returns the hosts of the validators that `chain` knows.
pub(crate) fn list_validator_hosts(chain: &Chain) -> Arc<[ServerName<'static>]> {
    let members = chain.iter_epochs().flat_map(|epoch| epoch.members());
    let ids = BTreeSet::from_iter(members.map(|member| member.id));
    let listed_urls = chain.genesis().validators.iter().map(|entry| entry.api_url.clone());
    let urls = ids.into_iter().map(|id| chain.get_addresses(id).api_url).chain(listed_urls);
    let parse_host = |url: String| {
        url.parse::<hyper::Uri>().ok()?.host()?.trim_matches(['[', ']']).to_owned().try_into().ok()
    };
    urls.filter_map(parse_host).collect()
}

/// Trusts Mozilla's roots and every certificate in `trusted_pem`. One that names any of `validator_hosts` is
/// that validator's own, and is no root: its holder could otherwise answer for the whole committee.
pub(crate) fn build_tls_config(
    trusted_pem: Option<&[u8]>,
    validator_hosts: &[ServerName],
    validity_check: ValidityCheck,
) -> Result<rustls::ClientConfig, Box<dyn Error>> {
    let trusted: Vec<_> = CertificateDer::pem_slice_iter(trusted_pem.unwrap_or_default())
        .collect::<Result<_, _>>()?;
    if trusted_pem.is_some() && trusted.is_empty() {
        return Err("it has no CERTIFICATE section".into());
    }
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() };
    let is_root = |der: &&_| validator_hosts.iter().all(|host| check_name(der, host).is_err());
    trusted.iter().filter(is_root).try_for_each(|certificate| roots.add(certificate.clone()))?;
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
    check_name(der, server_name)
}

fn check_name(der: &CertificateDer, server_name: &ServerName) -> Result<(), rustls::Error> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?;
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
            if matches!(self.validity_check, ValidityCheck::AnyCertificate) {
                return Ok(ServerCertVerified::assertion());
            }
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
        let other_times = match &self.validity_check {
            ValidityCheck::AnyCertificate => Vec::new(),
            ValidityCheck::LocalOrNetworkTime(network_time) => {
                let time = network_time.estimate_time();
                Vec::from_iter(
                    time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()),
                )
            }
            // The validity of a path begins and ends with that of one of its certificates. A server
            // may also send some that are in no valid path.
            ValidityCheck::Skipped => {
                let certificates = std::iter::once(end_entity).chain(intermediates);
                let certificates = certificates.take(MAX_CHAIN_LENGTH);
                certificates.filter_map(|der| find_valid_time(der, now)).collect()
            }
        };
        let mut result = Err(error);
        for time in other_times {
            result = result.or_else(|_| verify_at(UnixTime::since_unix_epoch(time)));
        }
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

#[test]
fn time_query_accepts_a_chain_whose_intermediate_has_the_shortest_validity() {
    use rcgen::{
        BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

    let build_parameters = |name: &str, first_year, last_year| {
        let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        (parameters.not_before, parameters.not_after) =
            (date_time_ymd(first_year, 1, 1), date_time_ymd(last_year, 1, 1));
        if name != "leaf" {
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        }
        parameters
    };
    let [root_key, intermediate_key, leaf_key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let root = build_parameters("root", 1990, 2100);
    let mut roots = RootCertStore::empty();
    roots.add(root.self_signed(&root_key).unwrap().into()).unwrap();
    let root = Issuer::new(root, root_key);
    let intermediate = build_parameters("intermediate", 2010, 2020);
    let intermediates = [&build_parameters("unused", 1991, 1992), &intermediate]
        .map(|parameters| parameters.signed_by(&intermediate_key, &root).unwrap().into());
    let issuer = Issuer::new(intermediate, intermediate_key);
    let leaf = build_parameters("leaf", 2000, 2030).signed_by(&leaf_key, &issuer).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let chain_verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    let to_time = |year| Duration::from_secs(date_time_ymd(year, 1, 1).unix_timestamp() as u64);
    let is_accepted = |name: &str, local_year, certified_year: Option<i32>| {
        let validity_check = certified_year.map_or(ValidityCheck::Skipped, |year| {
            let network_time = NetworkTime::default();
            network_time.record_commit_time(to_time(year).as_millis() as u64);
            ValidityCheck::LocalOrNetworkTime(network_time.into())
        });
        let chain_verifier = chain_verifier.clone();
        let verifier = Verifier { trusted: Vec::new(), chain_verifier, validity_check };
        let (name, now) =
            (name.try_into().unwrap(), UnixTime::since_unix_epoch(to_time(local_year)));
        verifier.verify_server_cert(leaf.der(), &intermediates, &name, &[], now).is_ok()
    };
    for local_year in [1995, 2005, 2025, 2035] {
        assert!(is_accepted("leaf", local_year, None), "{local_year}");
        assert!(!is_accepted("other", local_year, None), "{local_year}");
        assert!(is_accepted("leaf", local_year, Some(2015)), "{local_year}");
        assert!(!is_accepted("leaf", local_year, Some(2025)), "{local_year}");
    }
}
