//! Credentials, messages and endpoints for tests.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, ChecksumKey, Extent},
    counter::Sequence,
    id::{Name, VolumeId},
    message::{OwnerRequest, Request, SessionId},
    node::ConnectionId,
    replica::{Content, Write},
};
use mirrorvol_wire::{
    Authority, Credentials, LinkConfig, LinkError, LinkEvent, LinkPool, Listener, ListenerEvent,
    ReplySender, Role, ShardSet,
};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::mpsc;

/// Turns a hang into a failure.
const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn build_blocks(block_count: u64) -> Blocks {
    let mut data = vec![0; block_count as usize * BLOCK_BYTES];
    fastrand::Rng::with_seed(block_count).fill(&mut data);
    Blocks::from_data(&BlockHasher::new(ChecksumKey(1)), 0, data.into())
}

pub fn build_request(volume: u64, body: OwnerRequest) -> Request {
    Request::Owner { volume: VolumeId(volume), session: SessionId::default(), body }
}

pub fn build_write(volume: u64, sequence: u64, block_count: u64) -> Request {
    let extent = Extent { first_block: 0, block_count };
    let content = Content::Data(build_blocks(block_count));
    let write = Arc::new(Write { sequence: Sequence(sequence), extent, content });
    build_request(
        volume,
        OwnerRequest::Write { write, acked_sequence: Sequence::ZERO, latency_micros: 0 },
    )
}

pub struct TestCluster {
    pub authority: Authority,
    pub directory: TempDir,
}

impl TestCluster {
    pub fn new() -> Self {
        Self { authority: Authority::generate().unwrap(), directory: TempDir::new().unwrap() }
    }

    pub fn issue_directory(&self, role: Role, name: &str) -> PathBuf {
        let path = self.directory.path().join(fastrand::u64(..).to_string());
        self.authority.issue_credentials(role, &parse_name(name), &[], &path).unwrap();
        path
    }

    pub fn issue_credentials(&self, role: Role, name: &str) -> Credentials {
        Credentials::load(&self.issue_directory(role, name)).unwrap()
    }

    pub fn start_server(&self, role: Role, name: &str) -> TestServer {
        self.start_server_with_capacity(role, name, 1)
    }

    pub fn start_server_with_capacity(
        &self,
        role: Role,
        name: &str,
        event_count: usize,
    ) -> TestServer {
        let credentials = self.issue_credentials(role, name);
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &credentials).unwrap();
        let (address, (sender, events)) = (listener.get_address(), mpsc::channel(event_count));
        let shards = ShardSet::start("shard", 1, false, || Ok(())).unwrap();
        tokio::spawn(async move {
            listener
                .serve(shards.assign_shard().runtime.clone(), sender, std::convert::identity)
                .await
        });
        TestServer { address, events }
    }

    /// The client expects a node named `node` at `address`.
    pub fn start_client(&self, role: Role, address: SocketAddr, config: LinkConfig) -> TestClient {
        let (sender, events) = mpsc::unbounded_channel();
        let address = Arc::new(Mutex::new(Some(address)));
        let resolved_address = address.clone();
        let pool = LinkPool::new(
            &self.issue_credentials(role, "client"),
            config,
            move |_| std::future::ready(resolved_address.lock().map(|value| value.to_string())),
            move |_, event| drop(sender.send(event)),
        );
        TestClient { pool, events, address }
    }
}

pub struct TestServer {
    pub address: SocketAddr,
    pub events: mpsc::Receiver<ListenerEvent>,
}

impl TestServer {
    pub async fn receive_event(&mut self) -> ListenerEvent {
        tokio::time::timeout(EVENT_TIMEOUT, self.events.recv()).await.unwrap().unwrap()
    }

    pub async fn expect_opened(&mut self) -> (ConnectionId, ReplySender) {
        match self.receive_event().await {
            ListenerEvent::Opened { connection, replies, .. } => (connection, replies),
            _ => panic!("expected Opened"),
        }
    }

    pub async fn expect_requests(&mut self, request_count: usize) -> Vec<Request> {
        let mut received = Vec::new();
        while received.len() < request_count {
            match self.receive_event().await {
                ListenerEvent::Requests { requests, .. } => received.extend(requests),
                _ => panic!("expected Requests"),
            }
        }
        received
    }

    pub async fn expect_closed(&mut self) -> ConnectionId {
        match self.receive_event().await {
            ListenerEvent::Closed { connection } => connection,
            _ => panic!("expected Closed"),
        }
    }
}

pub struct TestClient {
    pub pool: LinkPool,
    pub events: mpsc::UnboundedReceiver<LinkEvent>,
    /// What the resolver returns.
    pub address: Arc<Mutex<Option<SocketAddr>>>,
}

impl TestClient {
    pub fn send_request(&self, request: Request) {
        self.pool.send(&parse_name("node"), request);
    }

    pub async fn receive_event(&mut self) -> LinkEvent {
        tokio::time::timeout(EVENT_TIMEOUT, self.events.recv()).await.unwrap().unwrap()
    }

    pub async fn expect_failure(&mut self) -> Arc<LinkError> {
        match self.receive_event().await {
            LinkEvent::Failed(error) => error,
            event => panic!("expected Failed, got {event:?}"),
        }
    }
}
