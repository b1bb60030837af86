//! The addresses that a validator publishes. They bypass consensus, because a move may be needed to
//! restore a quorum.

use std::net::IpAddr;

use macro_rules_attribute::apply;

use crate::{ChainIdentity, Domain, PublicKey, Signature, SignedMessage, SigningKey, encode};

/// The longest `peer_address` or `api_url` of a record.
pub const MAX_ADDRESS_BYTES: usize = 300;

/// Where a validator listens, signed with its transport key. It names that key and no identifier, so
/// a candidate can sign it before it has one.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct AddressRecord {
    pub transport_public_key: PublicKey,
    /// The Unix time of signing, in milliseconds. The highest record of a key applies.
    pub sequence: u64,
    /// `host:port` for other validators.
    pub peer_address: String,
    /// The base URL of the client API.
    pub api_url: String,
    pub signature: Signature,
}

impl AddressRecord {
    pub fn sign(
        identity: &ChainIdentity,
        transport_key: &SigningKey,
        sequence: u64,
        peer_address: String,
        api_url: String,
    ) -> Self {
        let (transport_public_key, signature) = (transport_key.public_key(), Signature([0; 64]));
        let unsigned = Self { transport_public_key, sequence, peer_address, api_url, signature };
        let message = unsigned.build_message();
        Self {
            signature: identity.sign_message(Domain::Address, transport_key, &message),
            ..unsigned
        }
    }

    fn build_message(&self) -> Vec<u8> {
        encode(&(self.transport_public_key, self.sequence, &self.peer_address, &self.api_url))
    }

    /// Checks the signature, and that each address has 1 to [`MAX_ADDRESS_BYTES`] visible ASCII characters.
    #[must_use]
    pub fn is_valid(&self, identity: &ChainIdentity) -> bool {
        let is_well_formed = |address: &String| {
            (1..=MAX_ADDRESS_BYTES).contains(&address.len())
                && address.bytes().all(|byte| byte.is_ascii_graphic())
        };
        let (public_key, signature) = (self.transport_public_key, self.signature);
        let signed = SignedMessage { public_key, message: &self.build_message(), signature };
        [&self.peer_address, &self.api_url].into_iter().all(is_well_formed)
            && identity.verify_signature(Domain::Address, &signed)
    }
}

/// Returns false for loopback, link-local, private, shared, multicast and unspecified addresses.
pub fn is_public_ip(ip: IpAddr) -> bool {
    let is_local = match ip.to_canonical() {
        IpAddr::V4(ip) => {
            let is_shared = matches!(ip.octets(), [0, ..] | [100, 64..=127, ..]);
            is_shared || ip.is_private() || ip.is_link_local() || ip.is_broadcast()
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    };
    let ip = ip.to_canonical();
    !(is_local || ip.is_loopback() || ip.is_unspecified() || ip.is_multicast())
}

/// Returns whether the host of a `host:port` or a URL is `localhost` or an IP address that is not public.
pub(crate) fn has_private_host(address: &str) -> bool {
    let authority = address.split_once("://").map_or(address, |(_, rest)| rest);
    let host = match authority.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => authority.split([':', '/']).next(),
    };
    host.is_some_and(|host| {
        host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip| !is_public_ip(ip))
    })
}
