//! Stores the `SnapshotBinding` of each client that opens a snapshot by name, and deletes it once
//! that client has disconnected or exited.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    attachment::ClientIdentity,
    id::{Name, SnapshotId},
    snapshot::{NameReused, SnapshotBinding, SnapshotName},
};
use mirrorvol_metadata::{Client, Entry, Error, SnapshotClient, Stored, WriteOutcome};
use mirrorvol_nbd::Refusal;
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::time::sleep;

use crate::{daemon::Gateway, process::list_exited};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// One connection in a stored binding.
pub struct BoundConnection {
    key: Name,
    id: u64,
}

impl BoundConnection {
    /// Refuses a client to which `name` means another snapshot than `snapshot`.
    pub async fn bind_client(
        gateway: &Gateway,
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
        let reason = match add_connection(&gateway.metadata, &entry, id).await {
            Ok(Ok(())) => return Ok(Self { key: entry.get_name().clone(), id }),
            Ok(Err(cause)) => format!("{cause}; {next_step}"),
            Err(cause) => cause.to_string(),
        };
        Err(Refusal::Denied(format!("cannot open snapshot {name}: {reason}")))
    }

    /// `is_finished` means that the client sent `NBD_CMD_DISC`.
    pub fn release_connection(self, gateway: &Arc<Gateway>, is_finished: bool) {
        if !is_finished {
            return gateway.interrupted_snapshot_clients.notify_one();
        }
        let Gateway { metadata, shutdown, tasks, .. } = &**gateway;
        let (metadata, shutdown) = (metadata.clone(), shutdown.clone());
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

/// `initial` has no connections. A conflict implies another connection's progress, so this ends.
async fn add_connection(
    metadata: &Client,
    initial: &SnapshotClient,
    id: u64,
) -> Result<Result<(), NameReused>, Error> {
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

/// Polls only while this gateway has entries of running processes.
pub async fn collect_exited_clients(gateway: Arc<Gateway>) {
    loop {
        if let Ok(0) = delete_exited_clients(&gateway).await {
            gateway.interrupted_snapshot_clients.notified().await;
        }
        sleep(EXIT_POLL_INTERVAL).await;
    }
}

/// Returns the number of client processes that it examined.
async fn delete_exited_clients(gateway: &Gateway) -> Result<usize, Error> {
    let mut entries = gateway.metadata.list_entries::<SnapshotClient>().await?;
    entries.retain(|stored| stored.value.gateway == gateway.name);
    let processes = entries.iter().filter_map(|stored| stored.value.client.get_process());
    let exited = list_exited(processes.clone().cloned().collect()).await;
    for Stored { revision, value } in &entries {
        if value.client.get_process().is_some_and(|process| exited.contains(process)) {
            gateway.metadata.delete_entry::<SnapshotClient>(value.get_name(), *revision).await?;
        }
    }
    Ok(processes.count())
}
