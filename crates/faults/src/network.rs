//! TCP proxies on loopback that delay or stall the traffic from one process to another.
//!
//! Stalled bytes are delivered after the partition heals, as TCP's retransmissions are. They need
//! no privilege: a connection's source process is found through `/proc`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use mirrorvol_bench::local_cluster::Process;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::{OnceCell, mpsc, watch},
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

/// A sender's and a receiver's process name.
pub type Direction = (String, String);

/// The delay of the traffic to each server.
type Delays = Arc<Mutex<BTreeMap<String, Duration>>>;

const MAX_DELAYED_CHUNK_COUNT: usize = 4096;

pub struct Network {
    runtime: Runtime,
    processes: Arc<[Process]>,
    /// A direction is listed once for each partition that blocks it.
    blocked: watch::Sender<Vec<Direction>>,
    delays: Delays,
}

impl Network {
    pub fn new(processes: &[Process]) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(Self {
            runtime,
            processes: processes.into(),
            blocked: watch::Sender::default(),
            delays: Delays::default(),
        })
    }

    /// Returns the address of a new proxy for the process `server`, which listens on `address`.
    pub fn add_proxy(&self, server: &str, address: SocketAddr) -> io::Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let proxy_address = listener.local_addr()?;
        let (server, processes) = (server.to_owned(), self.processes.clone());
        let (blocked, delays) = (self.blocked.subscribe(), self.delays.clone());
        self.runtime.spawn(async move {
            loop {
                let Ok((stream, client_address)) = listener.accept().await else { continue };
                let link = Link {
                    ports: [client_address.port(), proxy_address.port()],
                    client: OnceCell::new(),
                    server: server.clone(),
                    processes: processes.clone(),
                    blocked: blocked.clone(),
                    delays: delays.clone(),
                };
                tokio::spawn(async move { link.forward_connection(stream, address).await });
            }
        });
        Ok(proxy_address)
    }

    pub fn set_delay(&self, server: &str, delay: Duration) {
        self.delays.lock().insert(server.to_owned(), delay);
    }

    pub fn block_directions(&self, directions: &[Direction]) {
        self.blocked.send_modify(|blocked| blocked.extend_from_slice(directions));
    }

    pub fn unblock_directions(&self, directions: &[Direction]) {
        self.blocked.send_modify(|blocked| {
            for direction in directions {
                let index = blocked.iter().position(|other| other == direction);
                blocked.swap_remove(index.expect("the direction is blocked"));
            }
        });
    }
}

struct Link {
    /// The client's and the proxy's port.
    ports: [u16; 2],
    /// Empty for a client that has closed its socket. It is looked up during a partition only.
    client: OnceCell<String>,
    server: String,
    processes: Arc<[Process]>,
    blocked: watch::Receiver<Vec<Direction>>,
    delays: Delays,
}

impl Link {
    async fn forward_connection(
        &self,
        mut client: TcpStream,
        address: SocketAddr,
    ) -> io::Result<()> {
        self.wait_until_unblocked(true).await;
        let mut server = TcpStream::connect(address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::try_join!(
            self.copy_bytes(from_client, to_server, true),
            self.copy_bytes(from_server, to_client, false)
        )
        .map(drop)
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        is_to_server: bool,
    ) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
        let read_chunks = async move {
            let mut buffer = vec![0; 64 << 10];
            loop {
                let result = reader.read(&mut buffer).await;
                self.wait_until_unblocked(is_to_server).await;
                let delay = self.delays.lock().get(&self.server).copied().filter(|_| is_to_server);
                let (due_time, chunk) =
                    (Instant::now() + delay.unwrap_or_default(), buffer[..result?].to_vec());
                if chunk.is_empty() || sender.send((due_time, chunk)).await.is_err() {
                    return Ok(());
                }
            }
        };
        let write_chunks = async {
            while let Some((due_time, chunk)) = receiver.recv().await {
                // A timer would round even a past time up to the next millisecond.
                if due_time > Instant::now() {
                    sleep_until(due_time).await;
                }
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }

    async fn wait_until_unblocked(&self, is_to_server: bool) {
        let has_server = |(from, to): &Direction| *from == self.server || *to == self.server;
        if !self.blocked.borrow().iter().any(has_server) {
            return;
        }
        let find_client = async || {
            let (ports, processes) = (self.ports, self.processes.clone());
            let lookup = spawn_blocking(move || find_socket_owner(ports, &processes));
            lookup.await.ok().flatten().unwrap_or_default()
        };
        let (client, server) =
            (self.client.get_or_init(find_client).await.clone(), self.server.clone());
        let direction = if is_to_server { (client, server) } else { (server, client) };
        // This fails only when the network is dropped.
        let _ = self.blocked.clone().wait_for(|blocked| !blocked.contains(&direction)).await;
    }
}

/// Returns the name of the process whose socket has this local and remote port.
fn find_socket_owner(ports: [u16; 2], processes: &[Process]) -> Option<String> {
    let suffixes = ports.map(|port| format!(":{port:04X}"));
    let table = fs::read_to_string("/proc/net/tcp").ok()?;
    let links: BTreeSet<_> = (table.lines().filter(|line| line.contains(&suffixes[0])))
        .map(|line| line.split_whitespace().collect::<Vec<_>>())
        .filter(|fields| fields[1].ends_with(&suffixes[0]) && fields[2].ends_with(&suffixes[1]))
        .map(|fields| std::path::PathBuf::from(format!("socket:[{}]", fields[9])))
        .collect();
    processes.iter().find_map(|process| {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", process.read_pid().ok()?)).ok()?;
        let mut targets = descriptors.flatten().flat_map(|entry| fs::read_link(entry.path()));
        targets.any(|target| links.contains(&target)).then(|| process.name.clone())
    })
}
