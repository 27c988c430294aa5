//! The daemon on a real directory and real sockets, while etcd is unreachable.

use std::{collections::VecDeque, fs, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, ChecksumKey, Extent, MAX_MESSAGE_BLOCKS},
    counter::{Epoch, Sequence},
    id::{Name, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member},
    message::{
        AdminReply, AdminRequest, NodeError, OwnerReply, OwnerRequest, Reply, Request, SessionId,
    },
    replica::{Content, ReplicaSummary, VolumeDescriptor, VolumeLabel, Write},
};
use mirrorvol_node::{Backend, Config, Error};
use mirrorvol_storage::{MIN_LOG_BYTES, MIN_OVERLAY_BYTES, get_image_path};
use mirrorvol_wire::{Authority, Credentials, LinkConfig, LinkEvent, LinkPool, Role};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::mpsc,
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

/// Turns a hang into a failure.
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
const WRITE_BYTES: usize = MAX_MESSAGE_BLOCKS as usize * BLOCK_BYTES;
/// Several times the log and the overlay, so that the writes meet backpressure.
const WRITE_COUNT: u64 = 96;
const VOLUME: VolumeDescriptor =
    VolumeDescriptor::new(VolumeId(1), WRITE_COUNT * WRITE_BYTES as u64, ChecksumKey(2));

fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

struct TestNode {
    config: Config,
    directory: TempDir,
    /// Bound but not listening. They reserve the ports, and refuse connections to etcd's.
    _sockets: [TcpSocket; 3],
}

