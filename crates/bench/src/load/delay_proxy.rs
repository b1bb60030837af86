//! Emulates the distance between clients and validators with TCP proxies on loopback.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use proofledger_types::{Chain, ValidatorIndex};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::workload::NetworkSection;

const CHUNK_BYTES: usize = 32 << 10;
/// The sender is blocked while this many chunks of one direction await their time.
const MAX_DELAYED_CHUNKS: usize = 1024;

/// The delay of one direction is uniform from `min` to `min + jitter`.
#[derive(Clone, Copy)]
struct Delay {
    min: Duration,
    jitter: Duration,
}

/// Returns the `host:port` of a test network's `api_url`.
pub(super) fn get_api_address(api_url: &str) -> &str {
    api_url.trim_start_matches("http://")
}

/// Returns `chain` as a client in `region` reaches it. The proxies run until the runtime ends.
pub(super) fn delay_chain(
    chain: &Arc<Chain>,
    network: &NetworkSection,
    region: Option<usize>,
) -> Result<Arc<Chain>> {
    let Some(region) = region.filter(|_| network.has_delay()) else { return Ok(chain.clone()) };
    let mut genesis = chain.genesis().clone();
    for (entry, index) in genesis.validators.iter_mut().zip(0..) {
        let round_trip_ms =
            network.get_round_trip_ms(region, network.get_region(ValidatorIndex(index)));
        let [min, jitter] =
            [round_trip_ms, network.jitter_ms].map(|ms| Duration::from_secs_f64(ms / 2e3));
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let target = get_api_address(&entry.api_url).to_owned();
        entry.api_url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(run_proxy(TcpListener::from_std(listener)?, target, Delay { min, jitter }));
    }
    Ok(Arc::new(Chain::new(genesis)?))
}

async fn run_proxy(listener: TcpListener, target: String, delay: Delay) {
    while let Ok((client, _)) = listener.accept().await {
        tokio::spawn(relay_connection(client, target.clone(), delay));
    }
}

/// An error closes both connections, which is how the client learns of it.
async fn relay_connection(mut client: TcpStream, target: String, delay: Delay) -> io::Result<()> {
    // The TCP handshake.
    tokio::time::sleep(2 * delay.min).await;
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    tokio::try_join!(
        relay_bytes(client_reader, server_writer, delay),
        relay_bytes(server_reader, client_writer, delay)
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
            sleep_until(due).await;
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
        tokio::spawn(run_proxy(proxy, server.local_addr().unwrap().to_string(), delay));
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
