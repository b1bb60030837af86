//! The stable codes of errors, which `--json` prints. docs/reference/cli.md lists them.

use std::io;

use proofledger_client::ClientError;
use proofledger_types::api::Rejection;
use proofledger_types::files::FileError;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(tag = "code", rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArguments,
    InvalidInput,
    IoError,
    NotFound,
    Unavailable,
    InvalidResponse,
    Rejected { reason: Rejection },
    UnknownResult,
    MissingReference,
    ConflictingDeposit,
    IdempotencyKeyReused,
    AmbiguousRepetition,
    AdoptionPending,
    Fork,
    OutputExists,
    Incomplete,
    Failed,
}

#[derive(Debug, thiserror::Error)]
#[error("{error:#}")]
struct CodedError {
    code: ErrorCode,
    error: anyhow::Error,
}

/// Returns an error with a variant of [`ErrorCode`] unless `condition` holds.
macro_rules! ensure_coded {
    ($condition:expr, $code:ident, $($message:tt)*) => {
        if !$condition {
            return Err($crate::error::ErrorCode::$code.attach_to(anyhow::anyhow!($($message)*)));
        }
    };
}

impl ErrorCode {
    /// Gives `error` this code, unless one of its causes has a code. The message stays the same.
    pub fn attach_to(self, error: anyhow::Error) -> anyhow::Error {
        match Self::classify_error(&error) {
            Self::Failed => CodedError { code: self, error }.into(),
            _ => error,
        }
    }

    pub fn classify_error(error: &anyhow::Error) -> Self {
        error.chain().find_map(Self::classify_cause).unwrap_or(Self::Failed)
    }

    fn classify_cause(cause: &(dyn std::error::Error + 'static)) -> Option<Self> {
        if let Some(CodedError { code, .. }) = cause.downcast_ref() {
            return Some(*code);
        }
        if cause.is::<crate::certified_log::Fork>()
            || cause.is::<proofledger_query::UnlinkedCheckpoint>()
        {
            return Some(Self::Fork);
        }
        if cause.is::<proofledger_query::Unavailable>() {
            return Some(Self::Unavailable);
        }
        if let Some(error) = cause.downcast_ref::<ClientError>() {
            return Some(match *error {
                _ if error.is_not_found() => Self::NotFound,
                ClientError::Rejected(reason) => Self::Rejected { reason },
                ClientError::UnknownResult { .. } => Self::UnknownResult,
                ClientError::Abandoned { .. } => Self::Fork,
                ClientError::InvalidArgument(_) => Self::InvalidInput,
                ClientError::InvalidResponse { .. } | ClientError::InvalidList(_) => {
                    Self::InvalidResponse
                }
                _ => Self::Unavailable,
            });
        }
        let file_cause = cause.downcast_ref::<FileError>().map(|error| &error.cause);
        Some(match file_cause.or(cause.downcast_ref::<io::Error>())?.kind() {
            io::ErrorKind::InvalidData => Self::InvalidInput,
            _ => Self::IoError,
        })
    }

    /// Prints one line of JSON to standard error.
    pub fn print_json(self, message: &str) {
        let mut document = serde_json::json!(self);
        document["message"] = crate::output::escape_lines(message).into();
        let _ = io::Write::write_all(&mut io::stderr(), format!("{document}\n").as_bytes());
    }
}
