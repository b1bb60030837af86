//! Response bodies that keep their request's reservations, and record their progress.

use std::any::Any;
use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use hyper::body::{Buf, Frame, SizeHint};
use tokio::time::Instant;
use tokio_util::sync::DropGuard;

use super::OpenRequest;
use crate::isolation::Reservation;

/// The response extension with a value to keep until the last byte is written.
#[derive(Clone)]
pub struct ResponseGuard(
    #[expect(dead_code, reason = "only its drop matters")] pub Arc<dyn Any + Send + Sync>,
);

/// Keeps `guard` until the last byte of `bytes` is written.
pub fn attach_guard(bytes: Vec<u8>, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<Guard>(Vec<u8>, Guard);

    impl<Guard> AsRef<[u8]> for GuardedBytes<Guard> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(GuardedBytes(bytes, guard))
}

/// What a request holds until its last byte is written, which is long after hyper drops the body.
pub(super) struct RequestGuards {
    pub request: OpenRequest,
    pub _reservation: Option<Reservation>,
    pub _body_reader: Option<DropGuard>,
    pub _extension: Option<ResponseGuard>,
}

pub struct TrackedBody {
    body: Body,
    guards: Arc<RequestGuards>,
}

pub(super) fn track_response(response: Response, guards: RequestGuards) -> Response<TrackedBody> {
    response.map(|body| TrackedBody { body, guards: guards.into() })
}

impl HttpBody for TrackedBody {
    type Data = TrackedChunk;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<TrackedChunk>, axum::Error>>> {
        let result = Pin::new(&mut self.body).poll_frame(context);
        result.map_ok(|frame| frame.map_data(|bytes| TrackedChunk::new(bytes, self.guards.clone())))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

pub struct TrackedChunk {
    bytes: Bytes,
    guards: Arc<RequestGuards>,
}

impl TrackedChunk {
    fn new(bytes: Bytes, guards: Arc<RequestGuards>) -> Self {
        let OpenRequest { id, table } = &guards.request;
        table.lock().unwritten.entry(*id).or_insert_with(|| (0, Instant::now())).0 += 1;
        Self { bytes, guards }
    }
}

impl Buf for TrackedChunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
        let OpenRequest { id, table } = &self.guards.request;
        table.lock().unwritten.entry(*id).and_modify(|entry| entry.1 = Instant::now());
    }
}

impl Drop for TrackedChunk {
    fn drop(&mut self) {
        let OpenRequest { id, table } = &self.guards.request;
        if let Entry::Occupied(mut entry) = table.lock().unwritten.entry(*id) {
            entry.get_mut().0 -= 1;
            if entry.get().0 == 0 {
                entry.remove();
            }
        }
    }
}
