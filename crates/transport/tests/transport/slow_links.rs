//! Links whose delay exceeds the idle timeout.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::network::*;

/// Returns an address that forwards to `target` with `delay` in each direction.
fn start_proxy(target: SocketAddr, delay: Duration) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { return };
            forward_bytes(client.try_clone().unwrap(), server.try_clone().unwrap(), delay);
            forward_bytes(server, client, delay);
        }
    });
    address
}

fn forward_bytes(mut source: TcpStream, mut destination: TcpStream, delay: Duration) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        for (due_at, bytes) in receiver {
            thread::sleep(due_at - Instant::now());
            destination.write_all(&bytes)?;
        }
        destination.shutdown(Shutdown::Write)
    });
}

#[test]
fn slow_link_connects_and_a_silent_peer_behind_it_is_detected() {
    let mut network = Network::new();
    network.options.idle_timeout = Duration::from_secs(1);
    let proxy_address = start_proxy(network.addresses[1], Duration::from_millis(1200));
    network.peer_addresses[1] = proxy_address.to_string();
    (0..2).for_each(|index| network.start_transport(index, |_| {}));
    network.wait_for_pair();
    network.send_message(b"delayed");
    assert_eq!(network.take_events(1, 1), [Event::Message(b"delayed".to_vec())]);
    assert_eq!(network.events[0], []);

    let _unpolled_transport = network.transports.pop();
    assert_eq!(network.take_events(0, 1), [Event::Disconnected]);
}
