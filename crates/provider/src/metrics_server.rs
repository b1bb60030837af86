//! Serves `GET /metrics` with a bounded number of descriptors, because proving needs the rest.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// A further connection closes the oldest, so idle connections cannot lock out a scraper.
const MAX_CONNECTIONS: usize = 32;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens at `address`, if any. Completes only with an error.
pub async fn serve_metrics(registry: Registry, address: Option<SocketAddr>) -> Result<()> {
    let Some(address) = address else { return std::future::pending().await };
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on the metrics address {address}"))?;
    tracing::info!("serving metrics at http://{}/metrics", listener.local_addr()?);
    let registry = Arc::new(registry);
    let encode_metrics = async move || {
        let mut body = String::new();
        prometheus_client::encoding::text::encode(&mut body, &registry)
            .expect("a string accepts every write");
        ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
    };
    let router = axum::Router::new().route("/metrics", axum::routing::get(encode_metrics));
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTIONS
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        connections.push_back(tokio::spawn(async move {
            let builder = Builder::new(TokioExecutor::new());
            let _ = builder.serve_connection(TokioIo::new(stream), service).await;
        }));
    }
}
