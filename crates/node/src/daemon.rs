//! Start-up and shutdown.
//!
//! The node listens only after recovery, so that a connect is refused instead of left waiting.
//! Nothing here waits for etcd, except for a bounded time at shutdown.

use std::{io, os::fd::OwnedFd, path::PathBuf, sync::Arc, time::Duration};

use futures_util::future::try_join;
use mirrorvol_core::{
    id::{Incarnation, Name},
    node::Node,
    store::Store,
};
use mirrorvol_metadata::{Client, NodeRegistration, Registration, Witness};
use mirrorvol_storage::{DirectoryError, Engine, Fault, FileDisk, NodeIdentity, OpenError};
use mirrorvol_telemetry::{Endpoint, EndpointError, notify_ready};
use mirrorvol_wire::{
    Credentials, CredentialsError, IoThread, LinkConfig, LinkEvent, LinkPool, Listener,
    ListenerError, PollingPolicy, Role, credentials::generate_random_bytes, run_pinned,
};
use prometheus_client::metrics::counter::Counter;
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::mpsc,
    task::{JoinError, spawn_blocking},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config, ConfigError,
    driver::{Driver, Schedule},
    metrics::build_registry,
    requests::RequestSource,
    status::Status,
};

/// In batches, each from one socket read of at most 256 KiB.
const EVENT_CHANNEL_CAPACITY: usize = 8;
const WITNESS_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error(transparent)]
    Metadata(#[from] mirrorvol_metadata::Error),
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
    #[error(transparent)]
    Listener(#[from] ListenerError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error("cannot use data_dir {path:?}: {cause}")]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("the final checkpoint failed ({0}): the next start recovers from the log")]
    Checkpoint(String),
    #[error("cannot start the I/O thread: {0}")]
    Thread(io::Error),
    #[error("a task failed: {0}")]
    Task(#[from] JoinError),
}

/// Runs the node until `shutdown` is cancelled, and then completes its images.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    config.validate_values()?;
    let credentials = Credentials::load_for(&config.credentials_dir, Role::Node, &config.name)?;
    let client = Client::new(&config.etcd_endpoints, &credentials)?;
    // This locks the directory, so a second process fails here and not on a port that is in use.
    let disk = FileDisk::open(&config.data_dir, config.disk_backend)?;
    let wrap_error = |cause| Error::DataDirectory { path: config.data_dir.clone(), cause };
    let data_dir = std::path::absolute(&config.data_dir).map_err(wrap_error)?;

    let (status, resync_received_bytes) = (Arc::<Status>::default(), Counter::default());
    if let Some(address) = config.metrics_address {
        let registry = build_registry(&status, &resync_received_bytes, &client);
        let status = status.clone();
        let get_health = move || status.get_health();
        tokio::spawn(Endpoint::bind(address).await?.serve(registry, get_health, shutdown.clone()));
    }

    let (engine, disk) = recover_engine(&config, &credentials, disk).await?;
    let io_thread = IoThread::start(config.busy_polling).map_err(Error::Thread)?;
    let listener = io_thread.register(|| Listener::bind(config.listen_address, &credentials))?;
    let bound_address = listener.get_address().to_string();
    let incarnation = Incarnation(u64::from_le_bytes(generate_random_bytes()));
    let space = engine.build_space_report();
    let value = NodeRegistration {
        name: config.name.clone(),
        incarnation,
        rack: config.rack.clone(),
        address: config.advertised_address.clone().unwrap_or(bound_address),
        disk_id: engine.get_disk_id(),
        capacity_bytes: config.capacity_bytes.unwrap_or(space.size_bytes),
        data_dir: data_dir.clone(),
        disk_error: None,
        is_disk_full: false,
        space,
    };
    tracing::info!(
        name = %value.name,
        address = value.address,
        %incarnation,
        disk_backend = ?disk.get_backend(),
        "node started"
    );

    let witness =
        Arc::new(Witness::start(&client, config.name.clone(), config.rack.clone(), &data_dir));
    let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let (links, link_events) =
        io_thread.register(|| create_links(&credentials, &client, resync_received_bytes.clone()));
    let driver = Driver {
        node: Node::new(config.build_node_config()?, config.name.clone(), incarnation, engine),
        disk_notifier: io_thread.register(|| register_notifier(&disk)).map_err(wrap_error)?,
        disk,
        requests: RequestSource::new(events, witness.clone(), resync_received_bytes, data_dir),
        links,
        link_events,
        witness,
        status,
        schedule: io_thread.register(Schedule::new),
        polling_policy: PollingPolicy::default(),
    };
    driver.publish_status();
    let _listener_task =
        AbortOnDropHandle::new(io_thread.runtime.spawn(listener.serve(event_sender)));
    let registration = client.register_node(value, driver.witness.clone());
    notify_ready();
    serve_until_shutdown(&io_thread, driver, registration, shutdown).await
}

async fn recover_engine(
    config: &Config,
    credentials: &Credentials,
    mut disk: FileDisk,
) -> Result<(Engine, FileDisk), Error> {
    let identity =
        NodeIdentity { cluster: credentials.get_cluster_id(), node: config.name.clone() };
    let storage_config = config.build_storage_config();
    let seed = u128::from_le_bytes(generate_random_bytes());
    let recovery = spawn_blocking(move || {
        let (engine, report) = Engine::open(&mut disk, storage_config, &identity, seed)?;
        log_faults(&report.faults);
        Ok((engine, disk))
    });
    recovery.await?
}

fn log_faults(faults: &[Fault]) {
    // Any crash during a checkpoint has this result, and the log replaces that checkpoint.
    if let [Fault::OlderCheckpointUsed { number, expected_number }] = faults {
        tracing::info!(
            "checkpoint {expected_number} is not complete, which is normal after a crash; the log \
             was replayed from checkpoint {number}"
        );
        return;
    }
    for fault in faults {
        tracing::warn!(%fault, "recovery found damage");
    }
}

#[expect(unsafe_code, reason = "tokio has no safe way to register a file descriptor")]
fn register_notifier(disk: &FileDisk) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the `AsyncFd` owns the `Arc`, which keeps the descriptor open and unchanged.
    Ok(unsafe { AsyncFd::register_with_interest(disk.get_notifier(), Interest::READABLE) }?)
}

