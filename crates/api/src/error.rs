//! The errors that clients see.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use proofledger_storage::HistoryError;
use proofledger_types::api::ErrorBody;

/// A message can quote the request, and a refusal has no reservation beyond its request's fixed charge.
const MAX_MESSAGE_BYTES: usize = 512;

/// The class of an error, which fixes its HTTP status and its `code`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    InvalidParameter,
    InvalidBody,
    NotFound,
    NotCertified,
    MethodNotAllowed,
    BodyTimeout,
    BodyTooLarge,
    UnsupportedMediaType,
    ClientLimit,
    HistoryFailed,
    Overloaded,
    NotReady,
    HistoryIncomplete,
    NotAValidator,
}

impl ErrorCode {
    /// A longer `message` than [`MAX_MESSAGE_BYTES`] loses its middle.
    pub fn with_message(self, message: impl ToString) -> ApiError {
        let mut message = message.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            let prefix_end = message.floor_char_boundary(MAX_MESSAGE_BYTES / 2);
            let suffix_start = message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2);
            message = [&message[..prefix_end], &message[suffix_start..]].join("...");
        }
        ApiError { code: self, message }
    }

    fn get_status_and_name(self) -> (StatusCode, &'static str) {
        match self {
            Self::InvalidParameter => (StatusCode::BAD_REQUEST, "invalid_parameter"),
            Self::InvalidBody => (StatusCode::BAD_REQUEST, "invalid_body"),
            Self::NotFound => (StatusCode::NOT_FOUND, "not_found"),
            Self::NotCertified => (StatusCode::NOT_FOUND, "not_certified"),
            Self::MethodNotAllowed => (StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed"),
            Self::BodyTimeout => (StatusCode::REQUEST_TIMEOUT, "body_timeout"),
            Self::BodyTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large"),
            Self::UnsupportedMediaType => {
                (StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_media_type")
            }
            Self::ClientLimit => (StatusCode::TOO_MANY_REQUESTS, "client_limit"),
            Self::HistoryFailed => (StatusCode::INTERNAL_SERVER_ERROR, "history_failed"),
            Self::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
            Self::NotReady => (StatusCode::SERVICE_UNAVAILABLE, "not_ready"),
            Self::NotAValidator => (StatusCode::MISDIRECTED_REQUEST, "not_a_validator"),
            Self::HistoryIncomplete => (StatusCode::SERVICE_UNAVAILABLE, "history_incomplete"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

pub type ApiResult<T = Response> = Result<T, ApiError>;

impl ApiError {
    pub fn into_body(self) -> ErrorBody {
        ErrorBody { code: self.code.get_status_and_name().1.to_owned(), message: self.message }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, _) = self.code.get_status_and_name();
        let is_temporary =
            matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        let retry_after = is_temporary.then_some([(header::RETRY_AFTER, "1")]);
        (status, retry_after, Json(self.into_body())).into_response()
    }
}

impl From<HistoryError> for ApiError {
    fn from(error: HistoryError) -> Self {
        if let HistoryError::Gap { .. }
        | HistoryError::ChallengeNotRecorded { .. }
        | HistoryError::SlotStatesUnknown(_) = error
        {
            return ErrorCode::HistoryIncomplete.with_message(error);
        }
        tracing::error!(%error, "a history query failed");
        ErrorCode::HistoryFailed.with_message(error)
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        ErrorCode::InvalidParameter.with_message(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        ErrorCode::InvalidParameter.with_message(rejection.body_text())
    }
}

pub fn check_size(size: usize, limit: usize, unit: &str) -> ApiResult<()> {
    if size > limit {
        return Err(ErrorCode::BodyTooLarge.with_message(format_args!(
            "the request has {size} {unit}, but the limit is {limit}"
        )));
    }
    Ok(())
}
