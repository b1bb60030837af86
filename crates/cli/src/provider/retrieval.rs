//! The options of `provider run` for downloads, and `proofledger provider set-url`.

use std::io;
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::{ArgGroup, Args, value_parser};
use proofledger_api::{ServerCertificate, TlsConfig, TlsFileError};
use proofledger_provider::{DEFAULT_RETRIEVAL_BYTES_PER_SECOND, RetrievalConfig};
use proofledger_types::ProviderAction;

use super::operations::SignerOptions;
use crate::output::print_json;
use crate::retrieve::parse_url;

#[derive(Args)]
#[command(next_help_heading = "Downloads")]
pub struct RetrievalOptions {
    /// Serve each owed slot to its customer at this address
    #[arg(long, value_name = "IP:PORT")]
    retrieval_address: Option<SocketAddr>,
    /// Publish this URL for customers [default: the published one, or else --retrieval-address]
    #[arg(long, value_name = "URL", requires = "retrieval_address", value_parser = parse_url)]
    retrieval_url: Option<String>,
    /// The most that all downloads together send. Keep it below half of the uplink, because evidence
    /// needs the rest. The default suits 10 Mbit/s
    #[arg(long, value_name = "BYTES", requires = "retrieval_address")]
    #[arg(default_value_t = DEFAULT_RETRIEVAL_BYTES_PER_SECOND, value_parser = value_parser!(u64).range(10_000..))]
    max_retrieval_bytes_per_second: u64,
    /// The most connections of all customers together. Each takes up to 1 MiB
    #[arg(long, value_name = "COUNT", requires = "retrieval_address")]
    #[arg(default_value_t = 64, value_parser = value_parser!(u16).range(1..=4096))]
    max_retrieval_connections: u16,
    /// Serve HTTPS with this certificate chain (PEM). SIGHUP reads it again
    #[arg(long, value_name = "FILE", requires_all = ["retrieval_address", "retrieval_key_file"])]
    retrieval_certificate_file: Option<PathBuf>,
    /// The private key (PEM) of that certificate
    #[arg(long, value_name = "FILE", requires = "retrieval_certificate_file")]
    retrieval_key_file: Option<PathBuf>,
}

impl RetrievalOptions {
    pub fn load_certificate(&self) -> Result<Option<Arc<ServerCertificate>>> {
        let files = self.retrieval_certificate_file.clone().zip(self.retrieval_key_file.clone());
        let config =
            files.map(|(certificate_file, key_file)| TlsConfig { certificate_file, key_file });
        config.map(|config| ServerCertificate::load(&config).map_err(name_option)).transpose()
    }

    pub fn build_config(
        &self,
        certificate: Option<Arc<ServerCertificate>>,
    ) -> Option<RetrievalConfig> {
        Some(RetrievalConfig {
            address: self.retrieval_address?,
            url: self.retrieval_url.clone(),
            tls: certificate.map(ServerCertificate::build_config),
            max_bytes_per_second: NonZeroU64::new(self.max_retrieval_bytes_per_second)?,
            max_connections: NonZeroUsize::new(self.max_retrieval_connections.into())?,
        })
    }
}

/// After an error the previous certificate stays in use.
pub async fn reload_certificate(certificate: Arc<ServerCertificate>) {
    let result = tokio::task::spawn_blocking(move || certificate.reload_files()).await;
    match result.map_err(io::Error::other).flatten().map_err(name_option) {
        Ok(()) => tracing::info!("reloaded the TLS certificate"),
        Err(error) => tracing::error!(%error, "keeping the previous TLS certificate"),
    }
}

/// Makes `error` name the daemon's option instead of the validator's setting.
fn name_option(error: io::Error) -> anyhow::Error {
    match error.downcast() {
        Ok(TlsFileError { setting, details }) => {
            anyhow::anyhow!("cannot use --retrieval-{} {details}", setting.replace('_', "-"))
        }
        Err(error) => error.into(),
    }
}

/// Publish or remove the URL at which customers download
///
/// `provider run --retrieval-url` does the same at each start.
#[derive(Args)]
#[command(group = ArgGroup::new("change").required(true))]
#[command(after_help = "Example:
  proofledger provider set-url --provider 2 --key provider.key --url https://files.example:8443")]
pub struct SetUrlArguments {
    /// The URL that leads to the daemon's --retrieval-address
    #[arg(long, group = "change", value_parser = parse_url)]
    url: Option<String>,
    /// Publish no URL
    #[arg(long, group = "change")]
    remove: bool,
    #[command(flatten)]
    signer: SignerOptions,
}

impl SetUrlArguments {
    pub async fn run(self) -> Result<()> {
        let mut signer = self.signer.connect().await?;
        let provider = signer.account.provider;
        if signer.connection.client.get_provider_url(provider).await? != self.url {
            signer.apply_actions(vec![ProviderAction::SetUrl { url: self.url.clone() }]).await?;
        }
        if self.signer.options.json {
            return print_json(&serde_json::json!({ "provider": provider, "url": self.url }));
        }
        Ok(match self.url {
            Some(url) => print_line!("Provider {provider} has published {url}."),
            None => print_line!("Provider {provider} has no published URL."),
        }?)
    }
}
