//! HTTP proxies that make validators lie.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, RwLock};

use axum::body::to_bytes;
use axum::http::StatusCode;
use proofledger_types::{Genesis, files};
use tokio::runtime::Runtime;

use crate::harness::WAIT_TIMEOUT;
use crate::network::Network;

/// The status code and the body.
pub type Response = (u16, Vec<u8>);
type Rewrite = Arc<dyn Fn(&Request) -> Response + Send + Sync>;

#[derive(Clone)]
pub struct Request {
    pub upstream: SocketAddr,
    pub method: String,
    pub path: String,
    pub is_binary: bool,
    pub body: Vec<u8>,
}

pub fn get_api_address(genesis: &Genesis, validator: usize) -> SocketAddr {
    genesis.validators[validator].api_url.trim_start_matches("http://").parse().unwrap()
}

impl Request {
    /// Returns the answer of the real validator.
    pub fn forward(&self) -> Response {
        let Self { upstream, method, path, is_binary, body } = self;
        let format = if *is_binary { "vnd.proofledger.v1+borsh" } else { "json" };
        let head = format!(
            "{method} {path} HTTP/1.0\r\naccept: application/{format}\r\n\
             content-type: application/{format}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let exchange = || {
            let (mut stream, mut response) = (TcpStream::connect(upstream).ok()?, Vec::new());
            stream.set_read_timeout(Some(WAIT_TIMEOUT)).ok()?;
            stream.write_all(&[head.as_bytes(), body].concat()).ok()?;
            stream.read_to_end(&mut response).ok()?;
            let head_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n")? + 4;
            let status = str::from_utf8(&response[9..12]).ok()?.parse().ok()?;
            Some((status, response.split_off(head_length)))
        };
        exchange().unwrap_or((502, Vec::new()))
    }
}

pub struct RewritingProxy {
    rewrite: Arc<RwLock<Rewrite>>,
    runtime: Option<Runtime>,
}

impl RewritingProxy {
    /// Writes `proxied.json`, a genesis file in which `validators` are behind the proxy.
    pub fn start(network: &Network, validators: &[usize]) -> Self {
        Self::start_with_file(network, validators, "proxied.json")
    }

    pub fn start_with_file(network: &Network, validators: &[usize], genesis_name: &str) -> Self {
        let (runtime, mut genesis) =
            (Runtime::new().unwrap(), network.devnet.chain().genesis().clone());
        let rewrite = Arc::new(RwLock::new(Arc::new(Request::forward) as Rewrite));
        for &validator in validators {
            let (upstream, rewrite) = (get_api_address(&genesis, validator), rewrite.clone());
            let answer_request = move |request: axum::extract::Request| async move {
                let (head, body) = request.into_parts();
                let accept = head.headers.get("accept").and_then(|value| value.to_str().ok());
                let request = Request {
                    upstream,
                    method: head.method.to_string(),
                    path: head.uri.path_and_query().unwrap().to_string(),
                    is_binary: accept.is_some_and(|accept| accept.ends_with("borsh")),
                    body: to_bytes(body, usize::MAX).await.unwrap_or_default().into(),
                };
                let rewrite = rewrite.read().unwrap().clone();
                let (status, body) =
                    tokio::task::spawn_blocking(move || rewrite(&request)).await.unwrap();
                (StatusCode::from_u16(status).unwrap(), body)
            };
            let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
            genesis.validators[validator].api_url =
                format!("http://{}", listener.local_addr().unwrap());
            runtime.spawn(
                axum::serve(listener, axum::Router::new().fallback(answer_request)).into_future(),
            );
        }
        files::write_json(&network.directory.get_path(genesis_name), &genesis).unwrap();
        Self { rewrite, runtime: Some(runtime) }
    }

    pub fn set_rewrite(&self, rewrite: impl Fn(&Request) -> Response + Send + Sync + 'static) {
        *self.rewrite.write().unwrap() = Arc::new(rewrite);
    }
}

impl Drop for RewritingProxy {
    /// A request to a paused validator must not delay the end of the test.
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

/// Answers a request for a page with an empty list, and forwards the others.
pub fn omit_items(request: &Request) -> Response {
    match (request.path.contains("cursor="), request.is_binary) {
        (true, true) => (200, vec![0; 5]),
        (true, false) => (200, br#"{"items": [], "next_cursor": null}"#.into()),
        (false, _) => request.forward(),
    }
}
