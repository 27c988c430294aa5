//! The controller: the HTTP API, and the placement, repair and deletion of replicas.
//!
//! It stores only the cluster's format. Every controller serves the API, and the elected one also does the
//! background work. Election only avoids duplicate work: each change is a compare-and-swap, so a
//! paused former leader can do no harm. `policy` makes the decisions; the rest performs the I/O.

mod actor;
mod allocation;
mod certificates;
mod config;
mod context;
mod counters;
mod daemon_records;
mod failure;
mod http;
mod inventory;
mod member_lag;
mod metrics;
mod node_probes;
mod ownership;
mod pin;
mod reconciler;
mod replicas;
mod saved_files;
mod silent_processes;
mod snapshot_space;
mod tombstone;
mod watcher;
mod web;
mod witness_rounds;

use std::{fs, io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

pub use config::Config;
use mirrorvol_core::{coordinator::CoordinatorConfig, id::Incarnation, record::OwnerKind};
use mirrorvol_metadata::{Client, ControllerRegistration};
use mirrorvol_owner::{OwnerIdentity, OwnerProcess};
pub use mirrorvol_policy::settings::{Policy, PolicyError};
use mirrorvol_telemetry::{Endpoint, EndpointError, notify_ready};
use mirrorvol_wire::{
    Credentials, CredentialsError, Role,
    credentials::{TokenVerifier, generate_random_bytes, start_revocation_file},
    durable_file::resolve_state_dir,
};
use prometheus_client::registry::Registry;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    context::Context, counters::Counters, http::Server, snapshot_space::SnapshotSpace,
    watcher::Watcher,
};

/// How long a stopping controller waits for the release of its volumes.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Policy(#[from] PolicyError),
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error(transparent)]
    Metadata(#[from] mirrorvol_metadata::Error),
    #[error(transparent)]
    Metrics(#[from] EndpointError),
    #[error("cannot serve on listen_address {address} ({cause}): choose a free local address")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(
        "cannot create state_dir {path:?} ({cause}): set it to a persistent, writable directory"
    )]
    StateDirectory { path: PathBuf, cause: io::Error },
}

pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let Config { name, etcd_endpoints, credentials_dir, listen_address, policy, .. } = config;
    policy.validate_values()?;
    let credentials = Credentials::load_for(&credentials_dir, Role::Controller, &name)?;
    let verifier = TokenVerifier::new(&credentials)?;
    let wrap_error = |cause| Error::Listen { address: listen_address, cause };
    let server = Server::bind(listen_address, config.loopback_https, &credentials)
        .await
        .map_err(wrap_error)?;
    let endpoint = match config.metrics_address {
        Some(address) => Some(Endpoint::bind(address).await?),
        None => None,
    };

    let mut registry = Registry::default();
    let metadata = Client::new(&etcd_endpoints, &credentials)?;
    let path = resolve_state_dir(config.state_dir, &credentials_dir);
    fs::create_dir_all(&path)
        .map_err(|cause| Error::StateDirectory { path: path.clone(), cause })?;
    let _revocation_file = start_revocation_file(&credentials, path.clone());
    metadata.load_format(path.clone())?;
    let incarnation = Incarnation(u64::from_le_bytes(generate_random_bytes()));
    let identity = OwnerIdentity { kind: OwnerKind::Controller, name: name.clone(), incarnation };
    let mut coordinator_config = CoordinatorConfig::default();
    coordinator_config.clones.copy_bytes_per_second = config.clone_copy_bytes_per_second;
    let owners =
        OwnerProcess::new(identity, coordinator_config, metadata.clone(), None, &mut registry)
            .create_pool(&credentials);
    let own_registry = registry.sub_registry_with_prefix("mirrorvol");
    metadata.register_metrics(own_registry);
    let url = server.get_url();
    tracing::info!(url, "serving the API");
    let registration =
        metadata.register_process(ControllerRegistration { name: name.clone(), incarnation, url });
    let watcher = Arc::new(Watcher::new());
    let snapshot_space = SnapshotSpace::new(owners.clone(), watcher.clone());
    let context = Arc::new(Context {
        name,
        incarnation,
        policy,
        metadata,
        owners,
        leadership: registration.join_election(),
        watcher,
        counters: Counters::new(own_registry),
        claims: Default::default(),
        snapshot_space,
        surveyed_restart_time: Default::default(),
        surveyed_nodes: Default::default(),
        allocation_lock: Default::default(),
        releases: TaskTracker::new(),
    });
    metrics::register_gauges(own_registry, context.clone());

    let serve_metrics = async {
        if let Some(endpoint) = endpoint {
            let context = context.clone();
            endpoint.serve(registry, move || context.check_health(), shutdown.clone()).await;
        }
        shutdown.cancelled().await;
    };
    // Separate tasks, so that a pass over the fleet delays neither the view nor a response.
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(watcher::follow_metadata(context.watcher.clone(), context.metadata.clone()));
    tasks.spawn(watcher::follow_etcd_health(context.watcher.clone(), context.metadata.clone()));
    tasks.spawn(certificates::follow_expiries(context.clone()));
    tasks.spawn(reconciler::reconcile_volumes(context.clone()));
    tasks.spawn(daemon_records::record_daemons(context.clone()));
    tasks.spawn(http::convert_former_limits(context.clone()));
    tasks.spawn(witness_rounds::run_rounds(context.clone()));
    tasks.spawn(allocation::release_unused_locks(context.clone()));
    tasks.spawn(member_lag::recheck_unconfirmed_members(context.clone()));
    tasks.spawn(node_probes::probe_nodes(context.clone()));
    tasks.spawn(inventory::collect_garbage(context.clone()));
    tasks.spawn(context.metadata.clone().maintain_etcd(context.leadership.clone()));
    tasks.spawn(context.metadata.clone().follow_member_processes(path));
    let changes = http::RunningChanges::default();
    tasks.spawn(server.serve(context.clone(), verifier, changes.clone()));
    notify_ready();
    let result = tokio::select! {
        () = serve_metrics => Ok(()),
        result = registration.wait_for_shutdown(&shutdown) => result,
        result = tasks.join_next() => panic!("a background task ended: {result:?}"),
    };
    let _ = tokio::time::timeout(RELEASE_TIMEOUT, changes.interrupt_changes()).await;
    tasks.shutdown().await;
    context.releases.close();
    let _ = tokio::time::timeout(RELEASE_TIMEOUT, context.releases.wait()).await;
    registration.deregister().await;
    Ok(result?)
}
