//! Stores the `SnapshotBinding` of each client that opens a snapshot by name, and deletes it once
//! that client has disconnected or exited. After a rebuild it stores the bindings again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mirrorvol_core::{
    attachment::{ClientIdentity, PendingRestoration},
    id::{Name, SnapshotId},
    snapshot::{NameReused, SnapshotBinding, SnapshotName},
};
use mirrorvol_metadata::{
    Change, Client, Entry, Error, SnapshotClient, StoreUpdate, Stored, WriteOutcome,
};
use mirrorvol_nbd::Refusal;
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep},
};
use tokio_util::task::TaskTracker;

use crate::{
    daemon::Gateway,
    process::list_exited,
    restoration::find_pending_restoration,
    state_directory::{StateDirectory, StateFile, StateValue, UNSAVED_CLIENT},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MIN_LISTING_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds a new client's wait for the running gateways after a rebuild.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(10);
const RESTORATION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// By connection id: its entry without connections, and the last rebuild before etcd stored it.
type KnownConnections = BTreeMap<u64, (SnapshotClient, u64)>;

impl StateValue for KnownConnections {
    fn has_tcp_client(&self) -> bool {
        self.values().any(|(entry, _)| entry.client.is_tcp())
    }
}

/// The open and the interrupted connections of this gateway.
pub struct SnapshotBindings {
    connections: StateFile<KnownConnections>,
    /// Notified when a connection ends without `NBD_CMD_DISC`, and after a possible rebuild.
    changes: Notify,
}

impl SnapshotBindings {
    pub fn load_bindings(directory: &StateDirectory, tasks: &TaskTracker) -> Self {
        Self {
            connections: directory.load_file("snapshots.bindings", tasks),
            changes: Notify::new(),
        }
    }

    pub fn request_restoration(&self) {
        if !self.connections.get_value().is_empty() {
            self.changes.notify_one();
        }
    }

    fn edit_connections(&self, edit: impl FnOnce(&mut KnownConnections)) {
        self.connections.edit_value(edit);
    }

    /// Returns once the entry of a known connection may be deleted, or `None` if `watch` ends.
    async fn wait_for_deletion(&self, mut watch: mpsc::Receiver<StoreUpdate>) -> Option<()> {
        loop {
            let update = watch.recv().await?;
            let is_known_deletion = |change| {
                let Change::<SnapshotClient>::Delete(key) = change else { return false };
                self.connections.get_value().values().any(|(entry, _)| *entry.get_name() == key)
            };
            if update.is_snapshot
                || update.changes.iter().filter_map(|it| it.decode_as()).any(is_known_deletion)
            {
                return Some(());
            }
        }
    }

    /// Stores the connections that preceded the last rebuild, and returns that rebuild.
    pub async fn restore_connections(&self, metadata: &Client) -> Result<u64, Error> {
        let rebuilt_at_ms = metadata.read_last_rebuild().await?;
        let mut lost = self.connections.get_value();
        lost.retain(|_, (_, stored_rebuild)| *stored_rebuild != rebuilt_at_ms);
        for (id, (entry, _)) in lost {
            // A binding to another snapshot refuses the client too, since a name never returns to one.
            add_connection(metadata, &entry, id).await?.ok();
            self.edit_connections(|all| _ = all.entry(id).and_modify(|it| it.1 = rebuilt_at_ms));
        }
        Ok(rebuilt_at_ms)
    }

    async fn store_connection(
        &self,
        metadata: &Client,
        entry: &SnapshotClient,
        id: u64,
    ) -> Result<Result<(), NameReused>, Error> {
        let rebuilt_at_ms = self.restore_connections(metadata).await?;
        if let Some(key) = entry.find_former_key()
            && let Some(mut former) = metadata.get_entry::<SnapshotClient>(&key).await?
            && let Err(cause) =
                former.value.binding.admit_connection(entry.binding.get_snapshot(), id)
        {
            return Ok(Err(cause));
        }
        Ok(add_connection(metadata, entry, id).await?.map(|()| {
            self.edit_connections(|all| {
                // etcd has admitted the client, so its binding to another snapshot has ended.
                all.retain(|_, (it, _)| {
                    it.get_name() != entry.get_name() || it.binding == entry.binding
                });
                all.insert(id, (entry.clone(), rebuilt_at_ms));
            });
        }))
    }
}

/// One connection in a stored binding.
pub struct BoundConnection {
    key: Name,
    id: u64,
}

impl BoundConnection {
    /// Refuses a client to which `name` means another snapshot than `snapshot`.
    pub async fn bind_client(
        gateway: &Arc<Gateway>,
        name: SnapshotName,
        snapshot: SnapshotId,
        client: ClientIdentity,
    ) -> Result<Self, Refusal> {
        let next_step = match client {
            ClientIdentity::Network { .. } => format!(
                "start a new client on the export {name}/CLIENT with an unused client name, or end \
                 the earlier program and run `mirrorvol snapshot unfence {name} --yes`"
            ),
            _ => "restart it".into(),
        };
        let id = u64::from_le_bytes(generate_random_bytes());
        let binding = SnapshotBinding::new(snapshot);
        let entry = SnapshotClient::new(name.clone(), client, gateway.name.clone(), binding);
        let refuse_client = |reason: String| {
            tracing::warn!(snapshot = %name, client = %entry.client, "refused a client: {reason}");
            Refusal::Denied(format!("cannot open snapshot {name}: {reason}"))
        };
        match wait_for_restoration(gateway, &entry).await {
            Ok(None) => {}
            Ok(Some(cause)) => return Err(refuse_client(cause.to_string())),
            Err(cause) => return Err(refuse_client(cause.to_string())),
        }
        let reason =
            match gateway.snapshot_bindings.store_connection(&gateway.metadata, &entry, id).await {
                Ok(Ok(())) => {
                    let bound = Self { key: entry.get_name().clone(), id };
                    let file = &gateway.snapshot_bindings.connections;
                    let is_saved = file.wait_until_stored(|all| all.contains_key(&id)).await;
                    if is_saved || !entry.client.is_tcp() {
                        return Ok(bound);
                    }
                    bound.release_connection(gateway, true);
                    UNSAVED_CLIENT.into()
                }
                Ok(Err(cause)) => format!("{cause}; {next_step}"),
                Err(cause) => cause.to_string(),
            };
        Err(refuse_client(reason))
    }

    /// `is_finished` means that the client sent `NBD_CMD_DISC`.
    pub fn release_connection(self, gateway: &Arc<Gateway>, is_finished: bool) {
        if !is_finished {
            return gateway.snapshot_bindings.changes.notify_one();
        }
        gateway.snapshot_bindings.edit_connections(|all| _ = all.remove(&self.id));
        let Gateway { metadata, shutdown, tasks, .. } = &**gateway;
        let (metadata, shutdown) = (metadata.create_idempotent_client(), shutdown.clone());
        tasks.spawn(async move {
            while self.remove_connection(&metadata).await.is_err() && !shutdown.is_cancelled() {
                sleep(RETRY_DELAY).await;
            }
        });
    }

    async fn remove_connection(&self, metadata: &Client) -> Result<(), Error> {
        let mut current = metadata.get_entry::<SnapshotClient>(&self.key).await?;
        while let Some(Stored { revision, mut value }) = current {
            let outcome = match value.binding.finish_connection(self.id) {
                true => metadata.delete_entry(&self.key, revision).await?,
                false => metadata.swap_entry(revision, &value).await?,
            };
            let WriteOutcome::Conflict(latest) = outcome else { break };
            current = latest;
        }
        Ok(())
    }
}

/// Returns a gateway that may have a binding for the client of `entry` which etcd has lost.
async fn wait_for_restoration(
    gateway: &Gateway,
    entry: &SnapshotClient,
) -> Result<Option<PendingRestoration>, Error> {
    let Gateway { metadata, snapshot_bindings: bindings, .. } = gateway;
    let deadline = Instant::now() + RESTORATION_TIMEOUT;
    loop {
        let rebuilt_at_ms = bindings.restore_connections(metadata).await?;
        let pending = find_pending_restoration(gateway, None, rebuilt_at_ms).await?;
        if pending.is_none()
            || !entry
                .client
                .may_precede_rebuild(gateway.restoration.get_rebuild_ticks(rebuilt_at_ms))
            || metadata.get_entry::<SnapshotClient>(entry.get_name()).await?.is_some()
        {
            break;
        }
        if !matches!(pending, Some(PendingRestoration::Running(_))) || deadline <= Instant::now() {
            return Ok(pending);
        }
        sleep(RESTORATION_POLL_INTERVAL).await;
    }
    Ok(None)
}

/// `initial` has no connections. A conflict implies another connection's progress, so this ends.
async fn add_connection(
    metadata: &Client,
    initial: &SnapshotClient,
    id: u64,
) -> Result<Result<(), NameReused>, Error> {
    let metadata = metadata.create_idempotent_client();
    let mut current: Option<Stored<SnapshotClient>> = None;
    loop {
        let mut entry = current.as_ref().map_or(initial, |stored| &stored.value).clone();
        if let Err(cause) = entry.binding.admit_connection(initial.binding.get_snapshot(), id) {
            return Ok(Err(cause));
        }
        let outcome = match current {
            Some(stored) => metadata.swap_entry(stored.revision, &entry).await?,
            None => metadata.create_entry(&entry).await?,
        };
        let WriteOutcome::Conflict(latest) = outcome else { return Ok(Ok(())) };
        current = latest;
    }
}

pub async fn maintain_bindings(gateway: Arc<Gateway>) {
    let file = &gateway.snapshot_bindings.connections;
    tokio::join!(follow_stored_bindings(&gateway), file.retry_failed_writes());
}

/// Polls only while this gateway has entries of running processes.
async fn follow_stored_bindings(gateway: &Gateway) {
    let missing_ids = loop {
        match adopt_stored_bindings(gateway).await {
            Ok(ids) => break ids,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    };
    loop {
        let Gateway { metadata, snapshot_bindings: bindings, .. } = gateway;
        // The watch shows `snapshot unfence`. Its first update precedes the listing below.
        let mut watch = None;
        if !bindings.connections.get_value().is_empty() {
            watch.insert(metadata.watch_entries::<SnapshotClient>()).recv().await;
        }
        let needs_poll = !matches!(delete_exited_clients(gateway, &missing_ids).await, Ok(0));
        let min_interval = sleep(MIN_LISTING_INTERVAL);
        tokio::select! {
            () = bindings.changes.notified() => {}
            () = sleep(EXIT_POLL_INTERVAL), if needs_poll => {}
            Some(()) = async { bindings.wait_for_deletion(watch?).await } => {}
        }
        min_interval.await;
    }
}

/// The file of bindings is missing after an upgrade, and after a loss of `state_dir`. Returns the saved
/// connections that etcd lacks, if it may have been restored.
async fn adopt_stored_bindings(gateway: &Gateway) -> Result<BTreeSet<u64>, Error> {
    let mut missing_ids =
        BTreeSet::from_iter(gateway.snapshot_bindings.connections.get_value().into_keys());
    let continuity = gateway.metadata.check_cluster().await?;
    let rebuilt_at_ms = continuity.terms.last.rebuilt_at_ms;
    let entries = gateway.metadata.list_entries::<SnapshotClient>().await?;
    gateway.snapshot_bindings.edit_connections(|all| {
        for Stored { value, .. } in entries.iter().filter(|it| it.value.gateway == gateway.name) {
            let mut entry = value.clone();
            entry.binding = SnapshotBinding::new(value.binding.get_snapshot());
            for id in value.binding.iter_connections() {
                all.entry(id).or_insert_with(|| (entry.clone(), rebuilt_at_ms));
                missing_ids.remove(&id);
            }
        }
    });
    Ok(if continuity.gap_id == 0 { BTreeSet::new() } else { missing_ids })
}

/// Returns the number of client processes that it examined. The connections `missing_ids` stay saved
/// for the next rebuild.
async fn delete_exited_clients(
    gateway: &Gateway,
    missing_ids: &BTreeSet<u64>,
) -> Result<usize, Error> {
    let Gateway { metadata, snapshot_bindings: bindings, .. } = gateway;
    let rebuilt_at_ms = bindings.restore_connections(metadata).await?;
    let mut ended = bindings.connections.get_value();
    let mut entries = metadata.list_entries::<SnapshotClient>().await?;
    let stored: BTreeMap<_, _> =
        entries.iter().map(|it| (it.value.get_name(), &it.value)).collect();
    ended.retain(|&id, (entry, stored_rebuild)| {
        *stored_rebuild == rebuilt_at_ms
            && !stored.get(entry.get_name()).is_some_and(|it| it.binding.has_connection(id))
    });
    let processes = ended.values().filter_map(|(entry, _)| entry.client.get_process());
    let exited = list_exited(processes.cloned().collect()).await;
    ended.retain(|id, (entry, _)| {
        !missing_ids.contains(id)
            || entry.client.get_process().is_some_and(|it| exited.contains(it))
    });
    // A missing entry shows an exit or an unfence only if etcd has lost nothing.
    if !ended.is_empty() && metadata.read_last_rebuild().await? == rebuilt_at_ms {
        bindings.edit_connections(|all| all.retain(|id, _| !ended.contains_key(id)));
    }
    entries.retain(|stored| stored.value.gateway == gateway.name);
    let processes = entries.iter().filter_map(|stored| stored.value.client.get_process());
    let exited = list_exited(processes.clone().cloned().collect()).await;
    for Stored { revision, value } in &entries {
        if value.client.get_process().is_some_and(|process| exited.contains(process)) {
            metadata.delete_entry::<SnapshotClient>(value.get_name(), *revision).await?;
        }
    }
    Ok(processes.count())
}
