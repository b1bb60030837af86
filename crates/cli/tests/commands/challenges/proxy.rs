//! TCP proxies that share one rate-limited link.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// The idle time that a direction may make up for. It absorbs the timer's granularity.
const MAX_CREDIT: Duration = Duration::from_millis(20);

pub struct Link {
    pub upload: Direction,
    pub download: Direction,
}

pub struct Direction {
    bits_per_second: u32,
    idle_at: Mutex<Instant>,
    byte_count: AtomicU64,
}

impl Link {
    pub fn new(bits_per_second: u32) -> Arc<Self> {
        let [upload, download] = [(); 2].map(|()| Direction {
            bits_per_second,
            idle_at: Instant::now().into(),
            byte_count: 0.into(),
        });
        Arc::new(Self { upload, download })
    }

    /// Returns a loopback address that leads to `server` over this link, until the runtime ends.
    pub async fn start_proxy(self: Arc<Self>, server: SocketAddr) -> SocketAddr {
        self.listen_for(server, false).await
    }

    /// The same for a `server` behind the link, whose answers are uploads.
    pub async fn start_inbound_proxy(self: Arc<Self>, server: SocketAddr) -> SocketAddr {
        self.listen_for(server, true).await
    }

    async fn listen_for(self: Arc<Self>, server: SocketAddr, is_inbound: bool) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(self.clone().forward_connection(client, server, is_inbound));
            }
        });
        address
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        server: SocketAddr,
        is_inbound: bool,
    ) -> io::Result<()> {
        let mut server = TcpStream::connect(server).await?;
        if is_inbound {
            std::mem::swap(&mut client, &mut server);
        }
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let upload = self.upload.copy_stream(client_reader, server_writer);
        tokio::try_join!(upload, self.download.copy_stream(server_reader, client_writer)).map(drop)
    }
}

impl Direction {
    pub fn byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    async fn copy_stream(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            self.byte_count.fetch_add(length as u64, Relaxed);
            let mut idle_at = self.idle_at.lock().await;
            *idle_at = (Instant::now() - MAX_CREDIT).max(*idle_at)
                + Duration::from_secs(8 * length as u64) / self.bits_per_second;
            sleep_until(*idle_at).await;
            drop(idle_at);
            writer.write_all(&buffer[..length]).await?;
        }
        writer.shutdown().await
    }
}
