//! Decodes a submission request into memory that is reserved first.

use std::io::{self, Read};
use std::sync::Arc;

use proofledger_types::api::{MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS, SubmitRequest};
use proofledger_types::{ChunkOpening, Evidence};

use crate::error::{ApiError, ApiResult, ErrorCode, check_size};
use crate::format::{Format, decode_binary, decode_json};
use crate::isolation::{Connection, Reservation, Resource};

/// The memory of a decoded item with its check, and of its result in a JSON response.
const BYTES_PER_ITEM: usize = 320;
/// The memory of a decoded submission with its check, its batch and the channel for its outcome,
/// without the batch's encoding of 89 bytes or more.
const BYTES_PER_SUBMISSION: usize = 928;
/// The most memory of one decoded value beside its bytes. The worst case is a `merkle` opening in a
/// list that has doubled its capacity, whose earlier buffers the allocator has not yet reused.
const BYTES_PER_VALUE: usize = 4 * size_of::<ChunkOpening>() + 8;
/// Each value takes 4 bytes or more on average in the binary encoding.
const MAX_JSON_VALUES: usize = MAX_SUBMIT_BYTES / 4;
/// A longer JSON string must be hexadecimal, because an error would quote it with escapes.
const MAX_TEXT_BYTES: usize = 256;
/// An error quotes a string in its path and its message, and formatting copies both.
const STRING_COPY_COUNT: usize = 8;
/// The decoder is at most this many values ahead of its reservation.
const VALUES_PER_RESERVATION: usize = 256;

/// A binary body that grows `reservation` as it is read. The decoder reads each value separately.
struct ReservingReader<'a> {
    bytes: &'a [u8],
    value_count: usize,
    connection: &'a Connection,
    reservation: &'a mut Reservation,
    refusal: Option<ApiError>,
}

impl ReservingReader<'_> {
    fn reserve_values(&mut self) -> ApiResult<()> {
        // The reservations of a closed connection count against no limit.
        if self.connection.closed.is_cancelled() {
            return Err(ErrorCode::InvalidBody.with_message("the connection is closed"));
        }
        self.reservation.set_amount(self.value_count * BYTES_PER_VALUE)
    }
}

impl Read for ReservingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.value_count += 1;
        if self.value_count.is_multiple_of(VALUES_PER_RESERVATION)
            && let Err(refusal) = self.reserve_values()
        {
            self.refusal = Some(refusal);
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.read(buffer)
    }
}

/// Returns the request, and the reservation for its decoded form and its results.
pub fn decode_request(
    connection: &Arc<Connection>,
    format: Format,
    bytes: &[u8],
) -> ApiResult<(SubmitRequest, Reservation)> {
    let mut reservation = connection.reserve_resource(Resource::SubmissionBytes, 0)?;
    let request: SubmitRequest = match format {
        Format::Json => {
            // Empty values would otherwise decode into many times the memory of the body.
            let comma_count = bytes.iter().filter(|&&byte| byte == b',').count();
            check_size(comma_count, MAX_JSON_VALUES, "JSON values")?;
            let quoted_bytes = STRING_COPY_COUNT * check_json_strings(bytes)?;
            reservation.set_amount(comma_count * BYTES_PER_VALUE + quoted_bytes)?;
            let request = decode_json(bytes)?;
            let binary_length = borsh::object_length(&request).unwrap_or(usize::MAX);
            check_size(binary_length, MAX_SUBMIT_BYTES, "bytes in the binary encoding")?;
            request
        }
        Format::Binary => {
            let reservation = &mut reservation;
            let mut reader =
                ReservingReader { bytes, value_count: 0, connection, reservation, refusal: None };
            decode_binary(&mut reader).map_err(|error| reader.refusal.unwrap_or(error))?
        }
    };
    let item_count = count_items(&request);
    check_size(item_count, MAX_SUBMIT_ITEMS, "items")?;
    // The body's reservation covers the decoded bytes. The batches are another copy of them.
    reservation.set_amount(
        bytes.len().min(MAX_SUBMIT_BYTES)
            + request.submissions.len() * BYTES_PER_SUBMISSION
            + item_count * BYTES_PER_ITEM
            + count_openings(&request) * BYTES_PER_VALUE,
    )?;
    Ok((request, reservation))
}

/// Refuses the strings that no valid request has, and returns the length of the longest.
fn check_json_strings(mut bytes: &[u8]) -> ApiResult<usize> {
    let (body_length, mut max_length) = (bytes.len(), 0);
    while let Some(quote_index) = bytes.iter().position(|&byte| byte == b'"') {
        bytes = &bytes[quote_index + 1..];
        let mut is_escaped = false;
        let is_closing_quote = |&byte: &u8| {
            let is_closing = byte == b'"' && !is_escaped;
            is_escaped = byte == b'\\' && !is_escaped;
            is_closing
        };
        let length = bytes.iter().position(is_closing_quote).unwrap_or(bytes.len());
        if length > MAX_TEXT_BYTES && !bytes[..length].iter().all(u8::is_ascii_hexdigit) {
            return Err(ErrorCode::InvalidBody.with_message(format_args!(
                "the string at byte {} is not hexadecimal, but has more than {MAX_TEXT_BYTES} bytes",
                body_length - bytes.len()
            )));
        }
        max_length = max_length.max(length);
        bytes = bytes.get(length + 1..).unwrap_or_default();
    }
    check_size(max_length, 2 * MAX_SUBMIT_BYTES, "bytes in one JSON string")?;
    Ok(max_length)
}

pub fn count_items(request: &SubmitRequest) -> usize {
    request.submissions.iter().map(|submission| submission.body.count_items()).sum()
}

fn count_openings(request: &SubmitRequest) -> usize {
    let evidence = request.submissions.iter().flat_map(|signed| signed.body.iter_evidence());
    let counts = evidence.map(|evidence| match evidence {
        Evidence::Merkle(openings) => openings.len(),
        Evidence::Token(_) | Evidence::Compact(_) | Evidence::Extent(_) => 0,
    });
    counts.sum()
}

#[test]
fn only_a_hexadecimal_json_string_may_be_long() {
    let check_value = |text: &str, count| {
        let body = format!(r#"{{"a\\": "{}", "b": ""}}"#, text.repeat(count));
        check_json_strings(body.as_bytes()).map_err(|error| error.code)
    };
    assert_eq!(check_value("\x7f", 256), Ok(256));
    assert_eq!(check_value("\x7f", 257), Err(ErrorCode::InvalidBody));
    assert_eq!(check_value("\\\"", 129), Err(ErrorCode::InvalidBody));
    assert_eq!(check_value("0f", MAX_SUBMIT_BYTES), Ok(2 * MAX_SUBMIT_BYTES));
    assert_eq!(check_value("0f", MAX_SUBMIT_BYTES + 1), Err(ErrorCode::BodyTooLarge));
}