impl TestNode {
    fn new(disk_backend: Backend) -> Self {
        let (authority, directory) = (Authority::generate().unwrap(), TempDir::new().unwrap());
        for role in [Role::Node, Role::Controller] {
            let path = directory.path().join(role.as_str());
            authority.issue_credentials(role, &parse_name(role.as_str()), &[], &path).unwrap();
        }
        let sockets = [(); 3].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        });
        let [listen_address, metrics_address, etcd_address] =
            sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let config = Config {
            name: parse_name("node"),
            rack: parse_name("rack"),
            host: None,
            data_dir: directory.path().join("data"),
            etcd_endpoints: vec![format!("https://{etcd_address}")],
            credentials_dir: directory.path().join("node"),
            listen_address,
            advertised_address: None,
            metrics_address: Some(metrics_address),
            worker_threads: None,
            shard_count: Some(3),
            busy_polling: true,
            log_bytes: Some(MIN_LOG_BYTES),
            memory_bytes: Some(MIN_OVERLAY_BYTES),
            capacity_bytes: None,
            max_margin_bytes: None,
            latency_target: None,
            resync_bytes_per_second: None,
            disk_backend,
        };
        Self { config, directory, _sockets: sockets }
    }

    async fn start_daemon(&self) -> (CancellationToken, JoinHandle<Result<(), Error>>) {
        let shutdown = CancellationToken::new();
        let task = tokio::spawn(mirrorvol_node::run(self.config.clone(), shutdown.clone()));
        while TcpStream::connect(self.config.listen_address).await.is_err() {
            assert!(!task.is_finished(), "{:?}", task.await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        (shutdown, task)
    }

    fn connect_owner(&self, epoch: Epoch) -> TestOwner {
        TestOwner::new(&self.directory.path().join("controller"), self.config.listen_address, epoch)
    }

    async fn fetch_path(&self, path: &str) -> String {
        let mut socket = TcpStream::connect(self.config.metrics_address.unwrap()).await.unwrap();
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        response
    }
}

struct TestOwner {
    pool: LinkPool,
    events: mpsc::UnboundedReceiver<LinkEvent>,
    replies: VecDeque<Reply>,
    epoch: Epoch,
    volume: VolumeDescriptor,
}

impl TestOwner {
    fn new(credentials_dir: &Path, address: SocketAddr, epoch: Epoch) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let pool = LinkPool::new(
            &Credentials::load(credentials_dir).unwrap(),
            LinkConfig { admin_timeout: REPLY_TIMEOUT, ..LinkConfig::default() },
            move |_| std::future::ready(Some(address.to_string())),
            move |_, event| drop(sender.send(event)),
        );
        Self { pool, events, replies: VecDeque::new(), epoch, volume: VOLUME }
    }

    fn send_request(&self, body: OwnerRequest) {
        let session = SessionId { owner_id: OwnerId(self.epoch.0), number: 1 };
        self.pool
            .send(&parse_name("node"), Request::Owner { volume: self.volume.id, session, body });
    }

    async fn receive_reply(&mut self) -> OwnerReply {
        while self.replies.is_empty() {
            match tokio::time::timeout(REPLY_TIMEOUT, self.events.recv()).await.unwrap().unwrap() {
                LinkEvent::Replies { replies, .. } => self.replies.extend(replies),
                LinkEvent::Failed(error) => panic!("the link failed: {error}"),
            }
        }
        match self.replies.pop_front() {
            Some(Reply::Owner { body, .. }) => body,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    fn send_open(&self) {
        let label = VolumeLabel::new(parse_name("volume"), 1);
        self.send_request(OwnerRequest::Open {
            volume: self.volume,
            label,
            epoch: self.epoch,
            intact_snapshots: None,
        });
    }

    async fn open_session(&mut self) -> (Member, Box<ReplicaSummary>) {
        self.send_open();
        match self.receive_reply().await {
            OwnerReply::Opened { member, summary, .. } => (member, summary),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    async fn start_generation(&mut self) {
        let (member, _) = self.open_session().await;
        let entry = Generation::new(
            None,
            Sequence::ZERO,
            self.epoch,
            vec![member],
            ChangeReason::Created,
            0,
        );
        self.send_request(OwnerRequest::Prepare(Box::new(entry.clone())));
        assert_eq!(self.receive_reply().await, OwnerReply::Prepared(entry.id));
        self.send_request(OwnerRequest::Activate(entry.id));
    }

    /// Successive sequences go to successive extents.
    fn send_write(&self, sequence: Sequence, data: &[u8], key: ChecksumKey) {
        let block_count = (data.len() / BLOCK_BYTES) as u64;
        let extent = Extent { first_block: (sequence - Sequence(1)) * block_count, block_count };
        let blocks =
            Blocks::from_data(&BlockHasher::new(key), extent.first_block, data.to_vec().into());
        let write = Arc::new(Write { sequence, extent, content: Content::Data(blocks) });
        self.send_request(OwnerRequest::Write {
            write,
            acked_sequence: sequence.saturating_sub(1),
            latency_micros: 0,
        });
    }

    /// Sends all writes at once, and waits until they are durable.
    async fn write_volume(&mut self, content: &[u8], write_bytes: usize) {
        self.start_generation().await;
        for (sequence, data) in (1..).map(Sequence).zip(content.chunks(write_bytes)) {
            self.send_write(sequence, data, VOLUME.checksum_key);
        }
        let last_sequence = Sequence((content.len() / write_bytes) as u64);
        loop {
            match self.receive_reply().await {
                OwnerReply::Durable { sequence } if sequence == last_sequence => return,
                OwnerReply::Durable { .. } => {}
                reply => panic!("unexpected reply {reply:?}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_reach_image_and_survive_restart() {
    let mut content = vec![0; VOLUME.size_bytes as usize];
    fastrand::Rng::with_seed(1).fill(&mut content);
    for backend in [Backend::Auto, Backend::ThreadPool] {
        let node = TestNode::new(backend);
        let (shutdown, task) = node.start_daemon().await;
        let mut owner = node.connect_owner(Epoch(1));
        owner.write_volume(&content, WRITE_BYTES).await;
        let expected_sample = format!("\nmirrorvol_node_writes_total {WRITE_COUNT}\n");
        let wait_for_sample = async {
            while !node.fetch_path("/metrics").await.contains(&expected_sample) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(REPLY_TIMEOUT, wait_for_sample).await.unwrap();
        shutdown.cancel();
        task.await.unwrap().unwrap();
        let mut event = owner.events.recv().await;
        // A node that has no replica to hand off may close the link before it sends this.
        if let Some(LinkEvent::Replies { replies, .. }) = &event {
            assert!(matches!(replies[..], [Reply::Owner { body: OwnerReply::Stopping, .. }]));
            event = owner.events.recv().await;
        }
        assert!(matches!(event, Some(LinkEvent::Failed(_))));
        let image = fs::read(get_image_path(&node.config.data_dir, VOLUME.id)).unwrap();
        assert!(image[..content.len()] == content, "{backend:?}");

        let (shutdown, task) = node.start_daemon().await;
        let mut owner = node.connect_owner(Epoch(2));
        assert_eq!(owner.open_session().await.1.sequence, Sequence(WRITE_COUNT));
        owner.send_request(OwnerRequest::Read { id: 1, extent: Extent::from_block(0) });
        let OwnerReply::Read { blocks, .. } = owner.receive_reply().await else { panic!() };
        assert!(blocks.data == content[..BLOCK_BYTES]);
        shutdown.cancel();
        task.await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_connection_finds_the_replicas_that_the_others_wrote_concurrently() {
    const BLOCK_COUNT: usize = 1000;
    let node = TestNode::new(Backend::Auto);
    let (shutdown, task) = node.start_daemon().await;
    let build_content = |seed| {
        let mut content = vec![0; BLOCK_COUNT * BLOCK_BYTES];
        fastrand::Rng::with_seed(seed).fill(&mut content);
        content
    };
    let write_volume = async |id| {
        let mut owner = node.connect_owner(Epoch(1));
        owner.volume.id = VolumeId(id);
        owner.write_volume(&build_content(id), BLOCK_BYTES).await;
        owner
    };
    let owners = futures_util::future::join_all((0..6).map(write_volume)).await;
    for (epoch, mut owner) in (2..).map(Epoch).zip(owners) {
        for id in 0..6 {
            (owner.epoch, owner.volume.id) = (epoch, VolumeId(id));
            owner.send_open();
            // The connection's earlier session was fenced, which the node may report first.
            let summary = loop {
                if let OwnerReply::Opened { summary, .. } = owner.receive_reply().await {
                    break summary;
                }
            };
            assert_eq!(summary.sequence, Sequence(BLOCK_COUNT as u64));
        }
    }
    shutdown.cancel();
    task.await.unwrap().unwrap();
    for id in 0..6 {
        let image = fs::read(get_image_path(&node.config.data_dir, VolumeId(id))).unwrap();
        assert!(image.starts_with(&build_content(id)), "volume {id}");
    }
}

#[tokio::test]
async fn write_with_the_checksums_of_another_key_is_refused() {
    let node = TestNode::new(Backend::Auto);
    let _daemon = node.start_daemon().await;
    let other_key = ChecksumKey(VOLUME.checksum_key.0 + 1);
    for has_refused_open in [false, true] {
        let mut owner = node.connect_owner(Epoch(1));
        owner.volume.id = VolumeId(has_refused_open.into());
        owner.start_generation().await;
        if has_refused_open {
            owner.volume.checksum_key = other_key;
            owner.send_open();
            assert_eq!(owner.receive_reply().await, OwnerReply::Closed(NodeError::Unrelated));
        }
        owner.send_write(Sequence(1), &[1; BLOCK_BYTES], other_key);
        let expected = NodeError::InvalidRequest("the blocks must match their checksums".into());
        assert_eq!(owner.receive_reply().await, OwnerReply::Closed(expected));
    }
}

#[tokio::test]
async fn unregistered_node_reports_metrics_and_health() {
    let node = TestNode::new(Backend::Auto);
    let _daemon = node.start_daemon().await;
    let metrics = node.fetch_path("/metrics").await;
    for name in ["resync_received_bytes", "bitmap_audit_mismatch"] {
        assert!(metrics.contains(&format!("\nmirrorvol_{name}_total 0\n")), "{metrics}");
    }
    assert!(node.fetch_path("/health").await.contains("has not registered"));
}

#[tokio::test]
async fn second_daemon_on_one_directory_is_refused() {
    let node = TestNode::new(Backend::Auto);
    let _daemon = node.start_daemon().await;
    let result = mirrorvol_node::run(node.config.clone(), CancellationToken::new()).await;
    assert!(matches!(result, Err(Error::Directory(_))), "{result:?}");
    assert_eq!(node.connect_owner(Epoch(1)).open_session().await.1.sequence, Sequence::ZERO);
}

#[tokio::test]
async fn replica_is_not_deleted_without_confirmation_from_etcd() {
    let node = TestNode::new(Backend::Auto);
    let _daemon = node.start_daemon().await;
    let (mut owner, name) = (node.connect_owner(Epoch(1)), parse_name("node"));
    let (_, summary) = owner.open_session().await;
    let (instance, position) = (summary.instance, summary.get_position());
    let deletion = AdminRequest::DeleteReplica { volume: VOLUME.id, instance, position };
    let error = owner.pool.call_admin(&name, deletion).await.unwrap_err();
    assert!(error.to_string().contains("cannot delete a replica now"), "{error}");
    let replicas = owner.pool.call_admin(&name, AdminRequest::ListReplicas).await.unwrap();
    assert_eq!(replicas, AdminReply::Replicas(vec![(VOLUME.id, instance)]));
}

#[tokio::test]
async fn bulk_writer_is_told_of_a_small_writer_on_another_connection() {
    let node = TestNode::new(Backend::Auto);
    let _daemon = node.start_daemon().await;
    let (mut bulk_writer, mut small_writer) =
        (node.connect_owner(Epoch(1)), node.connect_owner(Epoch(1)));
    small_writer.volume.id = VolumeId(VOLUME.id.0 + 1);
    bulk_writer.start_generation().await;
    small_writer.start_generation().await;
    for sequence in (1..=WRITE_COUNT).map(Sequence) {
        small_writer.send_write(sequence, &[1; BLOCK_BYTES], VOLUME.checksum_key);
        bulk_writer.send_write(sequence, &vec![1; WRITE_BYTES], VOLUME.checksum_key);
        match bulk_writer.receive_reply().await {
            OwnerReply::Contended => return,
            reply => assert_eq!(reply, OwnerReply::Durable { sequence }),
        }
    }
    panic!("none of {WRITE_COUNT} bulk writes was reported as contended");
}
