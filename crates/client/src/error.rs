//! The error of every SDK call.

use std::time::Duration;

use proofledger_types::api::Rejection;
use proofledger_types::{ChallengeId, ValidatorId};

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The submission did not take effect, so a new one does not repeat it.
    #[error("the submission was rejected: {0}")]
    Rejected(Rejection),
    /// A validator may hold the submission, and may commit it later.
    #[error("the result is unknown ({cause}); {instruction}")]
    UnknownResult { cause: String, instruction: String },
    #[error("validator {validator} answered {status} ({code}): {message}")]
    Api { validator: ValidatorId, status: u16, code: String, message: String },
    #[error("the request to validator {validator} at {url} failed: {message}")]
    Transport { validator: ValidatorId, url: String, message: String },
    #[error("validator {validator} sent an invalid response: {message}")]
    InvalidResponse { validator: ValidatorId, message: String },
    #[error("the list is not valid: {0}")]
    InvalidList(String),
    #[error("no {subject} within {timeout:?}")]
    Timeout { subject: &'static str, timeout: Duration },
    /// Its identifier can now be that of another challenge.
    #[error(
        "the recovery to generation {generation} has dropped challenge {challenge}; file it again"
    )]
    Abandoned { challenge: ChallengeId, generation: u32 },
    #[error("{0}")]
    InvalidArgument(String),
}

impl ClientError {
    /// Returns whether the resource does not exist, or is not certified yet.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Api { status: 404, .. })
    }

    /// Returns whether a working validator may answer so, for example in another period.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(self, Self::Api { status: 400..429, .. } | Self::InvalidList(_))
    }

    /// Returns whether the validator has said that it is not current.
    pub(crate) fn is_not_ready(&self) -> bool {
        matches!(self, Self::Api { code, .. } if code == "not_ready")
    }

    /// Returns whether other requests to the same validator are likely to fail too.
    pub(crate) fn is_validator_failure(&self) -> bool {
        self.is_not_ready() || matches!(self, Self::Transport { .. } | Self::InvalidResponse { .. })
    }
}
