//! Chooses between JSON and the binary encoding.

use std::convert::Infallible;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::DecodeError;
use proofledger_types::api::BINARY_CONTENT_TYPE;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{ApiResult, ErrorCode};

pub const JSON_CONTENT_TYPE: &str = "application/json";

/// The encoding of a body. As an extractor, it is the first one that `Accept` lists, or JSON.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Json,
    Binary,
}

pub fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    let decoded = Json::from_bytes(bytes).map(|Json(value)| value);
    decoded.map_err(|error| ErrorCode::InvalidBody.with_message(error.body_text()))
}

pub fn decode_binary<T: BorshDeserialize>(reader: &mut impl std::io::Read) -> ApiResult<T> {
    borsh::from_reader(reader)
        .map_err(|error| ErrorCode::InvalidBody.with_message(DecodeError::from(error)))
}

impl Format {
    fn from_media_type(text: &str) -> Option<Self> {
        let media_type = text.split(';').next()?.trim();
        [(BINARY_CONTENT_TYPE, Self::Binary), (JSON_CONTENT_TYPE, Self::Json)]
            .into_iter()
            .find_map(|(name, format)| media_type.eq_ignore_ascii_case(name).then_some(format))
    }

    pub fn from_accept(headers: &HeaderMap) -> Self {
        let values = headers.get_all(header::ACCEPT).into_iter();
        let mut media_types = values.flat_map(HeaderValue::to_str).flat_map(|text| text.split(','));
        media_types.find_map(Self::from_media_type).unwrap_or(Self::Json)
    }

    pub fn from_content_type(headers: &HeaderMap) -> ApiResult<Self> {
        let text = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
        text.and_then(Self::from_media_type).ok_or_else(|| {
            ErrorCode::UnsupportedMediaType.with_message(format_args!(
                "Content-Type is {:?}, expected {JSON_CONTENT_TYPE} or {BINARY_CONTENT_TYPE}",
                text.unwrap_or_default()
            ))
        })
    }

    pub fn encode_response(self, value: &(impl BorshSerialize + Serialize)) -> Response {
        self.encode_with_capacity(value, 128)
    }

    /// Returns about the most bytes for a value whose binary encoding has `binary_length`.
    pub fn estimate_length(self, binary_length: usize) -> usize {
        match self {
            Self::Json => 4 * binary_length,
            Self::Binary => binary_length,
        }
    }

    /// A `capacity` that suffices saves all copies of a large value.
    pub fn encode_with_capacity(
        self,
        value: &(impl BorshSerialize + Serialize),
        capacity: usize,
    ) -> Response {
        let mut bytes = Vec::with_capacity(capacity);
        let (content_type, result) = match self {
            Self::Json => {
                (JSON_CONTENT_TYPE, serde_json::to_writer(&mut bytes, value).map_err(Into::into))
            }
            Self::Binary => (BINARY_CONTENT_TYPE, borsh::to_writer(&mut bytes, value)),
        };
        result.expect("every key is a string, and every length fits in 32 bits");
        // Only the length is reserved, so a body must not keep much spare capacity.
        let body = Body::from(match bytes.capacity() <= bytes.len() + bytes.len() / 2 {
            true => bytes.into(),
            false => Bytes::copy_from_slice(&bytes),
        });
        ([(header::CONTENT_TYPE, HeaderValue::from_static(content_type))], body).into_response()
    }
}

impl<S: Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::from_accept(&parts.headers))
    }
}
