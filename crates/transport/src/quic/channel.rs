//! One QUIC connection. Each direction has a stream for urgent frames and one for bulk chunks, so a
//! lost chunk delays no urgent frame.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes};
use quinn_proto::{
    Connection, ConnectionEvent, ConnectionHandle, Dir, EndpointEvent, Event, ReadError, StreamId,
    WriteError,
};
use rustls::pki_types::CertificateDer;

use super::QuicEndpoint;
use crate::receive_buffer::ReceiveBuffer;
use crate::send_queue::SendQueue;

const URGENT_STREAM: usize = 0;
/// By stream, the most bytes that the connection accepts beyond its congestion window. The rest
/// stays in the send queue, which has the limits.
const MAX_UNSENT_BYTES: [u64; 2] = [128 << 10, 64 << 10];

pub(crate) struct QuicChannel {
    endpoint: Arc<QuicEndpoint>,
    handle: ConnectionHandle,
    pub connection: Connection,
    pub received_bulk: ReceiveBuffer,
    /// Each stream has the bytes that left the send queue, but that it has not accepted yet.
    send_streams: Vec<(StreamId, Bytes)>,
    receive_streams: Vec<StreamId>,
    has_activity: bool,
}

impl QuicChannel {
    pub(super) fn new(
        endpoint: Arc<QuicEndpoint>,
        handle: ConnectionHandle,
        connection: Connection,
    ) -> Self {
        let (received_bulk, send_streams, receive_streams) = Default::default();
        Self {
            endpoint,
            handle,
            connection,
            received_bulk,
            send_streams,
            receive_streams,
            has_activity: true,
        }
    }

    pub fn get_peer_keys(&self) -> Option<Vec<CertificateDer<'static>>> {
        Some(*self.connection.crypto_session().peer_identity()?.downcast().ok()?)
    }

    pub fn handle_event(&mut self, event: ConnectionEvent) {
        self.connection.handle_event(event);
        self.has_activity = true;
    }

    /// Handles due timers. Returns whether there was one, or a datagram, since the last call.
    pub fn poll_activity(&mut self, now: Instant) -> bool {
        if self.connection.poll_timeout().is_some_and(|due_at| due_at <= now) {
            self.connection.handle_timeout(now);
            self.has_activity = true;
        }
        while let Some(event) = self.connection.poll_endpoint_events() {
            // Only `drop` releases the handle, because the endpoint reuses it.
            if !event.is_drained()
                && let Some(reply) = self.endpoint.handle_event(self.handle, event)
            {
                self.connection.handle_event(reply);
            }
        }
        std::mem::take(&mut self.has_activity)
    }

    /// Returns the bytes read, at most `max_bytes`. Reads the bulk stream only if `is_established`.
    pub fn read_streams(
        &mut self,
        max_bytes: usize,
        received_urgent: &mut ReceiveBuffer,
        is_established: bool,
    ) -> io::Result<usize> {
        let mut byte_count = 0;
        while let Some(stream) = self.connection.streams().accept(Dir::Uni) {
            self.receive_streams.push(stream);
        }
        let buffers =
            [received_urgent].into_iter().chain(is_established.then_some(&mut self.received_bulk));
        for (&stream, received) in self.receive_streams.iter().zip(buffers) {
            let mut stream = self.connection.recv_stream(stream);
            let mut chunks = stream.read(true).map_err(io::Error::other)?;
            while byte_count < max_bytes {
                let chunk = match chunks.next(max_bytes - byte_count) {
                    Ok(Some(chunk)) => chunk,
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                };
                byte_count += chunk.bytes.len();
                received.append_bytes(&chunk.bytes);
            }
            self.has_activity |= chunks.finalize().should_transmit();
        }
        // The bytes that precede a close are delivered first.
        if byte_count > 0 && self.connection.is_closed() {
            self.has_activity = true;
            return Ok(byte_count);
        }
        while let Some(event) = self.connection.poll() {
            if let Event::ConnectionLost { reason } = event {
                return Err(reason.into());
            }
        }
        Ok(byte_count)
    }

    /// Sends as much of `queue` as the windows allow, and returns the bytes of the datagrams.
    pub fn write_streams(
        &mut self,
        queue: &mut SendQueue,
        batch: &mut Vec<u8>,
    ) -> io::Result<usize> {
        while self.send_streams.len() < MAX_UNSENT_BYTES.len()
            && !self.connection.is_handshaking()
            && let Some(stream) = self.connection.streams().open(Dir::Uni)
        {
            let priority = i32::from(self.send_streams.len() == URGENT_STREAM);
            self.connection.send_stream(stream).set_priority(priority).map_err(io::Error::other)?;
            self.send_streams.push((stream, Bytes::new()));
        }
        let window_bytes = self.connection.congestion_state().window();
        for (index, (stream, unsent)) in self.send_streams.iter_mut().enumerate() {
            self.connection.set_send_window(window_bytes + MAX_UNSENT_BYTES[index]);
            loop {
                if unsent.is_empty() {
                    batch.clear();
                    match index {
                        URGENT_STREAM => queue.append_urgent_frames(batch),
                        _ => queue.append_bulk_frames(batch),
                    }
                    if batch.is_empty() {
                        break;
                    }
                    *unsent = Bytes::copy_from_slice(batch);
                }
                match self.connection.send_stream(*stream).write(unsent) {
                    Ok(byte_count) => unsent.advance(byte_count),
                    Err(WriteError::Blocked) => break,
                    Err(error) => return Err(io::Error::other(error)),
                }
            }
        }
        Ok(self.send_datagrams(batch))
    }

    fn send_datagrams(&mut self, buffer: &mut Vec<u8>) -> usize {
        let (now, max_datagrams) = (Instant::now(), self.endpoint.get_max_datagrams_per_send());
        let mut sent_bytes = 0;
        buffer.clear();
        while let Some(transmit) = self.connection.poll_transmit(now, max_datagrams, buffer) {
            self.endpoint.send_datagrams(&transmit, buffer);
            sent_bytes += transmit.size;
            buffer.clear();
        }
        sent_bytes
    }
}

impl Drop for QuicChannel {
    fn drop(&mut self) {
        self.connection.close(Instant::now(), 0u32.into(), Bytes::new());
        self.send_datagrams(&mut Vec::new());
        self.endpoint.handle_event(self.handle, EndpointEvent::drained());
    }
}
