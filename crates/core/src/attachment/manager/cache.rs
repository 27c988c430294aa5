//! What a gateway knows about a volume's record, and which of its swaps may still take effect.

use std::{collections::BTreeSet, sync::Arc};

use crate::{attachment::Attachments, counter::Epoch, id::AttachmentId, record::VolumeRecord};

#[derive(Default)]
pub struct RecordCache {
    record: Option<Arc<VolumeRecord>>,
    /// The fences under the volume's name while `record` is `None`.
    orphaned_fences: Attachments,
    /// It has held a record or fences since the gateway started.
    is_filled: bool,
    /// `Some` from the start of a swap until a later version of the record is known. It holds the
    /// active attachments that such swaps end.
    unsettled_endings: Option<BTreeSet<AttachmentId>>,
    /// `unsettled_endings` before the last swap.
    earlier_endings: Option<BTreeSet<AttachmentId>>,
}

fn get_age_key(record: &VolumeRecord) -> (Epoch, u64) {
    (record.epoch, record.version)
}

/// Returns whether `record` is an earlier state of the same volume than `other`.
pub fn is_older(record: &VolumeRecord, other: &VolumeRecord) -> bool {
    record.volume.id == other.volume.id && get_age_key(record) < get_age_key(other)
}

impl RecordCache {
    pub fn get_record(&self) -> Option<&Arc<VolumeRecord>> {
        self.record.as_ref()
    }

    pub fn get_attachments(&self) -> &Attachments {
        self.record.as_ref().map_or(&self.orphaned_fences, |record| &record.attachments)
    }

    /// Returns whether `record` differs from the cached one in a field that decisions depend on.
    pub fn is_relevant_change(&self, record: Option<&VolumeRecord>) -> bool {
        fn select_fields(record: &VolumeRecord) -> impl PartialEq {
            let VolumeRecord { attachments, migration_gateways, handover_request, .. } = record;
            (record.epoch, &record.owner, attachments, migration_gateways, handover_request)
        }
        record.map(select_fields) != self.record.as_deref().map(select_fields)
    }

    pub fn store_record(&mut self, record: Arc<VolumeRecord>) {
        if self.record.as_ref() != Some(&record) {
            *self = Self { record: Some(record), is_filled: true, ..Self::default() };
        }
    }

    pub fn store_fences(&mut self, orphaned_fences: Attachments) {
        *self = Self { orphaned_fences, is_filled: true, ..Self::default() };
    }

    /// Notes a swap of the cached record that writes `written`.
    pub fn note_swap(&mut self, written: &Attachments) {
        let active_ids = self.get_attachments().iter_active().map(|entry| entry.id);
        let ended_ids: Vec<_> =
            active_ids.filter(|&id| !written.iter_active().any(|entry| entry.id == id)).collect();
        self.earlier_endings = self.unsettled_endings.clone();
        self.unsettled_endings.get_or_insert_default().extend(ended_ids);
    }

    /// Requires that the last swap has not happened, and never will.
    pub fn forget_last_swap(&mut self) {
        self.unsettled_endings = self.earlier_endings.take();
    }

    pub fn is_filled(&self) -> bool {
        self.is_filled
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled_endings.is_none()
    }

    /// A connection must not be accepted under such an attachment: after a delayed swap, the record
    /// would lack its client, and a successor would not fence it.
    pub fn may_have_ended(&self, id: AttachmentId) -> bool {
        self.unsettled_endings.as_ref().is_some_and(|ids| ids.contains(&id))
    }
}
