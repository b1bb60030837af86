//! Length-prefixed frames over one non-blocking TLS connection.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use proofledger_types::ValidatorIndex;

use crate::instance::{HELLO_BYTES, Hello};

/// A connection with more unsent bytes is closed. The peer catches up after it reconnects.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory that a queued frame takes beside its bytes.
const FRAME_OVERHEAD_BYTES: usize = 96;
/// The send queue shrinks to this many entries when it is empty.
const RETAINED_FRAME_COUNT: usize = 64;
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

    /// Encodes `message` directly into the frame.
    pub fn from_value(message: &impl BorshSerialize) -> Self {
        let length = borsh::object_length(message).expect("collection lengths fit in 32 bits");
        let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
        (length as u32, message).serialize(&mut bytes).expect("a vector accepts every write");
        Self(bytes.into())
    }
}

pub(crate) struct Connection {
    socket: TcpStream,
    pub address: SocketAddr,
    pub session: rustls::Connection,
    /// The validator that was dialed or, after the handshake, authenticated.
    pub peer: Option<ValidatorIndex>,
    /// `None` until the connection is established.
    pub handshake_duration: Option<Duration>,
    /// When the connection opened or, once established, last received bytes.
    pub last_received_at: Instant,
    /// A frame was queued since the last heartbeat check.
    pub has_sent: bool,
    received: Vec<u8>,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// The bytes read, less those of messages and those that [`Self::take_overhead`] returned.
    overhead_bytes: isize,
}

/// Maps `WouldBlock` to `None`.
fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// Splits off the first message, or returns `None` if it is incomplete.
fn split_message(bytes: &[u8], max_bytes: usize) -> io::Result<Option<(&[u8], &[u8])>> {
    let Some((prefix, rest)) = bytes.split_first_chunk::<PREFIX_BYTES>() else { return Ok(None) };
    let length = u32::from_le_bytes(*prefix) as usize;
    if length > max_bytes {
        let cause = format!("a message has {length} bytes, the limit is {max_bytes}");
        return Err(io::Error::new(ErrorKind::InvalidData, cause));
    }
    Ok(rest.split_at_checked(length))
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        session: rustls::Connection,
        peer: Option<ValidatorIndex>,
    ) -> Self {
        Self {
            socket,
            address,
            session,
            peer,
            handshake_duration: None,
            last_received_at: Instant::now(),
            has_sent: false,
            received: Vec::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            overhead_bytes: 0,
        }
    }

    pub fn get_established_peer(&self) -> Option<ValidatorIndex> {
        self.handshake_duration.and(self.peer)
    }

    /// Reads and decrypts up to one `buffer`. Returns the bytes read.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut ciphertext = match unless_blocked(self.socket.read(buffer))? {
            None => return Ok(0),
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(length) => &buffer[..length],
        };
        let byte_count = ciphertext.len();
        self.overhead_bytes += byte_count as isize;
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
        Ok(byte_count)
    }

    /// Returns the first message, once it is complete.
    pub fn take_hello(&mut self) -> io::Result<Option<Hello>> {
        let Some((message, _)) = split_message(&self.received, HELLO_BYTES)? else {
            return Ok(None);
        };
        let hello = Hello::from_bytes(message)?;
        self.received.drain(..PREFIX_BYTES + HELLO_BYTES);
        Ok(Some(hello))
    }

    /// Passes each complete message to `deliver`.
    pub fn drain_messages(
        &mut self,
        max_bytes: usize,
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut unread = self.received.as_slice();
        while let Some((message, rest)) = split_message(unread, max_bytes)? {
            self.overhead_bytes -= message.len() as isize;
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

    /// Returns the bytes of TLS framing, length prefixes and heartbeats since the last call.
    pub fn take_overhead(&mut self) -> usize {
        let byte_count = (self.overhead_bytes - self.received.len() as isize).max(0);
        self.overhead_bytes -= byte_count;
        byte_count as usize
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.queued_bytes + self.queue.len() * FRAME_OVERHEAD_BYTES
    }

    pub fn queue_hello(&mut self, hello: Hello) -> io::Result<()> {
        self.queue_frame(Frame::from_value(&hello))
    }

    pub fn queue_frame(&mut self, Frame(bytes): Frame) -> io::Result<()> {
        if self.count_unsent_bytes() + bytes.len() > MAX_QUEUED_BYTES {
            return Err(io::Error::other(format!("over {MAX_QUEUED_BYTES} bytes are unsent")));
        }
        self.has_sent = true;
        self.queued_bytes += bytes.len();
        self.queue.push_back(bytes);
        Ok(())
    }

    /// Writes until nothing is queued or the socket is full. Returns the bytes written.
    pub fn write_socket(&mut self) -> io::Result<usize> {
        let mut written_bytes = 0;
        loop {
            self.encrypt_queue()?;
            if !self.session.wants_write() {
                self.queue.shrink_to(RETAINED_FRAME_COUNT);
                return Ok(written_bytes);
            }
            match unless_blocked(self.session.write_tls(&mut self.socket))? {
                Some(length) => written_bytes += length,
                None => return Ok(written_bytes),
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
