//! Opens the connections to one validator.

use std::sync::Arc;
use std::task::{Context, Poll};

use hyper::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use proofledger_types::ValidatorIndex;
use tower_service::Service;

use crate::credentials::Credentials;
use crate::network_time::NetworkTime;
use crate::resolver::Resolver;
use crate::tls::{ValidityCheck, build_tls_config};
use crate::{ClientConfig, ClientError};

/// What the connections to all validators share.
#[derive(Clone)]
pub(crate) struct ConnectionSettings {
    tcp: HttpConnector<Resolver>,
    tls: Arc<rustls::ClientConfig>,
}

impl ConnectionSettings {
    pub fn new(config: &ClientConfig, network_time: Arc<NetworkTime>) -> Result<Self, ClientError> {
        let tls = build_tls(config, ValidityCheck::LocalOrNetworkTime(network_time))?;
        let mut tcp = HttpConnector::new_with_resolver(Resolver::default());
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(config.request_timeout));
        Ok(Self { tcp, tls })
    }

    pub fn ignore_validity_periods(&self, config: &ClientConfig) -> Result<Self, ClientError> {
        Ok(Self { tcp: self.tcp.clone(), tls: build_tls(config, ValidityCheck::Skipped)? })
    }
}

fn build_tls(
    config: &ClientConfig,
    validity_check: ValidityCheck,
) -> Result<Arc<rustls::ClientConfig>, ClientError> {
    let tls = build_tls_config(config.root_certificate_pem.as_deref(), validity_check);
    tls.map(Arc::new).map_err(|error| {
        ClientError::InvalidArgument(format!("root_certificate_pem is not valid: {error}"))
    })
}

/// Offers HTTP/2 and a fresh handshake credential in each TLS handshake.
#[derive(Clone)]
pub(crate) struct Connector {
    pub settings: ConnectionSettings,
    pub credentials: Arc<Credentials>,
    pub validator: ValidatorIndex,
}

type LibraryConnector = HttpsConnector<HttpConnector<Resolver>>;

impl Service<Uri> for Connector {
    type Response = <LibraryConnector as Service<Uri>>::Response;
    type Error = <LibraryConnector as Service<Uri>>::Error;
    type Future = <LibraryConnector as Service<Uri>>::Future;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.settings.tcp.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let mut tls = rustls::ClientConfig::clone(&self.settings.tls);
        tls.alpn_protocols = vec![b"h2".to_vec()];
        tls.alpn_protocols.extend(self.credentials.start_connection(self.validator));
        LibraryConnector::from((self.settings.tcp.clone(), tls)).call(uri)
    }
}
