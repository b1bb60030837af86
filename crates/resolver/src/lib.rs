//! The addresses of a host name, in the order in which to dial them.
//!
//! The SDK and the peer transport share these rules. A lookup blocks, so each of them runs
//! [`NameService::look_up`] on threads of its own choice and passes the result to a [`Host`].

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use itertools::Itertools;

/// The next address is dialed beside an attempt that has been silent for this long (RFC 8305).
pub const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// The most addresses that are kept of one name, whose owner may be faulty.
pub const MAX_ADDRESSES: usize = 8;

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// A blocking lookup of `host:port`. The default is the system's.
#[derive(Clone)]
pub struct NameService(Arc<LookupFunction>);

impl NameService {
    pub fn new(
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(look_up))
    }

    /// Returns at least one address, or an error that contains `name`.
    pub fn look_up(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let error = match self.0(name) {
            Ok(addresses) if !addresses.is_empty() => return Ok(addresses),
            Ok(_) => io::ErrorKind::AddrNotAvailable.into(),
            Err(error) => error,
        };
        Err(io::Error::new(error.kind(), format!("cannot resolve {name}: {error}")))
    }
}

impl Default for NameService {
    fn default() -> Self {
        Self::new(|name| Ok(name.to_socket_addrs()?.collect()))
    }
}

impl fmt::Debug for NameService {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("NameService").finish_non_exhaustive()
    }
}

/// Returns the error for the published `name` of a [`Host`] whose filter has omitted every address.
pub fn build_private_address_error(name: &str) -> io::Error {
    let message = format!(
        "the published address {name} is not public; to dial it, set allow_private_addresses in the genesis file"
    );
    io::Error::new(io::ErrorKind::PermissionDenied, message)
}

/// A `host:port` and the result of its last successful lookup, which outlasts a failing name server.
#[derive(Debug)]
pub struct Host {
    name: String,
    addresses: Vec<SocketAddr>,
    is_allowed: fn(IpAddr) -> bool,
}

impl Host {
    pub fn new(name: String) -> Self {
        Self::with_filter(name, |_| true)
    }

    /// Returns a host that omits every IP address for which `is_allowed` fails.
    pub fn with_filter(name: String, is_allowed: fn(IpAddr) -> bool) -> Self {
        let literal = name.parse().ok().filter(|address: &SocketAddr| is_allowed(address.ip()));
        Self { addresses: Vec::from_iter(literal), name, is_allowed }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns whether the name is an IP address, which needs no lookup.
    pub fn is_literal(&self) -> bool {
        self.name.parse::<SocketAddr>().is_ok()
    }

    /// In dial order. It is empty until a lookup has succeeded.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Takes the result of a lookup. Known addresses keep their order and come first. New ones
    /// alternate between IPv4 and IPv6, because a whole family can be unreachable.
    pub fn update_addresses(&mut self, resolved: &[SocketAddr]) {
        self.addresses.retain(|address| resolved.contains(address));
        let is_first_ipv4 = resolved.first().is_some_and(SocketAddr::is_ipv4);
        let (first_family, other_family): (Vec<SocketAddr>, Vec<SocketAddr>) = (resolved.iter())
            .unique()
            .filter(|address| (self.is_allowed)(address.ip()) && !self.addresses.contains(address))
            .partition(|address| address.is_ipv4() == is_first_ipv4);
        self.addresses.extend(first_family.into_iter().interleave(other_family));
        self.addresses.truncate(MAX_ADDRESSES);
    }

    /// Makes `address`, which has answered, the first to be dialed.
    pub fn move_to_front(&mut self, address: SocketAddr) {
        self.addresses.sort_by_key(|&other| other != address);
    }

    /// Makes `address`, which has failed or is being tried, the last to be dialed.
    pub fn move_to_back(&mut self, address: SocketAddr) {
        self.addresses.sort_by_key(|&other| other == address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(text: &str) -> Vec<SocketAddr> {
        text.split(' ').map(|host| format!("{host}:1").parse().unwrap()).collect()
    }

    #[test]
    fn families_alternate_and_a_lookup_keeps_the_learned_order() {
        let mut host = Host::new("validator.invalid:1".into());
        let resolved = parse_addresses("[::1] [::2] [::1] 127.0.0.1 127.0.0.2");
        host.update_addresses(&resolved);
        assert_eq!(host.addresses(), parse_addresses("[::1] 127.0.0.1 [::2] 127.0.0.2"));
        host.move_to_back(resolved[0]);
        host.move_to_front(resolved[4]);
        host.update_addresses(&parse_addresses("127.0.0.3 [::1] 127.0.0.1 127.0.0.2"));
        assert_eq!(host.addresses(), parse_addresses("127.0.0.2 127.0.0.1 [::1] 127.0.0.3"));
    }

    #[test]
    fn limit_on_addresses_keeps_both_families() {
        let mut host = Host::new("validator.invalid:1".into());
        let ipv6_hosts = (1..100).map(|index| format!("[::{index}]")).join(" ");
        host.update_addresses(&parse_addresses(&format!("{ipv6_hosts} 127.0.0.1")));
        assert_eq!(host.addresses().len(), MAX_ADDRESSES);
        assert!(host.addresses()[1].is_ipv4());
    }

    #[test]
    fn empty_answer_is_an_error_with_the_name() {
        let error = NameService::new(|_| Ok(Vec::new())).look_up("empty.invalid:1").unwrap_err();
        assert!(error.to_string().contains("empty.invalid:1"), "{error}");
    }
}
