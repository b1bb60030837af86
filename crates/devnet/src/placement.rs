//! The host and the ports of each validator.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use proofledger_types::{Genesis, ValidatorEntry, ValidatorId};
use tokio::net::TcpSocket;

/// Where the validators of a network run.
#[derive(Clone, Debug)]
pub enum Placement {
    /// All on this machine, on loopback ports that the kernel chooses.
    Loopback,
    /// On the hosts of `layout`, of which this machine is number `host_index`.
    Hosts { layout: HostLayout, host_index: usize, listen_ip: IpAddr },
}

/// Validator `i` runs on `hosts[i % hosts.len()]`, with peer port `base_port + 2 * i` and the
/// next port for its API.
#[derive(Clone, Debug)]
pub struct HostLayout {
    /// Not empty.
    pub hosts: Vec<String>,
    pub base_port: u16,
}

/// The addresses on which a local validator listens.
pub(crate) struct Listeners {
    pub validator: ValidatorId,
    pub peer: PortReservation,
    pub api: PortReservation,
}

/// A bound socket that does not listen. It keeps outgoing connections from taking the port while
/// the validator is down, and `SO_REUSEADDR` lets the validator listen on the same port.
pub(crate) struct PortReservation {
    pub address: SocketAddr,
    _socket: TcpSocket,
}

impl PortReservation {
    fn new(address: SocketAddr) -> Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot bind {address}"))?;
        Ok(Self { address: socket.local_addr()?, _socket: socket })
    }
}

impl HostLayout {
    /// Writes the address of every validator into `genesis`.
    pub fn write_addresses(&self, genesis: &mut Genesis) -> Result<()> {
        // Successors publish these hosts too, and a name does not show that its network is private.
        genesis.allow_private_addresses = true;
        for (index, entry) in genesis.validators.iter_mut().enumerate() {
            set_addresses(entry, &self.hosts[index % self.hosts.len()], self.get_ports(index)?);
        }
        Ok(())
    }

    fn get_ports(&self, index: usize) -> Result<[u16; 2]> {
        let base_port = self.base_port;
        let api_port =
            u16::try_from(usize::from(base_port) + 2 * index + 1).with_context(|| {
                format!("base port {base_port} leaves no port for validator {index}")
            })?;
        Ok([api_port - 1, api_port])
    }
}

impl Placement {
    /// Writes every address into `genesis`, and reserves the ports of the local validators.
    pub(crate) fn assign_addresses(&self, genesis: &mut Genesis) -> Result<Vec<Listeners>> {
        let mut local_listeners = Vec::new();
        match self {
            Self::Loopback => {
                let ip = Ipv4Addr::LOCALHOST;
                for (index, entry) in genesis.validators.iter_mut().enumerate() {
                    let listeners = reserve_ports(index, ip.into(), [0, 0])?;
                    let ports = [listeners.peer.address.port(), listeners.api.address.port()];
                    set_addresses(entry, &ip.to_string(), ports);
                    local_listeners.push(listeners);
                }
            }
            Self::Hosts { layout, host_index, listen_ip } => {
                layout.write_addresses(genesis)?;
                for index in (*host_index..genesis.validators.len()).step_by(layout.hosts.len()) {
                    let ports = layout.get_ports(index)?;
                    local_listeners.push(reserve_ports(index, *listen_ip, ports)?);
                }
            }
        }
        Ok(local_listeners)
    }
}

pub(crate) fn reserve_ports(index: usize, ip: IpAddr, ports: [u16; 2]) -> Result<Listeners> {
    let [peer, api] = ports.map(|port| PortReservation::new(SocketAddr::new(ip, port)));
    Ok(Listeners { validator: ValidatorId(index as u16), peer: peer?, api: api? })
}

fn set_addresses(entry: &mut ValidatorEntry, host: &str, [peer_port, api_port]: [u16; 2]) {
    entry.peer_address = format!("{host}:{peer_port}");
    entry.api_url = format!("http://{host}:{api_port}");
}

#[test]
fn published_addresses_may_be_private_if_the_hosts_are_names() {
    use proofledger_types::{Chain, Stake, testnet::TestnetSeed};

    let registry = TestnetSeed(0).build_registry(1, 1, []);
    let mut genesis = TestnetSeed(0).build_genesis(Default::default(), &[Stake(1); 4], &registry);
    let layout = HostLayout { hosts: vec!["machine0".into()], base_port: 7000 };
    layout.write_addresses(&mut genesis).unwrap();
    assert!(Chain::new(genesis).unwrap().address_book().allows_private_addresses());
}
