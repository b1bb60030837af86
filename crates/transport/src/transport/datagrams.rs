//! Passes datagrams and timeouts to the QUIC connections.

use std::io::{self, ErrorKind, IoSliceMut};
use std::time::Instant;

use bytes::BytesMut;
use mio::Token;
use quinn_udp::RecvMeta;

use super::{MAX_HANDSHAKES_PER_POLL, Transport};
use crate::connection::Channel;
use crate::quic::Received;

/// The kernel coalesces the datagrams of one sender up to this size.
const MAX_COALESCED_BYTES: usize = 64 << 10;
const BUFFERS_PER_READ: usize = 32;
const MAX_READS_PER_POLL: usize = 32;

impl Transport {
    pub(super) fn get_next_quic_timeout(&mut self) -> Option<Instant> {
        self.quic.as_ref()?;
        (self.connections.values_mut())
            .filter_map(|connection| match &mut connection.channel {
                Channel::Quic(quic) => quic.connection.poll_timeout(),
                Channel::Tcp(_) => None,
            })
            .min()
    }

    pub(super) fn receive_datagrams(&mut self) -> io::Result<()> {
        let Some(endpoint) = self.quic.clone() else { return Ok(()) };
        let mut buffer = std::mem::take(&mut self.datagram_buffer);
        buffer.resize(BUFFERS_PER_READ * MAX_COALESCED_BYTES, 0);
        let mut slices =
            Vec::from_iter(buffer.chunks_mut(MAX_COALESCED_BYTES).map(IoSliceMut::new));
        let mut headers = [RecvMeta::default(); BUFFERS_PER_READ];
        let (now, max_token) = (Instant::now(), Token(self.last_token.0 + MAX_HANDSHAKES_PER_POLL));
        for _ in 0..MAX_READS_PER_POLL {
            let buffer_count = match endpoint.read_socket(&mut slices, &mut headers) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // An ICMP error concerns one peer, whose connection times out.
                Err(_) => continue,
                Ok(buffer_count) => buffer_count,
            };
            for (header, slice) in headers.iter().zip(&slices).take(buffer_count) {
                let mut datagrams = BytesMut::from(&slice[..header.len]);
                while !datagrams.is_empty() {
                    let datagram = datagrams.split_to(header.stride.min(datagrams.len()));
                    let next_token =
                        Some(Token(self.last_token.0 + 1)).filter(|&token| token <= max_token);
                    if let Some(received) =
                        endpoint.route_datagram(now, header, datagram, next_token)
                    {
                        self.handle_datagram(received)?;
                    }
                }
            }
            self.has_unread_datagrams = buffer_count == BUFFERS_PER_READ;
            if !self.has_unread_datagrams {
                break;
            }
        }
        self.datagram_buffer = buffer;
        for (&token, connection) in &mut self.connections {
            if let Channel::Quic(quic) = &mut connection.channel
                && quic.poll_activity(now)
            {
                self.writable.push(token);
                if !self.readable.contains(&(token, false)) {
                    self.readable.push((token, false));
                }
            }
        }
        Ok(())
    }

    fn handle_datagram(&mut self, received: Received) -> io::Result<()> {
        match received {
            Received::Connection(channel) => {
                self.evict_handshake();
                self.last_token.0 += 1;
                let address = channel.connection.remote_address();
                self.add_channel(Channel::Quic(channel), address, None)?;
            }
            Received::Event(token, event) => {
                if let Some(connection) = self.connections.get_mut(&token)
                    && let Channel::Quic(quic) = &mut connection.channel
                {
                    quic.handle_event(event);
                }
            }
        }
        Ok(())
    }
}
