//! TLS over one non-blocking TCP socket.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::Instant;

use mio::net::TcpStream;

use crate::congestion::LossMonitor;
use crate::receive_buffer::ReceiveBuffer;
use crate::send_queue::SendQueue;
use crate::tls::{PartialRecord, convert_error};

pub(crate) struct TcpChannel {
    socket: TcpStream,
    pub session: rustls::Connection,
    pub partial_record: PartialRecord,
    loss_monitor: LossMonitor,
}

/// Maps `WouldBlock` to `None`.
fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl TcpChannel {
    pub fn new(socket: TcpStream, mut session: rustls::Connection) -> Self {
        // The session gets a batch only when it has written the previous one.
        session.set_buffer_limit(None);
        let loss_monitor = LossMonitor::new(Instant::now());
        Self { socket, session, partial_record: PartialRecord::default(), loss_monitor }
    }

    pub fn update_congestion_control(&mut self, now: Instant) -> io::Result<()> {
        self.loss_monitor.update_socket(now, &self.socket)
    }

    /// Reads and decrypts up to one `buffer`. Returns the bytes read.
    pub fn read_socket(
        &mut self,
        buffer: &mut [u8],
        received: &mut ReceiveBuffer,
    ) -> io::Result<usize> {
        let mut ciphertext = match unless_blocked(self.socket.read(buffer))? {
            None => return Ok(0),
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(length) => &buffer[..length],
        };
        let byte_count = ciphertext.len();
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
                received.append_bytes(plaintext);
                reader.consume(length);
            }
        }
        Ok(byte_count)
    }

    /// Writes until nothing is queued or the socket is full, and returns the bytes written. Small
    /// frames share a TLS record and a system call. `batch` is scratch space.
    pub fn write_socket(
        &mut self,
        queue: &mut SendQueue,
        batch: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let mut written_bytes = 0;
        loop {
            if !self.session.wants_write() {
                if queue.is_empty() {
                    return Ok(written_bytes);
                }
                queue.take_batch(batch);
                self.session.writer().write_all(batch)?;
            }
            match unless_blocked(self.session.write_tls(&mut self.socket))? {
                Some(length) => written_bytes += length,
                None => return Ok(written_bytes),
            }
        }
    }
}
