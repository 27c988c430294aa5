//! This gateway's clients, which the caller keeps on its host in case the metadata store loses them.
//!
//! The record may have changed while the gateway was stopped. So unlike the cache of a running
//! gateway, the saved entries never replace it: they only add clients and fences to it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{cache::RecordCache, missing_clients::MissingClients};
use crate::{
    attachment::{Access, Attachment, AttachmentState, Attachments, ClientIdentity},
    counter::Epoch,
    id::{AttachmentId, Name, VolumeId},
    lineage::GenerationId,
    record::VolumeRecord,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedClients {
    /// The last rebuild after which the metadata store was seen to have the fences.
    pub(super) rebuilt_at_ms: u64,
    /// The id, epoch and head of the last known record. `None` for the fences of a deleted volume.
    volume: Option<(VolumeId, Epoch, GenerationId)>,
    /// Without explicit attachments, whose sockets no client can reach unless the record has them.
    pub(super) attachments: Attachments,
    /// Sharing or a migration was permitted, so another client may have written after a suspended one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_writer_permit: bool,
    /// See `VolumeRecord::has_competing_writers`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_competing_writers: bool,
    /// `volume takeover` had reserved the volume for another gateway.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_reserved_elsewhere: bool,
    /// See `AttachmentManager::adopted_ids`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) adopted_ids: BTreeSet<AttachmentId>,
    /// See `Observation::get_history_id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) history_id: Option<(u64, u64)>,
    #[serde(default, skip_serializing_if = "MissingClients::is_empty")]
    pub(super) missing_clients: MissingClients,
}

impl SavedClients {
    /// Returns the default value if `gateway` has no client to save.
    pub(super) fn from_cache(cache: &RecordCache, gateway: &Name, rebuilt_at_ms: u64) -> Self {
        let attachments = cache.get_attachments().select_restorable(gateway);
        if attachments.is_empty() {
            return Self::default();
        }
        let record = cache.get_record();
        let volume = record.map(|it| (it.volume.id, it.epoch, it.get_head_id()));
        let has_writer_permit = record
            .is_some_and(|it| it.attachments.is_shared() || !it.migration_gateways.is_empty());
        let is_reserved_elsewhere =
            record.and_then(|it| it.reserved_gateway.as_ref()).is_some_and(|it| it != gateway);
        Self {
            rebuilt_at_ms,
            volume,
            attachments,
            has_writer_permit,
            has_competing_writers: record.is_some_and(|it| it.has_competing_writers()),
            is_reserved_elsewhere,
            ..Self::default()
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.attachments.is_empty() && self.missing_clients.is_empty()
    }

    pub fn has_tcp_client(&self) -> bool {
        self.attachments.has_tcp_client() || self.missing_clients.attachments.has_tcp_client()
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = &ClientIdentity> {
        self.attachments.iter_all().map(|entry| &entry.client)
    }

    /// Returns whether a writer that `later` has fenced could overwrite the writes of `client` after a
    /// rebuild from `self`.
    pub fn lacks_fence_of(&self, later: &Self, client: &ClientIdentity) -> bool {
        // `merge_into` fences every saved writer but this one.
        let oldest_writer = self.attachments.iter_all().find(|it| it.is_active_writer());
        let is_oldest_writer = oldest_writer.is_some_and(|it| it.client == *client);
        let is_fenced = |entry: &Attachment| entry.state == AttachmentState::Fenced;
        later.attachments.iter_all().filter(|it| is_fenced(it)).any(|fence| {
            match self.attachments.find_by_id(fence.id) {
                Some(it) => !is_fenced(it) && it.access == Access::ReadWrite && !is_oldest_writer,
                // Only a Unix client is served without being saved. It would attach as a new one.
                None => !fence.client.is_tcp() && fence.access == Access::ReadWrite,
            }
        })
    }

    /// Returns whether a rebuild from `self` fences the client of attachment `id`.
    pub fn has_fence(&self, id: AttachmentId) -> bool {
        let entry = self.attachments.find_by_id(id);
        entry.is_some_and(|entry| entry.has_lost_volume(self.is_reserved_elsewhere))
    }

    pub(super) fn get_volume_id(&self) -> Option<VolumeId> {
        self.volume.map(|(id, ..)| id)
    }

    /// Removes the fences that a rebuild has made of a backup's entries, if `merge_into` then restores
    /// those clients.
    pub(super) fn remove_backup_fences(&self, record: &mut VolumeRecord, gateway: &Name) {
        let Some((id, epoch, head)) = self.volume else { return };
        if id == record.volume.id
            && record.can_restore_clients(epoch, head)
            && record.attachments.iter_unfenced().next().is_none()
        {
            record.attachments.remove_entries(|entry| {
                entry.is_from_backup
                    && entry.gateway == *gateway
                    && self.attachments.find_by_client(gateway, &entry.client).is_some()
            });
        }
    }

    /// Returns the attachments of `record` with what it has lost, or `None` if it has lost nothing.
    pub(super) fn merge_into(&self, record: &VolumeRecord, gateway: &Name) -> Option<Attachments> {
        let (_, epoch, head) = self.volume.filter(|(id, ..)| *id == record.volume.id)?;
        let mut merged = record.attachments.clone();
        let is_rebuilt = merged.last_rebuild_epoch > epoch;
        // An intact record shows whether a displacement was reverted.
        let is_fence = |entry: &Attachment| match entry.state {
            AttachmentState::Active => false,
            AttachmentState::Suspended => is_rebuilt && self.is_reserved_elsewhere,
            AttachmentState::Fenced => is_rebuilt || entry.displaced_by.is_none(),
        };
        merged.fence_entries(|entry| self.attachments.find_by_id(entry.id).is_some_and(is_fence));
        if record.can_restore_clients(epoch, head) && merged.iter_unfenced().next().is_none() {
            merged.add_missing_clients(&self.attachments, gateway, |entry| entry.state);
            merged.fence_entries(|entry| self.is_reserved_elsewhere && !entry.is_active());
            if self.has_writer_permit {
                merged.fence_suspended_writers();
            }
            merged.fence_entries(|it| self.has_competing_writers && it.access == Access::ReadWrite);
            if !merged.is_shared() {
                merged.fence_surplus_writers();
            }
        } else if is_rebuilt {
            merged.fence_missing_clients(&self.attachments, gateway);
        }
        (merged != record.attachments).then_some(merged)
    }
}
