//! The Rust SDK for proofledger.
//!
//! A [`Client`] talks to all validators of a chain and trusts none of them. A [`ProviderSession`]
//! on top of it fulfills the obligations of one provider and confirms them against certificates.
//!
//! The `policy` module decides what to send where and when. It is synchronous and takes time as an
//! argument. The other modules do the I/O.

#![cfg_attr(doctest, doc = include_str!("../../../docs/guides/sdk.md"))]

mod agreement;
mod archive_queries;
mod batch_queue;
mod byte_budget;
mod certificates;
mod challenge_batches;
mod client;
mod committee;
mod connection;
mod credentials;
mod customer;
mod deposit_reference;
mod downloads;
mod endpoint;
mod epochs;
mod error;
mod event_stream;
mod extents;
mod failover;
mod foreign_text;
mod generations;
mod health;
mod key_check;
mod local_delay;
mod market_queries;
mod network_time;
mod operations;
mod pager;
mod pings;
// Public for the simulator. It is not part of the stable interface.
#[doc(hidden)]
pub mod policy;
mod proof_window;
mod queries;
mod record_queries;
mod request_budget;
mod resolver;
mod response_limits;
mod retrieval;
mod session;
mod submit;
mod submit_outcomes;
mod submit_queue;
mod tls;
mod upgrades;
mod verified_promises;
mod waits;

pub use archive_queries::RecordEntry;
pub use client::{Client, ClientConfig, ClientStatistics};
// Public for the validator. It is not part of the stable interface.
#[doc(hidden)]
pub use connection::ApiProbe;
pub use customer::MarketStatus;
pub use deposit_reference::{InvalidReference, compute_deposit_reference};
pub use error::ClientError;
pub use event_stream::EventStream;
pub use foreign_text::escape_foreign_text;
pub use generations::iter_recoveries;
pub use health::ValidatorFailure;
pub use pager::Pager;
pub use policy::{
    Backoff, OfferState, PendingOffer, SessionEvent, SessionProgress, StreamedOpening,
};
pub use proofledger_resolver::NameService;
pub use record_queries::{CertifiedEntries, ServedEntry};
pub use retrieval::{
    ChallengeResult, ExtentChallenge, FileRequest, PermissionFault, RetrievalConfig,
    RetrievalError, RetrievalEvent, RetrievalReport, Retriever, SlotTerms,
};
pub use session::{
    EvidenceError, EvidenceRequest, EvidenceScheduler, EvidenceSource, ProviderSession,
    SessionConfig, SessionObserver, TokenEvidence,
};
pub use submit_outcomes::ItemOutcome;
