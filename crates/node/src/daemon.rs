//! Start-up and shutdown.
//!
//! The node listens only after recovery, so that a connect is refused instead of left waiting.
//! Nothing here waits for etcd, except at the first start after an upgrade, and for a bounded time
//! at shutdown.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use futures_util::future::try_join;
use mirrorvol_core::{
    id::{Incarnation, Name},
    node::{Node, Pacing},
    store::Store,
};
use mirrorvol_metadata::{AddressResolver, Client, Host, NodeRegistration, Version, Witness};
use mirrorvol_storage::{
    DirectoryError, Disk, DiskBatch, Engine, Fault, FileDisk, NodeIdentity, OpenError,
};
use mirrorvol_telemetry::{Endpoint, EndpointError, notify_ready};
use mirrorvol_wire::{
    Credentials, CredentialsError, LinkConfig, LinkEvent, LinkPool, Listener, ListenerError, Role,
    ShardError, ShardSet,
    credentials::{generate_random_bytes, start_revocation_file},
};
use prometheus_client::metrics::counter::Counter;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::{JoinError, spawn_blocking},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config, ConfigError, cluster_format::wait_for_cluster_format, driver::Driver,
    file_size_limit::measure_max_file_bytes, known_nodes::start_known_nodes,
    metrics::build_registry, node_state::NodeState, preparation::RequestPreparer,
    requests::RequestSource, status::Status,
};

/// In batches, each from one socket read of at most 256 KiB.
const EVENT_CHANNEL_CAPACITY: usize = 32;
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
    #[error(transparent)]
    Shard(#[from] ShardError),
    #[error("a task failed: {0}")]
    Task(#[from] JoinError),
}

/// Runs the node until `shutdown` is cancelled, and then completes its images.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    config.validate_values()?;
    let credentials = Credentials::load_for(&config.credentials_dir, Role::Node, &config.name)?;
    let client = Client::new(&config.etcd_endpoints, &credentials)?;
    // This locks the directory, so a second process fails here and not on a port that is in use.
    let mut disk = FileDisk::open(&config.data_dir, config.disk_backend)?;
    let wrap_error = |cause| Error::DataDirectory { path: config.data_dir.clone(), cause };
    let data_dir = disk.get_directory();

    let (status, resync_received_bytes) = (Arc::<Status>::default(), Counter::default());
    if let Some(address) = config.metrics_address {
        let registry = build_registry(&status, &resync_received_bytes, &client);
        let status = status.clone();
        let get_health = move || status.get_health();
        tokio::spawn(Endpoint::bind(address).await?.serve(registry, get_health, shutdown.clone()));
    }

    let host = Host::detect(config.host.clone(), &config.name, &config.etcd_endpoints).await;
    let is_empty = disk.list_files().is_ok_and(|files| files.is_empty());
    let upgrade = wait_for_cluster_format(&client, &status, data_dir.clone(), is_empty);
    if shutdown.run_until_cancelled(upgrade).await.transpose()?.is_none() {
        return Ok(());
    }
    let (engine, disk) = recover_engine(&config, &credentials, &client, disk).await?;
    let _revocation_file = start_revocation_file(&credentials, data_dir.clone());
    let (known_nodes, _known_nodes_task) =
        start_known_nodes(&client, data_dir.clone(), engine.get_disk_id());
    let max_file_bytes = measure_max_file_bytes(data_dir.as_ref()).map_err(wrap_error)?;
    let listener = Listener::bind(config.listen_address, &credentials)?;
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
        data_dir: data_dir.get_display_path().into(),
        disk_error: None,
        is_disk_full: false,
        space,
        max_file_bytes: Some(max_file_bytes),
        latency_target_micros: match config.build_node_config()?.pacing {
            Pacing::Feedback { latency_target } => Some(latency_target.as_micros() as u64),
            Pacing::FixedRate { .. } => None,
        },
        host: None,
    };
    tracing::info!(
        name = %value.name,
        address = value.address,
        %incarnation,
        version = %Version::get_current(),
        disk_backend = ?disk.get_backend(),
        "node started"
    );

    let witness = Arc::new(Witness::start(&client, config.name.clone(), data_dir.clone()));
    let shards = ShardSet::start("shard", 1, config.busy_polling, || Ok(()))?;
    let shard = shards.assign_shard().runtime.clone();
    let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let requests = RequestSource::new(
        events,
        witness.clone(),
        known_nodes,
        credentials.clone(),
        data_dir.clone(),
        resync_received_bytes.clone(),
    );
    let mut preparer = RequestPreparer::new(engine.create_stager());
    let (links, link_events) = create_links(&shard, &credentials, &client, resync_received_bytes);
    let mut node = Node::new(config.build_node_config()?, config.name.clone(), incarnation, engine);
    node.set_max_file_bytes(max_file_bytes);
    node.set_active_format(client.get_active_format().clone());
    let node = NodeState::new(node, requests, links, witness.clone(), status.clone(), data_dir);
    let driver = {
        let _guard = shard.enter();
        Driver::new(disk, link_events).map_err(ShardError::Start)?
    };
    let registration = client.register_node(value, host, witness.clone());
    // Ending the listener closes all connections, so owners do not wait for the final checkpoint.
    let service_end = CancellationToken::new();
    let service =
        listener.serve(shard.clone(), event_sender, move |it| preparer.prepare_requests(it));
    let service = service_end.clone().run_until_cancelled_owned(service);
    let _listener_task = AbortOnDropHandle::new(tokio::spawn(service));
    notify_ready();

    let wait_for_shutdown = async { Ok(registration.wait_for_shutdown(&shutdown).await) };
    let steps = shard.spawn(driver.run_steps(node, shutdown.clone(), service_end));
    let ((engine, mut disk), outcome) = tokio::select! {
        () = status.maintain_registration(&registration, config.capacity_bytes) => unreachable!("it never returns"),
        result = try_join(steps, wait_for_shutdown) => result?,
    };
    status.begin_shutdown();
    let checkpoint = spawn_blocking(move || (complete_images(engine, &mut disk), disk));
    let witness_update = tokio::time::timeout(WITNESS_SHUTDOWN_TIMEOUT, witness.advance_counter());
    let (checkpoint, _, ()) = tokio::join!(checkpoint, witness_update, registration.deregister());
    // The disk holds the directory's lock until the witness has written its file.
    let (result, _disk) = checkpoint?;
    result?;
    tracing::info!("node stopped");
    Ok(outcome?)
}

