//! One non-blocking TLS connection.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use proofledger_types::ValidatorId;

use crate::Frame;
use crate::congestion::RestartTimer;
use crate::instance::Hello;
use crate::receive_buffer::ReceiveBuffer;
use crate::send_queue::SendQueue;
use crate::tls::{PartialRecord, convert_error};

pub(crate) struct Connection {
    socket: TcpStream,
    pub address: SocketAddr,
    pub session: rustls::Connection,
    /// The validator that was dialed or, after the handshake, authenticated.
    pub peer: Option<ValidatorId>,
    /// `None` until the connection is established.
    pub handshake_duration: Option<Duration>,
    /// When the connection opened or, once established, last received bytes.
    pub last_received_at: Instant,
    /// A frame was queued since the last heartbeat check.
    pub has_sent: bool,
    pub received: ReceiveBuffer,
    partial_record: PartialRecord,
    restart_timer: RestartTimer,
    pub queue: SendQueue,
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

impl Connection {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        mut session: rustls::Connection,
        peer: Option<ValidatorId>,
    ) -> Self {
        // The session gets a batch only when it has written the previous one.
        session.set_buffer_limit(None);
        Self {
            socket,
            address,
            session,
            peer,
            handshake_duration: None,
            last_received_at: Instant::now(),
            has_sent: false,
            received: ReceiveBuffer::default(),
            partial_record: PartialRecord::default(),
            restart_timer: RestartTimer::new(Instant::now()),
            queue: SendQueue::default(),
            overhead_bytes: 0,
        }
    }

    pub fn get_established_peer(&self) -> Option<ValidatorId> {
        self.handshake_duration.and(self.peer)
    }

    pub fn update_congestion_control(&mut self, now: Instant) -> io::Result<()> {
        self.restart_timer.try_restart(now, &(&self.socket).into()).map(drop)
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
        self.partial_record.add_ciphertext(ciphertext);
        while !ciphertext.is_empty() {
            self.session.read_tls(&mut ciphertext)?;
            let state = self.session.process_new_packets().map_err(|error| {
                // The alert tells the peer the cause. The connection is closed whether or not it is sent.
                let _ = self.session.write_tls(&mut self.socket);
                convert_error(error)
            })?;
            if state.peer_has_closed() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut reader = self.session.reader();
            while let Some(plaintext) = unless_blocked(reader.fill_buf())? {
                let length = plaintext.len();
                self.received.append_bytes(plaintext);
                reader.consume(length);
            }
        }
        Ok(byte_count)
    }

    /// Passes each complete message to `deliver`.
    pub fn drain_messages(
        &mut self,
        max_bytes: usize,
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        self.received.drain_messages(max_bytes, |message| {
            self.overhead_bytes -= message.len() as isize;
            if !message.is_empty() {
                deliver(message);
            }
        })
    }

    /// Returns the bytes of TLS framing, length prefixes and heartbeats since the last call.
    pub fn take_overhead(&mut self) -> usize {
        let buffered_bytes = self.received.count_bytes() + self.partial_record.byte_count;
        let byte_count = (self.overhead_bytes - buffered_bytes as isize).max(0);
        self.overhead_bytes -= byte_count;
        byte_count as usize
    }

    pub fn queue_hello(&mut self, hello: Hello) -> io::Result<()> {
        self.queue_frame(Frame::from_value(&hello))
    }

    pub fn queue_frame(&mut self, frame: Frame) -> io::Result<()> {
        frame.check_length()?;
        self.has_sent = true;
        self.queue.push_frame(frame)
    }

    /// Writes until nothing is queued or the socket is full, and returns the bytes written. Small
    /// frames share a TLS record and a system call. `batch` is scratch space.
    pub fn write_socket(&mut self, batch: &mut Vec<u8>) -> io::Result<usize> {
        let mut written_bytes = 0;
        loop {
            if !self.session.wants_write() {
                if self.queue.is_empty() {
                    return Ok(written_bytes);
                }
                self.queue.take_batch(batch);
                self.session.writer().write_all(batch)?;
            }
            match unless_blocked(self.session.write_tls(&mut self.socket))? {
                Some(length) => written_bytes += length,
                None => return Ok(written_bytes),
            }
        }
    }
}
