//! Prometheus metrics.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use prometheus_client::metrics::{counter::Counter, gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

type Gauge = gauge::Gauge<u64, std::sync::atomic::AtomicU64>;

macro_rules! define_metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        /// Clones share their values.
        #[derive(Clone, Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: $kind,)*
        }

        impl Metrics {
            fn build_registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("proofledger_provider");
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
                registry
            }
        }
    };
}

define_metrics! {
    period: Gauge = "The open period",
    owed_slots: Gauge = "Proofs owed in the open period",
    proved_slots: Gauge = "Proofs of the open period that a certificate shows as counted",
    open_challenges: Gauge = "Challenges without a counted response",
    collateral: Gauge = "Certified collateral",
    deadline_earliest_seconds: Gauge = "The period's deadline cannot pass sooner than this",
    status_age_seconds: Gauge = "The age of the newest certified status",
    deadline_at_risk: Gauge = "1 while a deadline is at risk; the log names the cause",
    confirmed_proofs: Counter = "Proofs that a certificate shows as counted",
    confirmed_responses: Counter = "Responses that a certificate shows as counted",
    missed_obligations: Counter = "Proofs and responses certified as missing",
    rejected_obligations: Counter = "Proofs and responses that validators refused",
    evidence_failures: Counter = "Attempts that found a slot file unreadable or damaged",
    receipts: Counter = "Verified receipts",
    lost_receipts: Counter = "Receipts that could not be stored",
}

impl Metrics {
    /// Serves `GET /metrics` at `address`, if any. Completes only with an error.
    pub async fn serve_requests(&self, address: Option<SocketAddr>) -> Result<()> {
        let Some(address) = address else { return std::future::pending().await };
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on the metrics address {address}"))?;
        tracing::info!("serving metrics at http://{}/metrics", listener.local_addr()?);
        let registry = Arc::new(self.build_registry());
        let encode_metrics = async move || {
            let mut body = String::new();
            prometheus_client::encoding::text::encode(&mut body, &registry)
                .expect("a string accepts every write");
            ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
        };
        let router = axum::Router::new().route("/metrics", axum::routing::get(encode_metrics));
        Ok(axum::serve(listener, router).await?)
    }
}
