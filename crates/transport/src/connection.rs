//! One non-blocking TLS connection.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use proofledger_types::ValidatorIndex;

use crate::instance::Hello;
use crate::quic::QuicChannel;
use crate::receive_buffer::ReceiveBuffer;
use crate::send_queue::SendQueue;
use crate::tcp::TcpChannel;
use crate::tls::TlsContext;
use crate::{Frame, Priority};

pub(crate) struct Connection {
    pub channel: Channel,
    pub address: SocketAddr,
    /// The validator that was dialed or, after the handshake, authenticated.
    pub peer: Option<ValidatorIndex>,
    /// `None` until the connection is established.
    pub handshake_duration: Option<Duration>,
    /// When the connection opened or, once established, last received bytes.
    pub last_received_at: Instant,
    /// A frame was queued since the last heartbeat check.
    pub has_sent: bool,
    /// The peer's release can receive chunks.
    pub supports_chunks: bool,
    pub received: ReceiveBuffer,
    pub queue: SendQueue,
    /// The bytes read, less those of messages and those that [`Self::take_overhead`] returned.
    overhead_bytes: isize,
}

pub(crate) enum Channel {
    Tcp(Box<TcpChannel>),
    Quic(Box<QuicChannel>),
}

impl Connection {
    pub fn new(channel: Channel, address: SocketAddr, peer: Option<ValidatorIndex>) -> Self {
        Self {
            channel,
            address,
            peer,
            handshake_duration: None,
            last_received_at: Instant::now(),
            has_sent: false,
            supports_chunks: false,
            received: ReceiveBuffer::default(),
            queue: SendQueue::default(),
            overhead_bytes: 0,
        }
    }

    pub fn get_established_peer(&self) -> Option<ValidatorIndex> {
        self.handshake_duration.and(self.peer)
    }

    pub fn is_handshaking(&self) -> bool {
        match &self.channel {
            Channel::Tcp(tcp) => tcp.session.is_handshaking(),
            Channel::Quic(quic) => quic.connection.is_handshaking(),
        }
    }

    pub fn identify_peer(&self, tls: &TlsContext) -> Option<ValidatorIndex> {
        match &self.channel {
            Channel::Tcp(tcp) => tls.identify_peer(&tcp.session),
            Channel::Quic(quic) => tls.find_validator(&quic.get_peer_keys()?),
        }
    }

    pub fn update_congestion_control(&mut self, now: Instant) -> io::Result<()> {
        let Channel::Tcp(tcp) = &mut self.channel else { return Ok(()) };
        tcp.update_congestion_control(now)
    }

    /// Reads and decrypts up to one `buffer`. Returns the bytes read.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = match &mut self.channel {
            Channel::Tcp(tcp) => tcp.read_socket(buffer, &mut self.received)?,
            Channel::Quic(quic) => {
                let is_established = self.handshake_duration.is_some();
                quic.read_streams(buffer.len(), &mut self.received, is_established)?
            }
        };
        self.overhead_bytes += byte_count as isize;
        Ok(byte_count)
    }

    /// Passes each complete message to `deliver`.
    pub fn drain_messages(
        &mut self,
        max_bytes: usize,
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut count_and_deliver = |message: &[u8]| {
            self.overhead_bytes -= message.len() as isize;
            if !message.is_empty() {
                deliver(message);
            }
        };
        self.received.drain_messages(max_bytes, &mut count_and_deliver)?;
        let Channel::Quic(quic) = &mut self.channel else { return Ok(()) };
        quic.received_bulk.drain_messages(max_bytes, count_and_deliver)
    }

    /// Returns the bytes of TLS framing, length prefixes and heartbeats since the last call.
    pub fn take_overhead(&mut self) -> usize {
        let buffered_bytes = self.received.count_bytes()
            + match &self.channel {
                Channel::Tcp(tcp) => tcp.partial_record.byte_count,
                Channel::Quic(quic) => quic.received_bulk.count_bytes(),
            };
        let byte_count = (self.overhead_bytes - buffered_bytes as isize).max(0);
        self.overhead_bytes -= byte_count;
        byte_count as usize
    }

    pub fn queue_hello(&mut self, hello: Hello) -> io::Result<()> {
        self.queue_frame(Frame::from_value(&hello))
    }

    pub fn queue_frame(&mut self, mut frame: Frame) -> io::Result<()> {
        if !self.supports_chunks {
            frame.priority = Priority::Urgent;
        }
        self.has_sent = true;
        self.queue.push_frame(frame)
    }

    /// Returns the bytes written. `batch` is scratch space.
    pub fn write_socket(&mut self, batch: &mut Vec<u8>) -> io::Result<usize> {
        match &mut self.channel {
            Channel::Tcp(tcp) => tcp.write_socket(&mut self.queue, batch),
            Channel::Quic(quic) => quic.write_streams(&mut self.queue, batch),
        }
    }
}
