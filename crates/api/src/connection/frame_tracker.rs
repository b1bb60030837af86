//! Follows the HTTP/2 frames of a connection's input, because the library reports neither an
//! incomplete header block nor the streams that it refuses by itself.

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
/// `HEADERS`, `PUSH_PROMISE` and `CONTINUATION`.
const HEADER_FRAME_TYPES: [u8; 3] = [HEADERS, 5, 9];
const END_HEADERS: u8 = 4;

/// The frames for which the library may have allocated a stream, or an entry of its frame queue.
#[derive(Clone, Copy, Default)]
pub struct FrameCounts {
    pub headers: usize,
    pub data: usize,
}

#[derive(Default)]
pub struct FrameTracker {
    preface_length: usize,
    is_http1: bool,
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

    pub fn record_input(&mut self, mut input: &[u8]) {
        while !self.is_http1
            && let Some((&byte, rest)) = input.split_first()
        {
            if let Some(&expected) = PREFACE.get(self.preface_length) {
                (self.is_http1, input) = (byte != expected, rest);
                self.preface_length += 1;
                continue;
            }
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
                self.frame_header_length = 0;
            }
        }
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
    for (preface, chunk_length) in itertools::iproduct!([PREFACE, b"POST"], [1, 5, 1000]) {
        let mut tracker = FrameTracker::default();
        preface.chunks(chunk_length).for_each(|chunk| tracker.record_input(chunk));
        for (frame, is_incomplete) in &frames {
            frame.chunks(chunk_length).for_each(|chunk| tracker.record_input(chunk));
            assert_eq!(tracker.is_incomplete(), *is_incomplete && preface == PREFACE);
        }
        let FrameCounts { headers, data } = tracker.take_counts();
        assert_eq!([headers, data], if preface == PREFACE { [2, 1] } else { [0, 0] });
    }
}
