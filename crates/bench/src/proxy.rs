//! TCP proxies on loopback, which emulate the distance between clients and validators, and let the
//! monitor reach validators during an `api_outage`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use proofledger_devnet::OUTAGE_BYPASS_TTL;
use proofledger_types::{Chain, ValidatorId};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use crate::workload::NetworkSection;

const CHUNK_BYTES: usize = 32 << 10;
/// The sender is blocked while this many chunks of one direction await their time.
const MAX_DELAYED_CHUNKS: usize = 1024;
/// Linux lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// During an `api_outage`, the kernel would keep both sockets long after the client has left.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The delay of one direction is uniform from `min` to `min + jitter`.
#[derive(Clone, Copy, Default)]
struct Delay {
    min: Duration,
    jitter: Duration,
}

/// How a proxy reaches its validator.
#[derive(Clone, Copy, Default)]
struct Route {
    delay: Delay,
    bypasses_outages: bool,
}

/// Returns the `host:port` of a test network's `api_url`.
pub(crate) fn get_api_address(api_url: &str) -> &str {
    api_url.rsplit('/').next().unwrap_or_default()
}

/// Returns `chain` as a client in `region` reaches it.
pub(crate) fn delay_chain(
    chain: &Arc<Chain>,
    network: &NetworkSection,
    region: Option<usize>,
) -> Result<Arc<Chain>> {
    let Some(region) = region.filter(|_| network.has_delay()) else { return Ok(chain.clone()) };
    start_proxies(chain, |validator| {
        let round_trip_ms = network.get_round_trip_ms(region, network.get_region(validator));
        let [min, jitter] =
            [round_trip_ms, network.jitter_ms].map(|ms| Duration::from_secs_f64(ms / 2e3));
        Route { delay: Delay { min, jitter }, bypasses_outages: false }
    })
}

/// Returns `chain` with addresses that an `api_outage` does not affect.
pub(crate) fn bypass_outages(chain: &Chain) -> Result<Arc<Chain>> {
    start_proxies(chain, |_| Route { bypasses_outages: true, ..Route::default() })
}

/// Returns `chain` with the addresses of new proxies, which run until the runtime ends.
fn start_proxies(chain: &Chain, get_route: impl Fn(ValidatorId) -> Route) -> Result<Arc<Chain>> {
    let mut genesis = chain.genesis().clone();
    for (entry, index) in genesis.validators.iter_mut().zip(0..) {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let target = get_api_address(&entry.api_url).to_owned();
        entry.api_url = entry.api_url.replace(&target, &listener.local_addr()?.to_string());
        tokio::spawn(run_proxy(listener, target, get_route(ValidatorId(index))));
    }
    Ok(Arc::new(Chain::new(genesis)?))
}

async fn run_proxy(listener: TcpListener, target: String, route: Route) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(relay_connection(client, target.clone(), route))),
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}

/// Tries each address of `target` in turn. On loopback it keeps the client's `source` address.
async fn connect_target(target: &str, source: IpAddr, route: Route) -> io::Result<TcpStream> {
    let connect = async |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        match (route.bypasses_outages, address.is_ipv4()) {
            (true, true) => SockRef::from(&socket).set_ttl_v4(OUTAGE_BYPASS_TTL)?,
            (true, false) => SockRef::from(&socket).set_unicast_hops_v6(OUTAGE_BYPASS_TTL)?,
            (false, _) => {}
        }
        if address.is_ipv4() && address.ip().is_loopback() {
            socket.bind((source, 0).into())?;
        }
        timeout(CONNECT_TIMEOUT, socket.connect(address)).await?
    };
    let mut result = Err(io::ErrorKind::NotFound.into());
    for address in lookup_host(target).await? {
        result = connect(address).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

/// An error closes both connections, which is how the client learns of it.
async fn relay_connection(mut client: TcpStream, target: String, route: Route) -> io::Result<()> {
    // The TCP handshake.
    tokio::time::sleep(2 * route.delay.min).await;
    let mut server = connect_target(&target, client.peer_addr()?.ip(), route).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    tokio::try_join!(
        relay_bytes(client_reader, server_writer, route.delay),
        relay_bytes(server_reader, client_writer, route.delay)
    )?;
    Ok(())
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    delay: Delay,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNKS);
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        // After a reset, the bytes in flight still arrive.
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let due = Instant::now() + delay.min + delay.jitter.mul_f64(rand::random());
            sender.send((due, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
        }
        io::Result::Ok(())
    };
    let write_chunks = async {
        while let Some((due, chunk)) = receiver.recv().await {
            if Instant::now() < due {
                sleep_until(due).await;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn proxy_delays_both_directions_and_keeps_the_order_of_bytes() {
        let (server, proxy) = tokio::try_join!(
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)),
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
        )
        .unwrap();
        let delay = Delay { min: Duration::from_millis(20), jitter: Duration::from_millis(10) };
        let mut client = TcpStream::connect(proxy.local_addr().unwrap()).await.unwrap();
        tokio::spawn(run_proxy(
            proxy,
            server.local_addr().unwrap().to_string(),
            Route { delay, ..Route::default() },
        ));
        let (mut connection, _) = server.accept().await.unwrap();
        tokio::spawn(async move {
            let (mut reader, mut writer) = connection.split();
            tokio::io::copy(&mut reader, &mut writer).await
        });

        let (sent, start) = (Vec::from_iter((0..500_000).map(|i| (i % 251) as u8)), Instant::now());
        client.write_all(&sent).await.unwrap();
        client.shutdown().await.unwrap();
        let mut received = vec![client.read_u8().await.unwrap()];
        assert!(start.elapsed() >= 2 * delay.min);
        client.read_to_end(&mut received).await.unwrap();
        assert!(received == sent);
    }
}
