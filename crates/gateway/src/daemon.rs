//! Start, load reporting and shutdown of the gateway.

use std::{
    fs::{DirBuilder, File},
    io,
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use mirrorvol_core::{
    clones::CloneConfig,
    coordinator::CoordinatorConfig,
    id::{Incarnation, Name},
    record::OwnerKind,
};
use mirrorvol_metadata::{Client, GatewayLoad, GatewayRegistration, Registration};
use mirrorvol_owner::{OwnerIdentity, OwnerPool, OwnerProcess, SavedAckedPositions};
use mirrorvol_telemetry::{Endpoint, EndpointError, Health, notify_ready};
use mirrorvol_wire::{
    Credentials, CredentialsError, Role, ShardError, ShardSet, count_cores,
    credentials::generate_random_bytes,
};
use prometheus_client::registry::Registry;
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

use crate::{
    Config,
    attached_exports::ExportDirectory,
    client_certificates::CertificateCounts,
    connection::Transport,
    former_fences::import_fences,
    host_table::{HostTable, HostTableError},
    limiter::RateLimiters,
    listener::Acceptor,
    provider::ExportScope,
    restart::{
        format::FixedSettings,
        predecessor::{bind_control_socket, serve_requests},
        successor::{InheritedSockets, Predecessor, Requester},
        suspender::Suspender,
    },
    restoration::{group_sockets, restore_volume_connections},
    snapshot_bindings::SnapshotReaders,
    snapshot_sockets::follow_snapshot_attachments,
    socket::{GROUP_SOCKET_MODE, SocketError, SocketFile},
    tcp_endpoint::TcpEndpoint,
    volume::{Volumes, follow_index},
};

/// Without etcd the gateway reports readiness after this long, so that the host finishes booting.
const READINESS_TIMEOUT: Duration = Duration::from_secs(60);
const PUBLICATION_DELAY: Duration = Duration::from_secs(1);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// More shards raise the peak rate, and cost CPU time below it. See `journal/shards.md`.
const MAX_DEFAULT_SHARD_COUNT: usize = 4;
const STATE_DIR_MODE: u32 = 0o700;
const LOAD_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A volume that is not released by then is recovered by its next owner, as after a crash.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid gateway configuration: {0}")]
    InvalidConfig(&'static str),
    #[error("cannot listen on nbd_address {address} ({cause}): choose a free local address")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(
        "cannot use state_dir {path:?} ({cause}): set it to a persistent, writable directory that no \
         other gateway uses"
    )]
    StateDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot replace the running gateway: {0}")]
    Restart(io::Error),
    #[error(transparent)]
    SavedAckedPositions(io::Error),
    #[error(transparent)]
    HostTable(#[from] HostTableError),
    #[error(transparent)]
    Shard(#[from] ShardError),
    #[error(transparent)]
    Socket(#[from] SocketError),
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error(transparent)]
    Metadata(#[from] mirrorvol_metadata::Error),
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
}

/// What all connections share.
pub struct Gateway {
    pub name: Name,

    pub metadata: Client,
    pub registration: Registration<GatewayRegistration>,
    pub certificate_counts: CertificateCounts,
    pub owners: Arc<OwnerProcess>,
    saved_acked_positions: Arc<SavedAckedPositions>,
    pub shards: ShardSet<OwnerPool>,
    pub volumes: Volumes,
    pub export_directory: ExportDirectory,
    /// `None` if the gateway has no `nbd_socket`, and so no client of a plain name.
    pub host_table: Option<HostTable>,
    pub snapshot_readers: SnapshotReaders,
    pub limiters: RateLimiters,
    state_dir_lock: File,
    /// The tasks that listen on TCP ports. They end after `port_release` is cancelled.
    port_listeners: TaskTracker,
    port_release: CancellationToken,
    /// Closed and empty once the attachments that existed at the start are exported,
    /// and the first attempt to publish the saved acked positions has ended.
    pub initial_reads: TaskTracker,
    /// Empty once the volumes of the inherited connections are taken over.
    initial_takeovers: TaskTracker,
    pub suspender: Suspender,
    /// The connections and volumes. They end after `shutdown` is cancelled.
    pub tasks: TaskTracker,
    pub shutdown: CancellationToken,
}

/// Serves NBD clients until `shutdown` is cancelled, then releases all volumes.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let mut predecessor = Predecessor::find_process().map_err(Error::Restart)?;
    let prepare_start = async {
        config.find_problem().map_or(Ok(()), |problem| Err(Error::InvalidConfig(problem)))?;
        let credentials =
            Credentials::load_for(&config.credentials_dir, Role::Gateway, &config.name)?;
        let metadata = Client::new(&config.etcd_endpoints, &credentials)?;
        metadata.load_format(config.resolve_state_dir())?;
        let inheritance = match &mut predecessor {
            Some(it) => Some(it.receive_sockets(&config, &metadata).await.map_err(Error::Restart)?),
            None => None,
        };
        Ok::<_, Error>((credentials, metadata, inheritance))
    };
    let Some(result) = shutdown.run_until_cancelled(prepare_start).await else { return Ok(()) };
    if let (Err(error), Some(mut predecessor)) = (&result, predecessor) {
        predecessor.report_failure(error.to_string()).await;
    }
    let (credentials, metadata, inheritance) = result?;
    let (sockets, requester) = inheritance.unzip();
    serve_clients(config, credentials, metadata, sockets.unwrap_or_default(), requester, shutdown)
        .await
}

async fn serve_clients(
    config: Config,
    credentials: Credentials,
    metadata: Client,
    inherited_sockets: InheritedSockets,
    requester: Option<Requester>,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let initial_takeovers = TaskTracker::new();
    let (mut inherited_listeners, volume_sockets) =
        group_sockets(inherited_sockets, &initial_takeovers);
    let shared_listener = inherited_listeners.remove(&None).unwrap_or_default();
    // Binding comes first: a second process must fail before it replaces the first's registration.
    let (mut socket, mut control_socket, mut tcp_listener, mut endpoint) = (None, None, None, None);
    if let Some(path) = &config.nbd_socket {
        socket = match shared_listener.socket.and_then(|it| SocketFile::from_inherited(path, it)) {
            None => Some(SocketFile::bind(path, GROUP_SOCKET_MODE).await?),
            inherited => inherited,
        };
        control_socket = bind_control_socket(path).await;
        tracing::info!(?path, "listening for NBD clients");
    }
    if let Some(address) = config.nbd_address {
        let (listener, address) = bind_tcp(address).await?;
        tcp_listener =
            Some((listener, Arc::new(TcpEndpoint::new(config.nbd_tls, address, &credentials)?)));
    }
    if let Some(address) = config.metrics_address {
        endpoint = Some(Endpoint::bind(address).await?);
    }

    let tcp_endpoint = tcp_listener.as_ref().map(|(_, endpoint)| endpoint.clone());
    let inherited_listeners =
        inherited_listeners.into_iter().filter_map(|(id, it)| Some((id?, it)));
    let (export_directory, listeners) =
        ExportDirectory::open(config.nbd_socket.as_deref(), tcp_endpoint, inherited_listeners)?;
    let mut registry = Registry::default();
    let gateway = Arc::new(Gateway::start(
        &config,
        &credentials,
        metadata,
        &mut registry,
        export_directory,
        initial_takeovers,
        shutdown.clone(),
    )?);
    let acceptor = Arc::new(Acceptor::new(gateway.clone(), config.max_connections, &mut registry));
    restore_volume_connections(&acceptor, volume_sockets, gateway.initial_takeovers.token()).await;
    gateway.initial_takeovers.close();
    let mut services = JoinSet::new();
    services.spawn(gateway.owners.report_volume_loads(&mut registry));
    services.spawn(gateway.saved_acked_positions.clone().copy_periodically());
    services.spawn(gateway.clone().publish_saved_acked_positions(gateway.initial_reads.token()));
    services.spawn(gateway.owners.clone().release_ended_owners());
    services.spawn(follow_snapshot_attachments(gateway.clone(), gateway.initial_reads.token()));
    services.spawn(follow_index(gateway.clone()));
    services.spawn(acceptor.clone().accept_attached(listeners));
    if let Some(socket) = socket {
        let scope = ExportScope::AllVolumes(Arc::default());
        services.spawn(acceptor.clone().accept_unix(socket, scope, shared_listener.connections));
        services.spawn(gateway.clone().sweep_host_table());
    }
    if let Some(socket) = control_socket {
        services.spawn(serve_requests(gateway.clone(), socket, FixedSettings::new(&config)));
    }
    if let Some((listener, endpoint)) = tcp_listener {
        let transport = Transport::Tcp { can_multi_conn: config.tcp_multi_conn };
        let service = acceptor.accept_tcp(listener, transport, endpoint, config.tcp_timeout);
        gateway
            .port_listeners
            .spawn(gateway.port_release.clone().run_until_cancelled_owned(service));
    }
    if let Some(endpoint) = endpoint {
        let (observed, release) = (gateway.clone(), gateway.port_release.clone());
        // Unlike the other causes, this one delays no readiness.
        let get_health = move || {
            observed.get_health()?;
            observed.saved_acked_positions.find_failure().map_or(Ok(()), Err)
        };
        gateway.port_listeners.spawn(endpoint.serve(registry, get_health, release));
    }
    services.spawn(gateway.clone().report_load());
    services.spawn(gateway.clone().report_readiness(requester));
    services.spawn(gateway.clone().close_detached_sockets());

    let result = gateway.registration.wait_for_shutdown(&shutdown).await;
    services.shutdown().await;
    gateway.tasks.close();
    if timeout(SHUTDOWN_TIMEOUT, gateway.tasks.wait()).await.is_err() {
        tracing::warn!(
            volume_count = gateway.volumes.lock().len(),
            "not all volumes were released"
        );
    }
    // The host may restart next, which removes the runtime file.
    let final_copy =
        timeout(SHUTDOWN_TIMEOUT, gateway.saved_acked_positions.clone().copy_to_durable_file());
    if tokio::join!(final_copy, gateway.registration.deregister()).0.is_err() {
        tracing::warn!("the last acknowledged positions were not copied to state_dir");
    }
    Ok(result?)
}

/// Also returns the bound address, which differs if `address` has port 0.
async fn bind_tcp(address: SocketAddr) -> Result<(TcpListener, SocketAddr), Error> {
    let wrap_error = |cause| Error::Listen { address, cause };
    let listener = TcpListener::bind(address).await.map_err(wrap_error)?;
    let address = listener.local_addr().map_err(wrap_error)?;
    tracing::info!(%address, "listening for NBD clients");
    Ok((listener, address))
}

/// Creates the directory, and fails if another process uses it.
fn lock_state_dir(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(STATE_DIR_MODE).create(path)?;
    // The parent may deny reading, but then this process is unlikely to have created `path`.
    if let Ok(parent) = File::open(path.join("..")) {
        parent.sync_all().ok();
    }
    let lock = File::open(path)?;
    lock.try_lock().map_err(io::Error::other)?;
    Ok(lock)
}

impl Gateway {
    fn start(
        config: &Config,
        credentials: &Credentials,
        metadata: Client,
        registry: &mut Registry,
        export_directory: ExportDirectory,
        initial_takeovers: TaskTracker,
        shutdown: CancellationToken,
    ) -> Result<Self, Error> {
        let Config { name, io_timeout, eject_timeout, .. } = config.clone();
        let path = config.resolve_state_dir();
        let state_dir_lock =
            lock_state_dir(&path).map_err(|cause| Error::StateDirectory { path, cause })?;
        let host_table =
            config.nbd_socket.as_ref().map(|socket| HostTable::open(socket, &name)).transpose()?;
        if let Some(table) = &host_table {
            import_fences(&config.resolve_state_dir(), table, &name)?;
        }
        let saved_acked_positions = Arc::new(
            SavedAckedPositions::open(
                export_directory.get_socket_directory(),
                &config.resolve_state_dir(),
            )
            .map_err(Error::SavedAckedPositions)?,
        );
        metadata.register_metrics(registry.sub_registry_with_prefix("mirrorvol"));
        saved_acked_positions.register_metrics(registry.sub_registry_with_prefix("mirrorvol"));
        let incarnation = Incarnation(u64::from_le_bytes(generate_random_bytes()));
        let acked_position_file_id = Some(saved_acked_positions.get_file_id());
        let owners = OwnerProcess::new(
            OwnerIdentity { kind: OwnerKind::Gateway, name: name.clone(), incarnation },
            CoordinatorConfig {
                io_timeout,
                eject_timeout,
                acked_position_file_id,
                clones: CloneConfig {
                    copy_bytes_per_second: config.clone_copy_bytes_per_second,
                    ..CloneConfig::default()
                },
                ..CoordinatorConfig::default()
            },
            metadata.clone(),
            Some(saved_acked_positions.clone()),
            registry,
        );
        let create_pool = || Ok(owners.create_pool(credentials));
        // The other half of the cores is for the guests, and for the kernel's network work.
        let shard_count =
            config.shard_count.unwrap_or((count_cores() / 2).clamp(1, MAX_DEFAULT_SHARD_COUNT));
        let shards = ShardSet::start("shard", shard_count, config.busy_polling, create_pool)?;
        let load = GatewayLoad::default();
        let registration = metadata.register_process(GatewayRegistration {
            name: name.clone(),
            incarnation,
            load,
            client_certificates: Vec::new(),
            acked_position_file_id,
        });
        let (volumes, initial_reads, suspender, tasks) = Default::default();
        Ok(Self {
            name,
            metadata,
            registration,
            certificate_counts: CertificateCounts::default(),
            owners,
            saved_acked_positions,
            shards,
            volumes,
            export_directory,
            host_table,
            snapshot_readers: SnapshotReaders::default(),
            limiters: RateLimiters::default(),
            state_dir_lock,
            port_listeners: TaskTracker::new(),
            port_release: shutdown.child_token(),
            initial_reads,
            initial_takeovers,
            suspender,
            tasks,
            shutdown,
        })
    }

    /// Precedes the exit in a restart, so that the successor need not wait for the kernel's cleanup.
    pub async fn release_locks_and_ports(&self) {
        self.port_release.cancel();
        self.port_listeners.close();
        tokio::join!(self.port_listeners.wait(), self.registration.release_name());
        self.state_dir_lock.unlock().expect("the directory is open");
    }

    /// Requires a client of a plain name.
    pub fn get_host_table(&self) -> &HostTable {
        self.host_table.as_ref().expect("plain names are exported only on nbd_socket")
    }

    async fn sweep_host_table(self: Arc<Self>) {
        let has_task =
            |name: &str| name.parse().is_ok_and(|it: Name| self.volumes.lock().contains_key(&it));
        self.get_host_table().sweep_periodically(has_task).await;
    }

    pub fn get_health(&self) -> Health {
        if let Some(error) = self.metadata.get_format_error() {
            Err(error.to_string())
        } else if !self.registration.is_etcd_reachable() {
            Err("etcd does not answer, so no volume can attach or fail over".into())
        } else if !self.registration.is_registered() {
            Err("the gateway is not registered in etcd".into())
        } else if !self.initial_reads.is_closed() || !self.initial_reads.is_empty() {
            Err("the gateway has not read its attachments yet".into())
        } else {
            Ok(())
        }
    }

    /// Delays readiness, so that no other gateway starts to serve old data once this one is ready.
    async fn publish_saved_acked_positions(self: Arc<Self>, _initial_read: TaskTrackerToken) {
        self.registration.wait_until_registered().await;
        // Its swaps would conflict with those of the takeovers, which read the positions themselves.
        timeout(PUBLICATION_DELAY, self.initial_takeovers.wait()).await.ok();
        self.owners.publish_saved_acked_positions().await;
    }

    /// The attachments' sockets exist only once the gateway has read them from etcd.
    async fn report_readiness(self: Arc<Self>, requester: Option<Requester>) {
        let wait_until_healthy = async {
            self.initial_takeovers.wait().await;
            while self.get_health().is_err() {
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
        };
        let result = timeout(READINESS_TIMEOUT, wait_until_healthy).await;
        notify_ready();
        let describe_delay = |_| {
            let cause = self.get_health().err().unwrap_or("a takeover has not finished".into());
            format!(
                "the new process has the connections, but is not ready after {READINESS_TIMEOUT:?} \
                 ({cause}): leave it running, and see `mirrorvol cluster status`"
            )
        };
        if let Some(requester) = requester {
            requester.report_result(result.map_err(describe_delay)).await;
        }
    }

    async fn close_detached_sockets(self: Arc<Self>) {
        self.initial_reads.wait().await;
        self.export_directory.close_inherited_sockets();
    }

    /// An idle gateway's load does not change, so it writes nothing.
    async fn report_load(self: Arc<Self>) {
        loop {
            tokio::time::sleep(LOAD_REPORT_INTERVAL).await;
            let load = self.owners.take_recent_load();
            self.registration.update_value(|registration| registration.load = load);
        }
    }
}
