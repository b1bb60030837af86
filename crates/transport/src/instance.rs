//! Detects two processes that use one validator key.
//!
//! Each process draws an instance id at its start. A restart never brings an id back, so an id that
//! returns after it was replaced shows that both processes are alive.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::decode;

/// A duplicate is forgotten when it has not been observed for this long.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const HELLO_BYTES: usize = 9;

pub(crate) type InstanceId = u64;

/// The first message in each direction. The accepting side sends its own in reply.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub instance_id: InstanceId,
    pub recipient_status: KeyStatus,
}

impl Hello {
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        decode(bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum KeyStatus {
    Unique,
    /// Another process uses the key, and this one gets the connection.
    Duplicate,
    /// Another process uses the key, and keeps its connection.
    Refused,
}

/// The latest two instances of one peer.
#[derive(Clone, Default)]
pub(crate) struct InstanceHistory {
    current: Option<InstanceId>,
    replaced: Option<InstanceId>,
    duplicate_until: Option<Instant>,
}

impl InstanceHistory {
    /// Records a handshake. The older process gets its connection back and then keeps it, so the
    /// two do not replace each other for ever.
    pub fn observe_instance(
        &mut self,
        now: Instant,
        instance_id: InstanceId,
        is_connected: bool,
    ) -> KeyStatus {
        if self.replaced == Some(instance_id) {
            let was_known = self.get_status(now) == KeyStatus::Duplicate;
            self.record_duplicate(now);
            if was_known && is_connected {
                return KeyStatus::Refused;
            }
        }
        if self.current != Some(instance_id) {
            self.replaced = self.current.replace(instance_id);
        }
        self.get_status(now)
    }

    pub fn record_duplicate(&mut self, now: Instant) {
        self.duplicate_until = Some(now + DUPLICATE_TIMEOUT);
    }

    pub fn get_status(&self, now: Instant) -> KeyStatus {
        match self.duplicate_until.is_some_and(|time| now < time) {
            true => KeyStatus::Duplicate,
            false => KeyStatus::Unique,
        }
    }
}
