//! Turns the validator's messages into the transport's frames.

use std::collections::HashMap;

use proofledger_transport::{Frame, Priority};
use proofledger_types::Digest;
use proofledger_validator::{PeerEnvelope, PeerMessage, SendClass, StreamMessage};

/// The frames of the own fragments that one iteration of the sequencer sends, by digest, offset and
/// `promise_within_ms`. Connections that have carried the same fragments have the same offset.
#[derive(Default)]
pub(crate) struct FrameCache(HashMap<(Digest, u64, u16), Frame>);

impl FrameCache {
    pub fn encode_frame(&mut self, envelope: &PeerEnvelope) -> Frame {
        let PeerMessage::Stream(StreamMessage::Fragment { offset, promise_within_ms, fragment }) =
            &envelope.message
        else {
            return encode_frame(envelope);
        };
        let key = (fragment.digest(), *offset, *promise_within_ms);
        self.0.entry(key).or_insert_with(|| encode_frame(envelope)).clone()
    }
}

pub(crate) fn encode_frame(envelope: &PeerEnvelope) -> Frame {
    let frame = Frame::from_value(envelope);
    match envelope.message.get_send_class() {
        SendClass::Urgent => frame,
        SendClass::Block(digest) => frame.with_key(digest),
        SendClass::Fragment => frame.with_priority(Priority::Fragment),
        SendClass::Response => frame.with_priority(Priority::Response),
    }
}

#[test]
fn only_messages_with_the_same_fields_share_a_frame() {
    use proofledger_types::{Fragment, FragmentBody, Round};

    let mut cache = FrameCache::default();
    for (round, offset, promise_within_ms) in
        [(1, 0, 0), (2, 0, 0), (1, 28, 0), (1, 0, 0), (2, 0, 10)]
    {
        let fragment = Fragment::new(FragmentBody { round: Round(round), ..Default::default() });
        let (epoch, fragment) = (Default::default(), fragment.into());
        let message = StreamMessage::Fragment { offset, promise_within_ms, fragment };
        let envelope = PeerMessage::Stream(message).into_envelope(epoch);
        let (actual, expected) = (cache.encode_frame(&envelope), encode_frame(&envelope));
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
    }
    assert_eq!(cache.0.len(), 4);
}
