//! The keys that accompany the attachments in volume records.
//!
//! - `entries/obsolete-deletions/VOLUME` marks a name whose missing record proves no deletion.
//! - `gateway-volumes/GATEWAY/VOLUME` is written with each new attachment, so that a gateway finds
//!   its attachments without reading every record. The gateway deletes it after the last one.
//! - `floor-requests/GATEWAY/VOLUME` is written when a takeover waits for that gateway's saved
//!   acked position, since the gateway may not remember the volume. The gateway deletes it after
//!   its answer.

use bytes::Bytes;
use mirrorvol_core::{
    id::{Name, VolumeId},
    record::{StoredRecord, VolumeRecord},
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::{
    Client, Entry, Error, StoreUpdate, Stored, WriteOutcome,
    client::build_deletion,
    entry::{encode_value, format_entry_key, format_key},
    etcd::messages::{Compare, RequestOp, TxnRequest},
    requests::WriteKind,
};

/// The deleted record of `name` was refused, or had no replicas. A later volume may have had the name,
/// and has no record until the next rebuild.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ObsoleteDeletion {
    name: Name,
    id: VolumeId,
}

impl Entry for ObsoleteDeletion {
    const TABLE: &str = "obsolete-deletions";

    fn get_name(&self) -> &Name {
        &self.name
    }
}

const ATTACHMENT_INDEX: &str = "gateway-volumes";
const ACKED_POSITION_REQUEST_INDEX: &str = "floor-requests";

fn format_index_prefix(index: &str, gateway: &Name) -> String {
    format_key(index, format_args!("{gateway}/"))
}

fn format_index_key(index: &str, gateway: &Name, volume: &Name) -> String {
    format!("{}{volume}", format_index_prefix(index, gateway))
}

/// Returns the keys of the gateways that have an attachment or an acked position request in
/// `record` which `previous` lacks.
pub(crate) fn list_index_keys(
    record: &VolumeRecord,
    previous: Option<&VolumeRecord>,
) -> Vec<String> {
    let mut keys: Vec<_> = (record.attachments.iter_all())
        .filter(|entry| {
            let previous = previous.and_then(|it| it.attachments.find_by_id(entry.id));
            previous.is_none_or(|it| it.gateway != entry.gateway)
        })
        .map(|entry| format_index_key(ATTACHMENT_INDEX, &entry.gateway, &record.name))
        .collect();
    let gateway = record
        .find_requested_gateway()
        .filter(|_| previous.and_then(VolumeRecord::find_requested_gateway).is_none());
    keys.extend(gateway.map(|it| format_index_key(ACKED_POSITION_REQUEST_INDEX, it, &record.name)));
    keys.sort();
    keys.dedup();
    keys
}

/// Makes each gateway of `record` read it.
fn build_index_puts(record: &VolumeRecord) -> Vec<RequestOp> {
    let keys = list_index_keys(record, None);
    keys.iter().map(|key| RequestOp::new_put(key, Bytes::new(), 0)).collect()
}

fn build_put<T: Entry>(entry: &T) -> RequestOp {
    RequestOp::new_put(&format_entry_key::<T>(entry.get_name()), encode_value(entry), 0)
}

/// The volumes in one index of one gateway.
pub struct GatewayVolumeWatch(mpsc::Receiver<StoreUpdate>);

impl GatewayVolumeWatch {
    /// Returns volume names with the revisions of their keys: first all, then the written ones.
    pub async fn receive_volumes(&mut self) -> Option<Vec<Stored<Name>>> {
        let changes = self.0.recv().await?.changes.into_iter();
        let pairs = changes.filter(|change| !change.0.is_deletion).map(|change| change.0.kv);
        let volumes = pairs.filter_map(|pair| {
            let value = pair.key.rsplit('/').next()?.parse().ok()?;
            Some(Stored { revision: pair.mod_revision, value })
        });
        Some(volumes.collect())
    }
}

impl Client {
    /// Like `create_entry`. The same transaction removes the name's `ObsoleteDeletion`.
    pub async fn create_record(
        &self,
        record: &VolumeRecord,
    ) -> Result<WriteOutcome<VolumeRecord>, Error> {
        let key = format_entry_key::<ObsoleteDeletion>(&record.name);
        let operations = [build_index_puts(record), vec![RequestOp::new_delete(&key)]].concat();
        self.create_with_operations(record, operations).await
    }

