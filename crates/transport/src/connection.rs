//! Length-prefixed frames over one non-blocking TLS connection.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::Instant;

use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use proofledger_types::ValidatorIndex;

/// A connection with more unsent bytes is closed. The peer catches up after it reconnects.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The receive buffer shrinks to this size after a large message.
const RETAINED_BUFFER_BYTES: usize = 256 << 10;
const PREFIX_BYTES: usize = size_of::<u32>();

/// A message with its little-endian length prefix. Clones share the bytes.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    /// An empty `message` is a heartbeat, which the receiver does not deliver.
    pub fn new(message: &[u8]) -> Self {
        Self([&(message.len() as u32).to_le_bytes(), message].concat().into())
    }
}

pub(crate) struct Connection {
    socket: TcpStream,
    pub session: rustls::Connection,
    /// The validator that was dialed or, after the handshake, authenticated.
    pub peer: Option<ValidatorIndex>,
    pub is_established: bool,
    /// When the connection opened or, once established, last received bytes.
    pub last_received_at: Instant,
    /// A frame was queued since the last heartbeat check.
    pub has_sent: bool,
    received: Vec<u8>,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
}

/// Maps `WouldBlock` to `None`.
fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        session: rustls::Connection,
        peer: Option<ValidatorIndex>,
    ) -> Self {
        Self {
            socket,
            session,
            peer,
            is_established: false,
            last_received_at: Instant::now(),
            has_sent: false,
            received: Vec::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    /// Reads and decrypts up to one `buffer`. Returns whether the socket may hold more.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        let mut ciphertext = match unless_blocked(self.socket.read(buffer))? {
            None => return Ok(false),
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(length) => &buffer[..length],
        };
        let is_buffer_full = ciphertext.len() == buffer.len();
        while !ciphertext.is_empty() {
            self.session.read_tls(&mut ciphertext)?;
            let state = self.session.process_new_packets().map_err(|error| {
                // The alert tells the peer the cause. The connection is closed whether or not it is sent.
                let _ = self.session.write_tls(&mut self.socket);
                io::Error::new(ErrorKind::InvalidData, error)
            })?;
            if state.peer_has_closed() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut reader = self.session.reader();
            while let Some(plaintext) = unless_blocked(reader.fill_buf())? {
                let length = plaintext.len();
                self.received.extend_from_slice(plaintext);
                reader.consume(length);
            }
        }
        Ok(is_buffer_full)
    }

    /// Passes each complete message to `deliver`.
    pub fn drain_messages(
        &mut self,
        max_bytes: usize,
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut unread = self.received.as_slice();
        while let Some((prefix, rest)) = unread.split_first_chunk::<PREFIX_BYTES>() {
            let length = u32::from_le_bytes(*prefix) as usize;
            if length > max_bytes {
                let cause = format!("a message has {length} bytes, the limit is {max_bytes}");
                return Err(io::Error::new(ErrorKind::InvalidData, cause));
            }
            let Some((message, rest)) = rest.split_at_checked(length) else { break };
            if !message.is_empty() {
                deliver(message);
            }
            unread = rest;
        }
        self.received.drain(..self.received.len() - unread.len());
        if self.received.is_empty() {
            self.received.shrink_to(RETAINED_BUFFER_BYTES);
        }
        Ok(())
    }

    pub fn queue_frame(&mut self, Frame(bytes): Frame) {
        self.has_sent = true;
        self.queued_bytes += bytes.len();
        self.queue.push_back(bytes);
    }

    /// Writes until nothing is queued or the socket is full. Returns the bytes written.
    pub fn write_socket(&mut self) -> io::Result<usize> {
        let mut written_bytes = 0;
        loop {
            self.encrypt_queue()?;
            if !self.session.wants_write() {
                return Ok(written_bytes);
            }
            match unless_blocked(self.session.write_tls(&mut self.socket))? {
                Some(length) => written_bytes += length,
                None if self.queued_bytes <= MAX_QUEUED_BYTES => return Ok(written_bytes),
                None => {
                    return Err(io::Error::other(format!(
                        "over {MAX_QUEUED_BYTES} bytes are unsent"
                    )));
                }
            }
        }
    }

    /// Moves queued frames into the TLS session until its buffer is full.
    fn encrypt_queue(&mut self) -> io::Result<()> {
        while let Some(front) = self.queue.front_mut() {
            let length = self.session.writer().write(front)?;
            self.queued_bytes -= length;
            if length < front.len() {
                front.advance(length);
                break;
            }
            self.queue.pop_front();
        }
        Ok(())
    }
}
