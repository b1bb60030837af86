//! Turns the validator's messages into the transport's frames.

use proofledger_transport::{Frame, Priority};
use proofledger_validator::{PeerEnvelope, SendClass};

pub(crate) fn encode_frame(envelope: &PeerEnvelope) -> Frame {
    let frame = Frame::from_value(envelope);
    match envelope.message.get_send_class() {
        SendClass::Urgent => frame,
        SendClass::Block(digest) => frame.with_key(digest),
        SendClass::Fragment => frame.with_priority(Priority::Fragment),
        SendClass::Response => frame.with_priority(Priority::Response),
    }
}
