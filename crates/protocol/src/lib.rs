//! Identifiers, keys, signed formats and offline verification for proofledger.
//!
//! Every format has a canonical binary encoding (Borsh), which is what gets hashed and signed, and
//! a JSON encoding in which byte strings are hexadecimal.

#[macro_use]
mod encoding;

mod bitmap;
mod bls;
mod chain;
mod checkpoint;
mod committee;
mod digest;
mod ed25519;
mod evidence;
mod genesis;
mod ids;
mod keys;
mod limits;
pub mod merkle;
mod receipt;
mod registry;
mod status;
mod submission;
mod verdict;

pub use bitmap::Bitmap;
pub use bls::{BlsPublicKey, BlsSecretKey, BlsSignature};
pub use chain::Chain;
pub use checkpoint::*;
pub use committee::{Committee, StakeTally};
pub use digest::Digest;
pub use ed25519::{Domain, PublicKey, Signature, SignedMessage, SigningKey};
pub use encoding::{DecodeError, decode, encode};
pub use evidence::*;
pub use genesis::*;
pub use ids::*;
pub use keys::{SecretSeed, ValidatorKeys};
pub use limits::{LimitError, Limits, MAX_CHECKPOINT_BYTES, MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS};
pub use receipt::*;
pub use registry::*;
pub use status::*;
pub use submission::*;
pub use verdict::*;
