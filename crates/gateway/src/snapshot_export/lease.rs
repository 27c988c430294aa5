//! Evidence that a snapshot's attachment has not ended, also while this gateway cannot reach etcd.
//!
//! A command that gets no confirmation from the gateway ends the attachment in etcd, and then commits
//! a new generation of the volume. So the attachment lasts while the members still have a head that
//! was read before its entry. No generation is committed during an outage of etcd. If only this
//! gateway has lost etcd, a node reads the entry for it.

use std::{future::ready, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use mirrorvol_core::{
    block::Extent,
    format::Feature,
    id::{Name, SnapshotId, VolumeId},
    lineage::Generation,
    message::{AdminReply, AdminRequest, IntactReadOptions},
    record::VolumeRecord,
};
use mirrorvol_metadata::{Client, Entry, Error, SnapshotAttachment, SnapshotSocket};
use mirrorvol_owner::OwnerPool;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attached_exports::AttachedExport;

/// The members get this long before etcd is asked too, so that readers add no load to it.
const ETCD_DELAY: Duration = Duration::from_millis(50);
const RELAY_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns whether etcd has the attachment of `export`, which is that of a snapshot.
pub async fn is_attachment_stored(
    metadata: &Client,
    export: &AttachedExport,
) -> Result<bool, Error> {
    let Some((key, snapshot_id)) = identify_attachment(export) else { return Ok(false) };
    metadata.has_snapshot_attachment(&key, snapshot_id).await
}

/// Returns the arguments of `Client::has_snapshot_attachment`.
fn identify_attachment(export: &AttachedExport) -> Option<(Name, SnapshotId)> {
    let (snapshot, snapshot_id) = export.snapshot.clone()?;
    let (volume, attachment) = (export.volume.clone(), export.attachment.clone());
    let socket =
        SnapshotSocket::new(SnapshotAttachment { volume, snapshot, snapshot_id, attachment });
    Some((socket.get_name().clone(), snapshot_id))
}

pub struct AttachmentLease {
    metadata: Client,
    pool: OwnerPool,
    export: Arc<AttachedExport>,
    volume: VolumeId,
    /// The newest head after whose commit etcd had the attachment.
    head: Mutex<Option<Generation>>,
    /// It is locked during a renewal, which the waiting requests share.
    expiry_time: tokio::sync::Mutex<Instant>,
}

impl AttachmentLease {
    /// `is_attachment_stored` must have held after the read of `record`.
    pub fn new(
        metadata: Client,
        pool: OwnerPool,
        export: Arc<AttachedExport>,
        record: &VolumeRecord,
    ) -> Self {
        let (volume, head) = (record.volume.id, record.membership.head.clone().into());
        Self { metadata, pool, export, volume, head, expiry_time: Instant::now().into() }
    }

    /// Returns once no command can have ended the attachment and succeeded before this call.
    pub async fn wait_until_valid(&self) {
        let call_time = Instant::now();
        let mut expiry_time = self.expiry_time.lock().await;
        while *expiry_time <= call_time {
            let start_time = Instant::now();
            let confirm_later = async {
                sleep(ETCD_DELAY).await;
                self.confirm_through_etcd().await
            };
            tokio::select! {
                true = self.confirm_through_members() => {}
                true = confirm_later => {}
                true = self.confirm_through_relay() => {}
                else => {
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            }
            *expiry_time = start_time + SnapshotSocket::LEASE_DURATION;
        }
    }

    /// Confirms each new head at once, so that an idle connection outlasts a later outage of etcd.
    pub async fn follow_head(&self) {
        let mut watch = self.metadata.watch_entry::<VolumeRecord>(&self.export.volume);
        while let Some(stored) = watch.recv().await {
            let head = stored.and_then(|stored| stored.value.membership.head);
            while self.is_later_head(head.as_ref()) && !self.confirm_through_etcd().await {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn is_later_head(&self, head: Option<&Generation>) -> bool {
        let get_order = |it: &Generation| (it.epoch, it.number);
        head.map(get_order) > self.head.lock().as_ref().map(get_order)
    }

    async fn confirm_through_etcd(&self) -> bool {
        let Ok(Some(stored)) = self.metadata.read_record(&self.export.volume).await else {
            return false;
        };
        let is_confirmed = stored.record.volume.id == self.volume
            && matches!(is_attachment_stored(&self.metadata, &self.export).await, Ok(true));
        let head = stored.record.membership.head;
        if is_confirmed && self.is_later_head(head.as_ref()) {
            *self.head.lock() = head;
        }
        is_confirmed
    }

    /// Asks the nodes to read etcd, after this gateway's own read has had the time to succeed.
    async fn confirm_through_relay(&self) -> bool {
        sleep(RELAY_DELAY).await;
        let format = self.metadata.get_active_format();
        let gate_query = |query| format.gate_value(Feature::SnapshotLeaseRelay, query).ok();
        let query = identify_attachment(&self.export).and_then(gate_query);
        let Some((query, head)) = query.zip(self.head.lock().clone()) else { return false };
        let request = AdminRequest::QuerySnapshotAttachment(query);
        let calls = head
            .members
            .iter()
            .map(|it| self.pool.get_links().call_admin(&it.node, request.clone()));
        let is_stored =
            |reply| matches!(reply, Ok(AdminReply::SnapshotAttachmentStored(it)) if *it);
        FuturesUnordered::from_iter(calls).map(is_stored).any(ready).await
    }

    async fn confirm_through_members(&self) -> bool {
        let Some(head) = self.head.lock().clone() else { return false };
        let queries = head.members.iter().map(|member| self.is_at_head(&member.node, &head));
        let quorum = SnapshotSocket::count_lease_quorum(&head);
        let confirmations = FuturesUnordered::from_iter(queries).filter(|&it| async move { it });
        confirmations.take(quorum).count().await == quorum
    }

    /// Reads one checksum, since only a read shows a replica's position to a gateway. A member may not
    /// have activated `head` yet.
    async fn is_at_head(&self, node: &Name, head: &Generation) -> bool {
        let options = IntactReadOptions { checksum_extents: Vec::new(), is_foreground: true };
        let format = self.metadata.get_active_format();
        let request = AdminRequest::ReadIntact {
            volume: self.volume,
            head_epoch: head.epoch,
            extents: vec![Extent::from_block(0)],
            is_table_read: true,
            options: format.gate_value(Feature::SnapshotIndexReads, options).ok(),
        };
        let reply = self.pool.get_links().call_admin(node, request).await;
        matches!(reply, Ok(AdminReply::Intact { position, .. })
            if [head.id, head.parent_id].contains(&position.generation))
    }
}
