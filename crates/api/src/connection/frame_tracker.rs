//! Follows the HTTP/2 frames of a connection's input, because the library reports neither an
//! incomplete header block nor the streams that it refuses by itself.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
/// `HEADERS`, `PUSH_PROMISE` and `CONTINUATION`.
const HEADER_FRAME_TYPES: [u8; 3] = [HEADERS, 5, 9];
const END_HEADERS: u8 = 4;
/// `SETTINGS` and `GOAWAY`, for each of which the library visits every open stream.
const SCANNING_FRAME_TYPES: [u8; 2] = [4, 7];
const MAX_SCANNING_FRAMES_PER_POLL: usize = 8;

/// The frames for which the library may have allocated a stream, or an entry of its frame queue.
#[derive(Clone, Copy, Default)]
pub struct FrameCounts {
    pub headers: usize,
    pub data: usize,
    scanning: usize,
}

#[derive(Default)]
pub struct FrameTracker {
    frame_header: [u8; FRAME_HEADER_BYTES],
    frame_header_length: usize,
    remaining_payload_bytes: usize,
    is_incomplete: bool,
    counts: FrameCounts,
}

impl FrameTracker {
    /// Returns whether the library has decoded a part of a header block, and waits for the rest.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Returns the frames that have ended since the last call.
    pub fn take_counts(&mut self) -> FrameCounts {
        std::mem::take(&mut self.counts)
    }

    fn record_input(&mut self, mut input: &[u8]) {
        while let Some((&byte, rest)) = input.split_first() {
            if self.frame_header_length < FRAME_HEADER_BYTES {
                (self.frame_header[self.frame_header_length], input) = (byte, rest);
                self.frame_header_length += 1;
                let [high, middle, low, ..] = self.frame_header;
                self.remaining_payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
            } else {
                let length = self.remaining_payload_bytes.min(input.len());
                self.remaining_payload_bytes -= length;
                input = &input[length..];
            }
            if self.frame_header_length == FRAME_HEADER_BYTES && self.remaining_payload_bytes == 0 {
                let [_, _, _, frame_type, flags, ..] = self.frame_header;
                self.is_incomplete =
                    HEADER_FRAME_TYPES.contains(&frame_type) && flags & END_HEADERS == 0;
                self.counts.headers += usize::from(frame_type == HEADERS);
                self.counts.data += usize::from(frame_type == DATA);
                self.counts.scanning += usize::from(SCANNING_FRAME_TYPES.contains(&frame_type));
                self.frame_header_length = 0;
            }
        }
    }
}

/// Shows its input to a [`FrameTracker`], and fails instead of passing on a flood of costly frames.
pub struct TrackedStream<S> {
    stream: S,
    /// The input that has selected the protocol, as far as the library has not read it.
    unread_prefix: Bytes,
    /// `None` for HTTP/1.
    tracker: Option<Arc<Mutex<FrameTracker>>>,
}

impl<S: AsyncRead + Unpin> TrackedStream<S> {
    /// Reads until the input is, or cannot become, the HTTP/2 preface.
    pub async fn detect_protocol(
        mut stream: S,
        tracker: Arc<Mutex<FrameTracker>>,
    ) -> io::Result<Self> {
        let (mut buffer, mut length) = ([0; PREFACE.len()], 0);
        while length < PREFACE.len() && PREFACE.starts_with(&buffer[..length]) {
            match stream.read(&mut buffer[length..]).await? {
                0 => break,
                byte_count => length += byte_count,
            }
        }
        let unread_prefix = Bytes::copy_from_slice(&buffer[..length]);
        let tracker = (unread_prefix == PREFACE).then_some(tracker);
        Ok(Self { stream, unread_prefix, tracker })
    }

    /// The library must be restricted to this protocol, because only its frames are tracked.
    pub fn is_http2(&self) -> bool {
        self.tracker.is_some()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TrackedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.unread_prefix.is_empty() {
            let length = self.unread_prefix.len().min(buffer.remaining());
            buffer.put_slice(&self.unread_prefix.split_to(length));
            return Poll::Ready(Ok(()));
        }
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let Some(mut tracker) = self.tracker.as_deref().map(Mutex::lock) else {
            return Poll::Ready(Ok(()));
        };
        tracker.record_input(&buffer.filled()[initial_length..]);
        if tracker.counts.scanning > MAX_SCANNING_FRAMES_PER_POLL {
            buffer.set_filled(initial_length);
            return Poll::Ready(Err(io::Error::other(format!(
                "more than {MAX_SCANNING_FRAMES_PER_POLL} SETTINGS or GOAWAY frames arrived at once"
            ))));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TrackedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[tokio::test]
async fn a_flood_of_settings_frames_fails_before_the_library_reads_it() {
    for (frame_count, is_passed) in [(8, true), (9, false)] {
        let input = [PREFACE, &[0, 0, 0, 4, 0, 0, 0, 0, 0].repeat(frame_count)].concat();
        let mut stream = TrackedStream::detect_protocol(&input[..], Arc::default()).await.unwrap();
        let result = stream.read_to_end(&mut Vec::with_capacity(1000)).await;
        assert_eq!(result.ok(), is_passed.then_some(input.len()));
    }
}

#[test]
fn a_block_is_incomplete_between_its_first_and_last_frame_however_the_input_is_split() {
    let build_frame = |frame_type, flags, length: u16| {
        let header = [&[0][..], &length.to_be_bytes(), &[frame_type, flags, 0, 0, 0, 1]];
        [header.concat(), vec![1; length.into()]].concat()
    };
    let frames = [
        (build_frame(1, END_HEADERS, 300), false),
        (build_frame(0, 0, 20), false),
        (build_frame(1, 0, 7), true),
        (build_frame(9, 0, 0), true),
        (build_frame(9, END_HEADERS, 2), false),
    ];
    for chunk_length in [1, 5, 1000] {
        let mut tracker = FrameTracker::default();
        for (frame, is_incomplete) in &frames {
            frame.chunks(chunk_length).for_each(|chunk| tracker.record_input(chunk));
            assert_eq!(tracker.is_incomplete(), *is_incomplete);
        }
        let FrameCounts { headers, data, .. } = tracker.take_counts();
        assert_eq!([headers, data], [2, 1]);
    }
}

#[tokio::test]
async fn only_the_whole_preface_selects_http2_however_the_input_is_split() {
    let inputs = [PREFACE, &PREFACE[..23], b"POST / HTTP/1.1\r\nHost: example\r\n\r\n", b"\n"];
    for (input, split_index) in itertools::iproduct!(inputs, [0, 1, 10]) {
        let (first, second) = input.split_at(split_index.min(input.len()));
        let detection = TrackedStream::detect_protocol(first.chain(second), Arc::default());
        let (mut stream, mut output) = (detection.await.unwrap(), Vec::new());
        stream.read_to_end(&mut output).await.unwrap();
        assert_eq!((stream.is_http2(), &output[..]), (input == PREFACE, input));
    }
}