    /// Replaces `stored` by `record`, which has another name, in one transaction. A conflict holds the
    /// record that has this name, or `None` if `stored` has changed.
    pub async fn rename_record(
        &self,
        stored: &StoredRecord,
        mut record: VolumeRecord,
    ) -> Result<WriteOutcome<VolumeRecord>, Error> {
        record.version += 1;
        let former_key = format_entry_key::<VolumeRecord>(&stored.record.name);
        let mut operations = build_deletion(&former_key);
        operations.push(RequestOp::new_delete(&format_entry_key::<ObsoleteDeletion>(&record.name)));
        let conditions = vec![Compare::new(&former_key, stored.revision)];
        let client = self.create_tracked_client(WriteKind::Deletion, &stored.record, None);
        client.attempt_creation(&record, conditions, operations).await
    }

    /// Like `swap_entry`, for a record whose attachments the replaced one may lack.
    pub async fn swap_rebuilt_record(
        &self,
        expected_revision: i64,
        record: &VolumeRecord,
    ) -> Result<WriteOutcome<VolumeRecord>, Error> {
        let key = format_entry_key::<VolumeRecord>(&record.name);
        let conditions = vec![Compare::new(&key, expected_revision)];
        self.put_with_operations(&key, record, 0, conditions, build_index_puts(record)).await
    }

    /// Like `delete_entry`. The same transaction writes `tombstone` and, with `is_obsolete`, an
    /// `ObsoleteDeletion`.
    pub async fn delete_record(
        &self,
        stored: &StoredRecord,
        tombstone: &impl Entry,
        is_obsolete: bool,
    ) -> Result<WriteOutcome<VolumeRecord>, Error> {
        let (name, id) = (&stored.record.name, stored.record.volume.id);
        let mut operations = vec![build_put(tombstone)];
        if is_obsolete {
            operations.push(build_put(&ObsoleteDeletion { name: name.clone(), id }));
        }
        let client = self.create_tracked_client(WriteKind::Deletion, &stored.record, None);
        client.execute_deletion(name, stored.revision, operations).await
    }

    /// Fails if the caller has found no record of `name` only because volume `id` awaited a rebuild.
    pub async fn check_deletion(&self, name: &Name, id: VolumeId) -> Result<(), Error> {
        let deletion = self.get_entry::<ObsoleteDeletion>(name).await?;
        // A rebuild replaces that entry with the record, so the record must be read after it.
        if deletion.is_some_and(|stored| stored.value.id != id)
            || self.read_record(name).await?.is_some_and(|stored| stored.record.volume.id == id)
        {
            return Err(Error::Outdated(format!("it lacks volume {name}")));
        }
        Ok(())
    }

    pub fn watch_gateway_volumes(&self, gateway: &Name) -> GatewayVolumeWatch {
        GatewayVolumeWatch(self.watch_prefix(format_index_prefix(ATTACHMENT_INDEX, gateway)))
    }

    pub fn watch_acked_position_requests(&self, gateway: &Name) -> GatewayVolumeWatch {
        GatewayVolumeWatch(
            self.watch_prefix(format_index_prefix(ACKED_POSITION_REQUEST_INDEX, gateway)),
        )
    }

    /// Deletes the key of `volume`, unless the request was repeated after `volume.revision`.
    pub async fn delete_acked_position_request(
        &self,
        gateway: &Name,
        volume: &Stored<Name>,
    ) -> Result<(), Error> {
        self.delete_index_key(ACKED_POSITION_REQUEST_INDEX, gateway, volume).await
    }

    /// Deletes the key of `volume`, unless an attachment was added after `volume.revision`.
    pub async fn delete_gateway_volume(
        &self,
        gateway: &Name,
        volume: &Stored<Name>,
    ) -> Result<(), Error> {
        self.delete_index_key(ATTACHMENT_INDEX, gateway, volume).await
    }

    async fn delete_index_key(
        &self,
        index: &str,
        gateway: &Name,
        volume: &Stored<Name>,
    ) -> Result<(), Error> {
        let key = format_index_key(index, gateway, &volume.value);
        let txn = TxnRequest {
            compare: vec![Compare::new(&key, volume.revision)],
            success: vec![RequestOp::new_delete(&key)],
            failure: Vec::new(),
        };
        self.write_unconditionally(RequestOp::new_txn(txn)).await
    }
}