fn create_links(
    credentials: &Credentials,
    client: &Client,
    resync_received_bytes: Counter,
) -> (LinkPool, mpsc::UnboundedReceiver<(Name, LinkEvent)>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let client = client.clone();
    let resolve_address = move |node| client.clone().resolve_node_address(node);
    let handle_event = move |node: &Name, event| {
        if let LinkEvent::Replies { frame_bytes, .. } = event {
            resync_received_bytes.inc_by(frame_bytes);
        }
        let _ = sender.send((node.clone(), event));
    };
    (LinkPool::new(credentials, LinkConfig::default(), resolve_address, handle_event), receiver)
}

async fn serve_until_shutdown(
    io_thread: &IoThread,
    mut driver: Driver,
    registration: Registration<NodeRegistration>,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let (status, witness) = (driver.status.clone(), driver.witness.clone());
    let driver_shutdown = shutdown.clone();
    let driver_task = io_thread.runtime.spawn(async move {
        driver_shutdown.run_until_cancelled(run_pinned(driver.run_steps())).await;
        // Dropping the rest closes all connections, so owners do not wait for the checkpoint.
        let Driver { node, disk, .. } = { driver };
        (node.into_store(), disk)
    });
    let wait_for_shutdown = async { Ok(registration.wait_for_shutdown(&shutdown).await) };
    let ((mut engine, mut disk), outcome) = tokio::select! {
        result = try_join(driver_task, wait_for_shutdown) => result?,
        () = status.maintain_registration(&registration) => unreachable!("it never returns"),
    };
    let checkpoint = spawn_blocking(move || (engine.shut_down(&mut disk), disk));
    let witness_update = tokio::time::timeout(WITNESS_SHUTDOWN_TIMEOUT, witness.advance_counter());
    let (checkpoint, _, ()) = tokio::join!(checkpoint, witness_update, registration.deregister());
    // The disk holds the directory's lock until the witness has written its file.
    let (result, _disk) = checkpoint?;
    result.map_err(|error| Error::Checkpoint(error.to_string()))?;
    tracing::info!("node stopped");
    Ok(outcome?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use mirrorvol_storage::FileId;

    use super::*;

    fn capture_log(faults: &[Fault]) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(file.reopen().unwrap()).finish();
        tracing::subscriber::with_default(subscriber, || log_faults(faults));
        fs::read_to_string(file.path()).unwrap()
    }

    #[test]
    fn interrupted_checkpoint_is_a_warning_only_with_another_fault() {
        let interrupted = Fault::OlderCheckpointUsed { number: 1, expected_number: 2 };
        let faults = [interrupted, Fault::DamagedFile(FileId::Log)];
        let log = capture_log(&faults[..1]);
        assert!(log.contains("INFO") && !log.contains("WARN") && !log.contains("damage"), "{log}");
        assert_eq!(capture_log(&faults).matches("WARN").count(), 2);
    }
}