async fn recover_engine(
    config: &Config,
    credentials: &Credentials,
    client: &Client,
    mut disk: FileDisk,
) -> Result<(Engine, FileDisk), Error> {
    let identity =
        NodeIdentity { cluster: credentials.get_cluster_id(), node: config.name.clone() };
    let mut storage_config = config.build_storage_config();
    storage_config.active_format = client.get_active_format().clone();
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

/// Also returns the receiver of the links' events.
fn create_links(
    shard: &Handle,
    credentials: &Credentials,
    client: &Client,
    resync_received_bytes: Counter,
) -> (LinkPool, mpsc::UnboundedReceiver<(Name, LinkEvent)>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let resolver = AddressResolver::new(client);
    let resolve_address = move |node| resolver.clone().resolve_address(node);
    let handle_event = move |node: &Name, event| {
        if let LinkEvent::Replies { frame_bytes, .. } = event {
            resync_received_bytes.inc_by(frame_bytes);
        }
        let _ = sender.send((node.clone(), event));
    };
    let _guard = shard.enter();
    (LinkPool::new(credentials, LinkConfig::default(), resolve_address, handle_event), receiver)
}

fn complete_images(mut engine: Engine, disk: &mut FileDisk) -> Result<(), Error> {
    let mut batch = DiskBatch::default();
    disk.finish_operations(&mut batch.completions);
    engine.drive_batch(&mut batch, Duration::ZERO);
    disk.submit_operations(batch.operations.into_iter());
    engine.shut_down(disk).map_err(|error| Error::Checkpoint(error.to_string()))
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
