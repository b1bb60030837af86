//! A validator's `api_url`, in the parts that a connection needs.

use std::sync::Arc;

use hyper::header::{HOST, HeaderValue};
use hyper::http::uri::Scheme;
use hyper::{Request, Uri};
use proofledger_types::Addresses;
use rustls::pki_types::ServerName;

use super::{ConnectionError, create_error};
use crate::resolver::{HostName, Resolver};

pub(super) struct Server {
    pub name: Arc<HostName>,
    /// Present for `https://`.
    pub tls_name: Option<ServerName<'static>>,
    host_header: HeaderValue,
    /// Empty, or a path without a trailing slash.
    path_prefix: String,
}

pub(super) struct Target {
    /// Without a trailing slash.
    pub api_url: String,
    /// An invalid URL fails only the requests to its own validator.
    server: Option<Server>,
    pub must_be_public: bool,
}

impl Target {
    pub fn new(addresses: &Addresses, resolver: &Resolver) -> Self {
        let api_url = addresses.api_url.trim_end_matches('/');
        Self {
            api_url: api_url.into(),
            must_be_public: addresses.must_be_public,
            server: parse_server(api_url, addresses.must_be_public, resolver),
        }
    }

    pub fn has_addresses(&self, addresses: &Addresses) -> bool {
        self.api_url == addresses.api_url.trim_end_matches('/')
            && self.must_be_public == addresses.must_be_public
    }

    pub fn get_server(&self) -> Result<&Server, ConnectionError> {
        self.server.as_ref().ok_or_else(|| create_error("api_url is no http:// or https:// URL"))
    }

    /// Completes the URI of `request`, which is a path, in the form that the HTTP version needs.
    pub fn address_request<B>(
        &self,
        request: &mut Request<B>,
        is_http2: bool,
    ) -> Result<(), ConnectionError> {
        let Server { host_header, path_prefix, .. } = self.get_server()?;
        let prefix = if is_http2 { &self.api_url } else { path_prefix };
        let uri = Uri::try_from(format!("{prefix}{}", request.uri()));
        *request.uri_mut() = uri.map_err(|error| create_error(error.to_string()))?;
        if !is_http2 {
            request.headers_mut().insert(HOST, host_header.clone());
        }
        Ok(())
    }
}

fn parse_server(api_url: &str, must_be_public: bool, resolver: &Resolver) -> Option<Server> {
    let uri: Uri = api_url.parse().ok()?;
    let (host, is_tls) = (uri.host()?, *uri.scheme()? == Scheme::HTTPS);
    if !is_tls && *uri.scheme()? != Scheme::HTTP {
        return None;
    }
    let port = uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
    let tls_name = is_tls.then(|| host.trim_matches(['[', ']']).to_owned().try_into());
    Some(Server {
        name: resolver.create_name(format!("{host}:{port}"), must_be_public),
        tls_name: tls_name.transpose().ok()?,
        host_header: uri.authority()?.as_str().try_into().ok()?,
        path_prefix: uri.path().trim_end_matches('/').into(),
    })
}
