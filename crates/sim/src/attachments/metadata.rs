//! The metadata store: one volume name, the gateways' registrations and their index keys.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    attachment::Attachment,
    continuity::{Term, needs_continuity},
    id::{AttachmentId, Incarnation, Name},
    record::{StoredRecord, SwapOutcome, VolumeRecord},
};

#[derive(Default)]
pub struct Metadata {
    record: Option<VolumeRecord>,
    pub revision: i64,
    /// The first term after the last restart of all members.
    pub term: Term,
    /// The store has lost its data, and answers no request before a rebuild.
    pub is_lost: bool,
    /// A backup has replaced the record since the last rebuild.
    pub is_restored: bool,
    pub backup: Option<VolumeRecord>,
    pub registrations: BTreeMap<Name, Incarnation>,
    /// The gateways that have yet to notice a write of their index key.
    pub notified_gateways: BTreeSet<Name>,
    /// Swaps whose callers have timed out or crashed, with their expected revisions.
    pub delayed_swaps: Vec<(i64, VolumeRecord)>,
    /// The attachments that a record has had on a gateway, and that its successor lacked there. The
    /// flag marks write access, which a restore can end by itself.
    pub ended_attachments: BTreeSet<(AttachmentId, Name, bool)>,
}

impl Metadata {
    pub fn get_record(&self) -> Option<&VolumeRecord> {
        self.record.as_ref()
    }

    pub fn read_record(&self) -> Option<Box<StoredRecord>> {
        Some(StoredRecord { revision: self.revision, record: self.record.clone()? }.into())
    }

    pub fn iter_attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.record.iter().flat_map(|record| record.attachments.iter_all())
    }

    pub fn is_confirmed(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.membership.confirmed_term == self.term)
    }

    pub fn restart_members(&mut self) {
        self.term.raft_term += 1;
    }

    pub fn swap_record(&mut self, expected_revision: i64, record: VolumeRecord) -> SwapOutcome {
        match &self.record {
            _ if self.is_lost => SwapOutcome::Unknown,
            Some(previous) if expected_revision == self.revision => {
                if needs_continuity(previous, &record)
                    && record.membership.confirmed_term != self.term
                {
                    return SwapOutcome::Unknown;
                }
                self.replace_record(Some(record));
                SwapOutcome::Written { revision: self.revision }
            }
            _ => SwapOutcome::Conflict(None),
        }
    }

    /// Returns whether the store has written the change.
    pub fn update_record(&mut self, update: impl FnOnce(&mut VolumeRecord)) -> bool {
        let Some(mut record) = self.record.clone() else { return false };
        update(&mut record);
        record.version += 1;
        matches!(self.swap_record(self.revision, record), SwapOutcome::Written { .. })
    }

    pub fn replace_record(&mut self, record: Option<VolumeRecord>) {
        let list_keys = |metadata: &Self| -> BTreeSet<_> {
            let list_rights = |entry: &Attachment| {
                [false, entry.is_writer()]
                    .map(|can_write| (entry.id, entry.gateway.clone(), can_write))
            };
            metadata.iter_attachments().flat_map(list_rights).collect()
        };
        let previous_keys = list_keys(self);
        (self.record, self.revision) = (record, self.revision + 1);
        let keys = list_keys(self);
        self.notified_gateways.extend(keys.difference(&previous_keys).map(|key| key.1.clone()));
        self.ended_attachments.extend(previous_keys.difference(&keys).cloned());
    }
}
