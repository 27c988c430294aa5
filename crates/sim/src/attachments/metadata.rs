//! The metadata store: one volume name, the gateways' registrations and their index keys.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    attachment::{Attachments, StoredVolume},
    block::ChecksumKey,
    id::{Incarnation, Name, VolumeId},
    record::{StoredRecord, SwapOutcome, VolumeRecord},
    replica::VolumeDescriptor,
};

use crate::naming::create_name;

pub struct Metadata {
    pub volume: StoredVolume,
    pub revision: i64,
    pub registrations: BTreeMap<Name, Incarnation>,
    /// The gateways that have yet to notice a write of their index key.
    pub notified_gateways: BTreeSet<Name>,
    /// Swaps whose callers have timed out or crashed, with their expected revisions.
    pub delayed_swaps: Vec<(i64, VolumeRecord)>,
    /// The attachments of each stored record, by its volume and version.
    pub attachment_history: BTreeMap<(VolumeId, u64), Attachments>,
}

impl Default for Metadata {
    fn default() -> Self {
        let (revision, registrations, notified_gateways, delayed_swaps, attachment_history) =
            Default::default();
        let volume = StoredVolume::Missing(Box::default());
        Self {
            volume,
            revision,
            registrations,
            notified_gateways,
            delayed_swaps,
            attachment_history,
        }
    }
}

impl Metadata {
    pub fn get_record(&self) -> Option<&VolumeRecord> {
        match &self.volume {
            StoredVolume::Present(stored) => Some(&stored.record),
            StoredVolume::Missing(_) => None,
        }
    }

    pub fn get_attachments(&self) -> &Attachments {
        self.volume.get_attachments()
    }

    pub fn swap_record(&mut self, expected_revision: i64, record: VolumeRecord) -> SwapOutcome {
        if expected_revision != self.revision {
            return SwapOutcome::Conflict(None);
        }
        for entry in record.attachments.iter_all() {
            if self.get_attachments().find_by_id(entry.id).is_none() {
                self.notified_gateways.insert(entry.gateway.clone());
            }
        }
        self.revision += 1;
        self.attachment_history
            .insert((record.volume.id, record.version), record.attachments.clone());
        self.volume =
            StoredVolume::Present(StoredRecord { revision: self.revision, record }.into());
        SwapOutcome::Written { revision: self.revision }
    }

    /// Returns `None` if the volume does not exist.
    pub fn update_record<T>(&mut self, update: impl FnOnce(&mut VolumeRecord) -> T) -> Option<T> {
        let mut record = self.get_record()?.clone();
        let result = update(&mut record);
        record.version += 1;
        self.swap_record(self.revision, record);
        Some(result)
    }

    pub fn create_volume(&mut self, id: VolumeId) {
        let StoredVolume::Missing(attachments) = self.volume.clone() else { return };
        let volume = VolumeDescriptor::new(id, 1 << 20, ChecksumKey(1));
        let nodes = (0..3).map(|index| create_name(format!("node{index}")));
        let record = VolumeRecord::new(create_name("volume".into()), volume, 2, nodes);
        self.swap_record(self.revision, VolumeRecord { attachments: *attachments, ..record });
    }

    pub fn delete_volume(&mut self) {
        self.revision += 1;
        self.volume = StoredVolume::Missing(self.get_attachments().build_inherited_fences().into());
    }
}
