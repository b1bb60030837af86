//! Converts errors to the exceptions of `proofledger/errors.py`.

use std::io;

use proofledger_client::{ChallengeResult, RetrievalError};
use proofledger_client::{ClientError, escape_foreign_text};
use proofledger_query::{AbsentSlot, Unavailable};
use proofledger_types::Digest;
use proofledger_types::files::FileError;
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, PyResult, import_exception};

import_exception!(proofledger.errors, ProofledgerError);
import_exception!(proofledger.errors, IncompleteError);
import_exception!(proofledger.errors, NotFoundError);
import_exception!(proofledger.errors, RejectedError);
import_exception!(proofledger.errors, UnavailableError);
import_exception!(proofledger.errors, UnknownResultError);
import_exception!(proofledger.errors, VerificationError);

#[derive(Debug, thiserror::Error)]
#[error("the files are not valid evidence")]
pub struct InvalidEvidence;

pub fn convert_error(error: anyhow::Error) -> PyErr {
    let message = escape_foreign_text(format!("{error:#}"));
    if error.is::<InvalidEvidence>() {
        return VerificationError::new_err(message);
    }
    let client_cause = match error.downcast_ref() {
        None => error.downcast_ref(),
        Some(RetrievalError::Client(cause)) => Some(cause),
        Some(cause) => return convert_retrieval_error(cause, message),
    };
    if let Some(cause) = client_cause {
        return match cause {
            _ if cause.is_not_found() => NotFoundError::new_err(message),
            ClientError::Abandoned { .. } => NotFoundError::new_err(message),
            ClientError::Rejected(reason) => {
                let code = serde_json::json!(reason).as_str().map(str::to_owned);
                RejectedError::new_err((message, code))
            }
            ClientError::UnknownResult { .. } => UnknownResultError::new_err(message),
            ClientError::InvalidArgument(_) => PyValueError::new_err(message),
            _ => UnavailableError::new_err(message),
        };
    }
    let file_cause = error.downcast_ref::<FileError>().map(|error| &error.cause);
    match file_cause.or(error.downcast_ref()).map(io::Error::kind) {
        Some(io::ErrorKind::InvalidData) => PyValueError::new_err(message),
        Some(kind) => io::Error::new(kind, message).into(),
        None if error.is::<Unavailable>() => UnavailableError::new_err(message),
        None if error.is::<AbsentSlot>() => NotFoundError::new_err(message),
        None => ProofledgerError::new_err(message),
    }
}

fn convert_retrieval_error(error: &RetrievalError, message: String) -> PyErr {
    match error {
        RetrievalError::Io { cause, .. } => io::Error::new(cause.kind(), message).into(),
        RetrievalError::OutputExists { .. } => {
            io::Error::new(io::ErrorKind::AlreadyExists, message).into()
        }
        RetrievalError::NoProvider { .. } => NotFoundError::new_err(message),
        RetrievalError::Incomplete { missing_ranges, challenges, .. } => {
            let ranges =
                Vec::from_iter(missing_ranges.iter().map(|range| (range.start, range.end)));
            let misses = challenges.iter().filter(|entry| entry.result == ChallengeResult::Missing);
            IncompleteError::new_err((
                message,
                ranges,
                Vec::from_iter(misses.map(|entry| entry.challenge.0)),
            ))
        }
        _ => PyValueError::new_err(message),
    }
}

pub fn parse_digest(name: &str, text: &str) -> PyResult<Digest> {
    text.parse().map_err(|error| PyValueError::new_err(format!("{name} is invalid: {error}")))
}
