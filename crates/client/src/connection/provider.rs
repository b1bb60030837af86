//! HTTP/1.1 connections to the URL of a provider.

use bytes::Bytes;
use http_body_util::Empty;
use hyper::body::Incoming;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper::header::AUTHORIZATION;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use proofledger_types::Addresses;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use super::ConnectionSettings;
use super::target::{Server, Target};

type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

/// It also limits the headers of an answer.
const MAX_READ_BUFFER_BYTES: usize = 128 << 10;

pub(crate) struct ProviderTarget {
    settings: ConnectionSettings,
    target: Target,
}

pub(crate) struct ProviderConnection {
    sender: SendRequest<Empty<Bytes>>,
    _task: AbortOnDropHandle<hyper::Result<()>>,
}

impl ProviderTarget {
    pub fn new(settings: &ConnectionSettings, url: &str, must_be_public: bool) -> Self {
        let addresses = Addresses { api_url: url.into(), must_be_public, ..Addresses::default() };
        Self { settings: settings.clone(), target: Target::new(&addresses, &settings.resolver) }
    }

    /// Returns why no later attempt can connect either.
    pub async fn find_defect(&self) -> Option<String> {
        let Ok(Server { name, .. }) = self.target.get_server() else {
            return Some("that is no http:// or https:// URL".into());
        };
        let error = name.resolve_addresses().await.err()?;
        let message =
            "that is a private address, which is dialed only if you give the URL yourself";
        (error.kind() == std::io::ErrorKind::PermissionDenied).then(|| message.into())
    }

    /// Only the addresses that have passed the filter of the name are dialed, so the name cannot be
    /// rebound between the check and the connection.
    pub async fn connect(&self) -> Result<ProviderConnection, ConnectionError> {
        let Server { name, tls_name, .. } = self.target.get_server()?;
        let (_, socket) = self.settings.race_addresses(name.resolve_addresses().await?).await?;
        let stream = match tls_name {
            None => Either::Left(socket),
            Some(tls_name) => {
                let connector = TlsConnector::from(self.settings.tls.clone());
                Either::Right(Box::new(connector.connect(tls_name.clone(), socket).await?))
            }
        };
        let handshake =
            Builder::new().max_buf_size(MAX_READ_BUFFER_BYTES).handshake(TokioIo::new(stream));
        let (sender, connection) = handshake.await?;
        Ok(ProviderConnection { sender, _task: AbortOnDropHandle::new(tokio::spawn(connection)) })
    }
}

impl ProviderConnection {
    pub fn is_open(&self) -> bool {
        !self.sender.is_closed()
    }

    pub async fn send_request(
        &mut self,
        target: &ProviderTarget,
        path: &str,
        authorization: &str,
    ) -> Result<Response<Incoming>, ConnectionError> {
        let mut request =
            Request::get(path).header(AUTHORIZATION, authorization).body(Empty::new())?;
        target.target.address_request(&mut request, false)?;
        self.sender.ready().await?;
        Ok(self.sender.send_request(request).await?)
    }
}
