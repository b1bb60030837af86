//! The points at which a test binary can alter a node.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use proofledger_api::Sequencing;
use proofledger_types::{Epoch, LATEST_PROTOCOL_VERSION, ProtocolVersion, ValidatorId};
use proofledger_validator::{Config, EvaluatorEffect, PeerMessage};

/// Every default leaves the node unchanged.
pub trait Extension: Send + Sync + 'static {
    const MAX_PROTOCOL_VERSION: ProtocolVersion = LATEST_PROTOCOL_VERSION;
    /// Whether the layers of [`Self::wrap_router`] also apply to submissions.
    const WRAPS_SUBMISSIONS: bool = false;

    fn new(config: &Config) -> Self;

    fn set_behaviors(&self, behaviors: &[String]) -> anyhow::Result<()> {
        anyhow::ensure!(
            behaviors.is_empty(),
            "this binary does not implement the behaviors {behaviors:?}"
        );
        Ok(())
    }

    /// Precedes the messages of each epoch, including the one in which the node starts.
    fn start_epoch(&self, _epoch: &Arc<Epoch>) {}

    /// Returns whether outgoing messages pass through [`Self::rewrite_message`].
    fn rewrites_messages(&self) -> bool {
        false
    }

    /// Returns what to send to `peer` instead of `message`, and after what extra delay.
    fn rewrite_message(
        &self,
        _peer: ValidatorId,
        message: &PeerMessage,
    ) -> Option<(PeerMessage, Duration)> {
        Some((message.clone(), Duration::ZERO))
    }

    fn rewrite_effects(&self, _effects: &mut Vec<EvaluatorEffect>) {}

    fn wrap_sequencing(self: Arc<Self>, sequencing: Arc<dyn Sequencing>) -> Arc<dyn Sequencing> {
        sequencing
    }

    fn wrap_router(self: Arc<Self>, router: Router) -> Router {
        router
    }
}

/// The product.
pub struct NoExtension;

impl Extension for NoExtension {
    fn new(_: &Config) -> Self {
        Self
    }
}
