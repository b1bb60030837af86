//! Converts errors to the exceptions of `proofledger/errors.py`.

use std::io;

use proofledger_client::{ClientError, escape_foreign_text};
use proofledger_query::{AbsentSlot, Unavailable};
use proofledger_types::files::FileError;
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, import_exception};

import_exception!(proofledger.errors, ProofledgerError);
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
    if let Some(cause) = error.downcast_ref::<ClientError>() {
        return match cause {
            _ if cause.is_not_found() => NotFoundError::new_err(message),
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
