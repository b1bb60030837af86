//! The request header that tells a validator for whom a connection speaks.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};

pub use crate::Account;
use crate::{
    Chain, Domain, PublicKey, Signature, SignedMessage, SigningKey, ValidatorId, decode, encode,
};

pub const CREDENTIAL_HEADER: &str = "proofledger-credential";
/// With [`CONNECTION_SCOPE`], the request's credentials count for no other connection.
pub const CREDENTIAL_SCOPE_HEADER: &str = "proofledger-credential-scope";
pub const CONNECTION_SCOPE: &str = "connection";
/// The latest protocol version that the client can decode. Releases before version 5 do not send it.
pub const PROTOCOL_VERSION_HEADER: &str = "proofledger-protocol-version";
const PROTOCOL_NAME_PREFIX: &[u8] = b"proofledger-credential/";
/// A gateway repeats the header, once for each account. A validator ignores further ones.
pub const MAX_CREDENTIALS_PER_REQUEST: usize = 16;
/// The largest difference between the time of a credential and the validator's clock.
pub const CREDENTIAL_LIFETIME: Duration = Duration::from_secs(600);

/// Gives a connection to one validator the share of `account`. It authorizes nothing else.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    pub account: Account,
    pub unix_time_seconds: u64,
    /// Covers the encoding of `(validator, account, unix_time_seconds)`.
    pub signature: Signature,
}

fn to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Credential {
    pub fn sign(
        chain: &Chain,
        validator: ValidatorId,
        account: Account,
        key: &SigningKey,
        now: SystemTime,
    ) -> Self {
        Self::sign_in_domain(Domain::Credential, chain, validator, account, key, now)
    }

    /// Signs for the clear text of a TLS handshake. A request cannot show the result.
    pub fn sign_for_handshake(
        chain: &Chain,
        validator: ValidatorId,
        account: Account,
        key: &SigningKey,
        now: SystemTime,
    ) -> Self {
        Self::sign_in_domain(Domain::HandshakeCredential, chain, validator, account, key, now)
    }

    fn sign_in_domain(
        domain: Domain,
        chain: &Chain,
        validator: ValidatorId,
        account: Account,
        key: &SigningKey,
        now: SystemTime,
    ) -> Self {
        let unix_time_seconds = to_unix_seconds(now);
        let message = encode(&(validator, account, unix_time_seconds));
        let signature = chain.identity().sign_message(domain, key, &message);
        Self { account, unix_time_seconds, signature }
    }

    pub fn is_valid(
        &self,
        domain: Domain,
        chain: &Chain,
        validator: ValidatorId,
        public_key: PublicKey,
        now: SystemTime,
    ) -> bool {
        let Self { account, unix_time_seconds, signature } = *self;
        let message = &encode(&(validator, account, unix_time_seconds));
        let signed = SignedMessage { public_key, message, signature };
        to_unix_seconds(now).abs_diff(unix_time_seconds) <= CREDENTIAL_LIFETIME.as_secs()
            && chain.identity().verify_signature(domain, &signed)
    }

    pub fn to_header(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn from_header(header: &[u8]) -> Option<Self> {
        decode(&hex::decode(header).ok()?).ok()
    }

    /// Returns the entry for the ALPN list of a TLS handshake.
    pub fn to_protocol_name(&self) -> Vec<u8> {
        [PROTOCOL_NAME_PREFIX, self.to_header().as_bytes()].concat()
    }

    pub fn from_protocol_name(name: &[u8]) -> Option<Self> {
        Self::from_header(name.strip_prefix(PROTOCOL_NAME_PREFIX)?)
    }
}
