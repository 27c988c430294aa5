//! This gateway's clients, which the caller keeps on its host in case the metadata store loses them.
//!
//! The record may have changed while the gateway was stopped. So unlike the cache of a running
//! gateway, the saved entries never replace it: they only add clients and fences to it.

use serde::{Deserialize, Serialize};

use super::cache::RecordCache;
use crate::{
    attachment::{Access, Attachment, AttachmentState, Attachments, ClientIdentity},
    counter::Epoch,
    id::{Name, VolumeId},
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
}

impl SavedClients {
    /// Returns the default value if `gateway` has no client to save.
    pub(super) fn from_cache(cache: &RecordCache, gateway: &Name, rebuilt_at_ms: u64) -> Self {
        let attachments =
            Attachments::from_entries(cache.get_attachments().iter_restorable(gateway));
        if attachments.is_empty() {
            return Self::default();
        }
        let volume = cache.get_record().map(|it| (it.volume.id, it.epoch, it.get_head_id()));
        Self { rebuilt_at_ms, volume, attachments }
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = &ClientIdentity> {
        self.attachments.iter_all().map(|entry| &entry.client)
    }

    /// Returns whether a rebuild could restore a writer from `self` that `later` has fenced.
    pub fn lacks_fence_of(&self, later: &Self) -> bool {
        let writers = self.attachments.iter_unfenced().filter(|it| it.access == Access::ReadWrite);
        let mut later_entries = writers.filter_map(|it| later.attachments.find_by_id(it.id));
        later_entries.any(|entry| entry.state == AttachmentState::Fenced)
    }

    pub(super) fn get_volume_id(&self) -> Option<VolumeId> {
        self.volume.map(|(id, ..)| id)
    }

    /// Returns the attachments of `record` with what it has lost, or `None` if it has lost nothing.
    pub(super) fn merge_into(&self, record: &VolumeRecord, gateway: &Name) -> Option<Attachments> {
        let (_, epoch, head) = self.volume.filter(|(id, ..)| *id == record.volume.id)?;
        let mut merged = record.attachments.clone();
        let is_rebuilt = merged.last_rebuild_epoch > epoch;
        // An intact record shows whether a displacement was reverted.
        let is_fence = |entry: &Attachment| {
            entry.state == AttachmentState::Fenced && (is_rebuilt || entry.displaced_by.is_none())
        };
        merged.fence_entries(|entry| self.attachments.find_by_id(entry.id).is_some_and(is_fence));
        if record.can_restore_clients(epoch, head) && merged.iter_unfenced().next().is_none() {
            merged.add_missing_clients(&self.attachments, gateway, |entry| entry.state);
            if !merged.is_shared() {
                merged.fence_surplus_writers();
            }
        } else if is_rebuilt {
            merged.fence_missing_clients(&self.attachments, gateway);
        }
        (merged != record.attachments).then_some(merged)
    }
}
