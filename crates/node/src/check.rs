//! `node --check`: reads what a start would read, and changes nothing.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::Context;
use axum::http::Uri;
use proofledger_api::inspect_certificate;
use proofledger_storage::Storage;
use proofledger_types::{ValidatorId, files};
use rustix::fs::{Access, access};

use crate::NodeConfig;
use crate::committee_watch::load_own_address;
use crate::initialization::{KeyMarker, get_validator_files};
use crate::node::{derive_observer_keys, find_directory_owner, load_identity, load_registry};

/// The result of a check that has found no error.
#[derive(Default)]
pub struct CheckReport {
    pub facts: Vec<(&'static str, String)>,
    /// Settings that are wrong unless a proxy, or a step that is still to come, explains them.
    pub warnings: Vec<String>,
}

/// Fails if a node would refuse to start with `config`, or if clients would refuse the dates of its
/// TLS certificate. It takes no lock, so the node may be running, and it does not read the log.
pub fn check_config(config: &NodeConfig, is_observer: bool) -> anyhow::Result<CheckReport> {
    let mut report = CheckReport::default();
    let identity = load_identity(config)?;
    // Only the file's handovers name a validator that has joined.
    let chain = files::read_chain(&config.genesis_file)?;
    load_registry(config, &chain)?;
    let id = chain.find_validator_id(&identity.keys.signing_key.public_key());
    let role = match id.and_then(|id| chain.find_member(id)) {
        Some(member) => format!("validator {}, {:?}", member.id, member.entry.name),
        None if is_observer => "observer".into(),
        None => {
            report.warnings.push(format!(
                "the key in key_file is no validator's in {}, so the node waits as a candidate",
                config.genesis_file.display()
            ));
            "candidate".into()
        }
    };
    report.facts.extend([("chain id", chain.id().to_string()), ("role", role)]);
    match is_observer {
        true => drop(derive_observer_keys(config, &identity)?),
        false => config.check_key_record_access()?,
    }
    load_own_address(config, &chain, &identity.keys)?;
    get_validator_files(config, &chain, id.unwrap_or(ValidatorId::NONE)).read_generation()?;

    let directory = &config.data_directory;
    check_write_access(directory)
        .with_context(|| format!("cannot write data_directory {}", directory.display()))?;
    let owner = find_directory_owner(config, &identity)?;
    let marker = KeyMarker::new(config, &identity.chain, identity.keys.signing_key.public_key());
    let state = match Storage::check_identity(directory, &chain, owner)? {
        true => "initialized",
        false if is_observer => "empty",
        false if marker.is_key_used() => "empty, so the node recovers",
        false => {
            let warning = "data_directory is empty, which counts as a lost disk; if this key has \
                           never run on this chain, run `proofledger init` first";
            report.warnings.push(warning.into());
            "empty"
        }
    };
    report.facts.push(("data", format!("{}, {state}", directory.display())));

    let addresses = id.map(|id| chain.get_addresses(id)).unwrap_or_default();
    let api_url = addresses.api_url.parse::<Uri>().ok();
    let api_host = api_url.as_ref().and_then(Uri::host);
    let peer_host = addresses.peer_address.rsplit_once(':').map(|(host, _)| host);
    report.check_listener("peer_listen_address", config.peer_listen_address, peer_host)?;
    report.check_listener("api_listen_address", config.api_listen_address, api_host)?;
    if let Some(url) = &api_url
        && (url.scheme_str() == Some("https")) != config.api.tls.is_some()
    {
        let state = if config.api.tls.is_some() { "set" } else { "not set" };
        report.warnings.push(format!("api_url is {}, but api.tls is {state}", addresses.api_url));
    }
    if let Some(tls) = &config.api.tls {
        let certificate = inspect_certificate(tls)?;
        let expiry = humantime::format_rfc3339_seconds(certificate.expires_at);
        report.facts.push(("TLS", format!("the certificate expires at {expiry}")));
        if let Some(host) = api_host.filter(|host| !certificate.is_valid_for_host(host)) {
            report
                .warnings
                .push(format!("the TLS certificate is not for {host}, the host of api_url"));
        }
    }
    Ok(report)
}

impl CheckReport {
    fn check_listener(
        &mut self,
        setting: &str,
        address: SocketAddr,
        published_host: Option<&str>,
    ) -> anyhow::Result<()> {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                self.warnings.push(format!("{setting} {address} is in use, perhaps by this node"));
            }
            result => {
                drop(result.with_context(|| format!("cannot listen on {setting} {address}"))?)
            }
        }
        let is_loopback = |host: &str| {
            let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
            host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
        };
        if address.ip().is_loopback()
            && let Some(host) = published_host.filter(|host| !is_loopback(host))
        {
            self.warnings.push(format!(
                "{setting} {address} accepts only this machine, but others connect to {host}; use 0.0.0.0"
            ));
        }
        Ok(())
    }
}

/// Checks `directory`, or else the ancestor in which the node would create it.
fn check_write_access(directory: &Path) -> anyhow::Result<()> {
    let directory = std::path::absolute(directory)?;
    let existing = directory.ancestors().find(|path| path.exists()).unwrap_or(&directory);
    Ok(access(existing.join("."), Access::WRITE_OK | Access::EXEC_OK)?)
}
