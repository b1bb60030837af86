//! Identifiers, keys, signed formats and offline verification for proofledger.
//!
//! Every format has a canonical binary encoding (Borsh), which is what gets hashed and signed, and
//! a JSON encoding in which byte strings are hexadecimal.

#[macro_use]
mod encoding;

mod account;
mod address_book;
mod address_record;
mod authority;
mod bitmap;
mod bls;
mod certified_receipt;
mod chain;
mod challenge;
mod checkpoint;
mod committee;
pub mod compact;
mod config;
mod digest;
mod ed25519;
mod epoch;
mod evidence;
mod fragment;
mod genesis;
mod identity;
mod ids;
mod incarnation;
mod keys;
mod limits;
pub mod merkle;
mod offer;
mod provider_operation;
mod queue_delay;
mod receipt;
mod recovery_point;
mod registry;
mod reveal;
mod slash;
mod slot_scheme;
mod status;
mod submission;
mod units;
mod upgrade;
mod verdict;
mod verdict_details;

pub use account::*;
pub use address_book::*;
pub use address_record::*;
pub use authority::*;
pub use bitmap::Bitmap;
pub use bls::{BlsPublicKey, BlsSecretKey, BlsSignature};
pub use certified_receipt::*;
pub use chain::Chain;
pub use challenge::*;
pub use checkpoint::*;
pub use committee::{Committee, MemberKey, Roster, StakeTally};
pub use config::*;
pub use digest::Digest;
pub use ed25519::{Domain, PublicKey, Signature, SignedMessage, SigningKey};
pub use encoding::{DecodeError, FormatVersion, decode, encode};
pub use epoch::*;
pub use evidence::*;
pub use fragment::*;
pub use genesis::*;
pub use identity::ChainIdentity;
pub use ids::*;
pub use incarnation::{EpochIdentity, Incarnation, Restart, RestartKind};
pub use keys::{SecretSeed, ValidatorKeys};
pub use limits::{LimitError, Limits, MAX_CHECKPOINT_BYTES, MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS};
pub use offer::*;
pub use provider_operation::*;
pub use queue_delay::QueueDelay;
pub use receipt::*;
pub use recovery_point::{MAX_RECOVERY_POINTS, RecoveryPoint};
pub use registry::*;
pub use reveal::{hash_reveal, sign_reveal};
pub use slash::*;
pub use slot_scheme::{CompactAdoption, SchemeRange};
pub use status::*;
pub use submission::*;
pub use units::*;
pub use upgrade::*;
pub use verdict::*;
pub use verdict_details::*;
