//! Everything that a program needs beside the SDK: the types of `proofledger-protocol`, the API's
//! documents, the genesis and key files, and test networks.

pub mod api;
pub mod files;
pub mod testnet;

pub use proofledger_protocol::*;
